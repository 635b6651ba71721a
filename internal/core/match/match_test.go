package match

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// TestAgreesWithModel plays a million random actions (a fifth of that under
// the race detector). In every block the Matcher must give the model's fills in
// the model's order, and its outcomes, ledger and book. Meanwhile it is
// given blocks that never commit, has blocks stacked, and is restored from
// checkpoints. The first fifth of the traffic is really signed, and its blocks must pass a voter.
// Four more seeds mix in EIP-712 requests, two more have halts, and in four more some wallets count their nonces.
func TestAgreesWithModel(t *testing.T) {
	const seeds, walletSeeds, haltSeeds, counterSeeds = 10, 4, 2, 4
	const allActions = 1_000_000
	actions := allActions
	if raceDetector || testing.Short() {
		actions /= 5
	}
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(seeds + walletSeeds + haltSeeds + counterSeeds) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := newComparison(t, seed, seed >= seeds)
				actions := actions
				if seed >= seeds+walletSeeds+haltSeeds {
					if c.traffic.addCounters(); seed%4 < 2 {
						c.traffic.genesis.Upgrade.Founding = genesis.Protocol4
						c.state = ledger.New(c.traffic.genesis)
					}
				} else if seed >= seeds+walletSeeds {
					c.traffic.genesis.Rules.HaltGap = 2 * unit.Second
					actions = allActions // In fewer, no stop both fills in part and waits for quotes.
				}
				for c.seen["actions"] < actions/seeds {
					c.traffic.signed = c.seen["actions"] < actions/seeds/5
					c.block()
				}
				mu.Lock()
				defer mu.Unlock()
				for what, n := range c.seen {
					seen[what] += n
				}
			})
		}
	})
	t.Log(seen)
	for _, what := range []string{
		"trade", "liquidation", "impact", "fold", "undo", "stack", "restore", "resting", "armed", "filled", "expired", "done",
		"cancelled", "cancelled replaced", "cancelled dead_man", "refused order_closed",
		"dropped would_cross", "dropped no_liquidity", "dropped self_trade", "dropped nothing_to_reduce",
		"dropped insufficient_margin", "dropped outside_band", "dropped key_not_allowed", "dropped order_closed",
		"dropped too_many_orders", "dropped rate_limited", "dropped block_full", "dropped match_limit",
		"waiting", "woken", "whole position", "dropped replayed", "refused replayed", "wallet used",
		"approved", "approved, and crossed", "unbacked", "cut", "inherited entry", "inherited exit", "dropped position_closed",
		"dropped sibling_filled", "dropped entry_unfilled", "dropped exit_refused", "slice traded", "slice cut short", "TWAP filled",
		"request fills", "API wallet fills", "modified by name fills", "requests shared", "lapsed", "refused expired",
		"dropped cancel_only", "waits for quotes", "held near the index", "taken from a reserve", "filled in part, and waits for quotes",
		"modified twice by name", "cancelled order_closed",
		"crumb dropped", "crumb met without a step", "setting overtaken", "gave way at the cap",
		"late and new", "late and repeated", "late and stale", "IOC extended",
	} {
		if seen[what] == 0 {
			t.Errorf("the traffic never caused %q", what)
		}
	}
}

type comparison struct {
	bases        [][]byte // an earlier checkpoint
	baseArrivals []uint64

	*testing.T
	traffic *traffic
	model   *model
	matcher *Matcher // is undone and restored, and has several goroutines
	steady  *Matcher // sees only the blocks that commit, and has one
	follows bool     // that first matches each of them as one that has committed
	state   *ledger.State
	mirror  map[block.Level]unit.Lots // the depth as a subscriber has it, by levels of no size
	ended   map[subjectOf]bool
	seen    map[string]int

	next      *Result // outstanding, and to be committed
	nextInput Input
}

type subjectOf struct {
	account unit.Address
	id      unit.ID
}

func newComparison(t *testing.T, seed uint64, wallets bool) *comparison {
	traffic := newTraffic(seed)
	if wallets {
		traffic.addWallets()
	}
	g, bounds := traffic.genesis, blockLimits
	if seed%5 == 2 {
		g.Markets[0].OpenInterestCap = 5_000 * unit.USD
	}
	if seed%2 == 1 {
		bounds = limits{trades: 30, steps: 4, wasted: 6, expiries: 8, stranded: 3, evictions: 1, dueTriggers: 9, triggerSteps: 7, dueSlices: 5, sliceSteps: 5, actions: 2, strangers: 1}
		bounds.switches = blockLimits.switches
		if seed%4 == 3 {
			bounds.crumbs, bounds.roomToClear = 12, 4
		}
		// The model defers no work. TestDeferredWorkIsDoneAndDeadOrdersNeverFill has these bounds small.
		bounds.sweeps, bounds.tied = blockLimits.sweeps, blockLimits.tied
		bounds.sweepsEach, bounds.firings = blockLimits.sweepsEach, blockLimits.firings
		bounds.namesakes, bounds.reviews = blockLimits.namesakes, blockLimits.reviews
	}
	c := &comparison{
		T: t, traffic: traffic, model: &model{genesis: g, limits: bounds, people: map[unit.Address]*person{}},
		matcher: New(g), steady: New(g), follows: seed%3 == 0, state: ledger.New(g),
		mirror: map[block.Level]unit.Lots{}, ended: map[subjectOf]bool{}, seen: map[string]int{},
	}
	c.model.seen = c.seen
	c.matcher.limits, c.steady.limits = bounds, bounds
	c.matcher.crew, c.steady.crew = always(4), always(1)
	return c
}

func (c *comparison) equal(what string, got, want any) {
	c.Helper()
	if !reflect.DeepEqual(got, want) {
		c.Fatalf("height %d: %s:\n got %+v\nwant %+v", c.traffic.height, what, got, want)
	}
}

// block commits one block. The Matcher may have it stacked already, and may
// have others stacked on it before it commits.
func (c *comparison) block() {
	if c.next == nil {
		c.speculate(c.matcher.Run, c.state)
	}
	in, got := c.nextInput, c.next
	c.next = nil
	if c.traffic.oneIn(2) {
		c.speculate(c.matcher.Stack, got.State)
		c.seen["stack"]++
	}
	want, statements := c.model.run(c.state, in, block.BookDigests{
		Terms: unit.Sum(AppendTerms(nil, got.Terms, got.Depth)), Endings: unit.Sum(EncodeEndings(got.Statements, got.Terms)),
	})
	statements = withFences(c.state.ProtocolAt(in.Height), statements)
	c.equal("fills", got.Fills, want.Fills)
	c.equal("statements", len(got.Statements), len(statements))
	for i := range statements {
		c.equal("statement", got.Statements[i], statements[i])
	}
	c.equal("encoded statements", got.EncodedStatements, wire.AppendList(wire.AppendUint(nil, in.Height), statements))
	c.equal("their tree", got.StatementTree, merkle.Of(statements))
	c.equal("body and ledger", []unit.Hash{got.Header.Body, got.Header.Ledger}, []unit.Hash{want.Header.Body, want.Header.Ledger})
	if c.follows {
		late := in
		late.Shadowed, late.Committed = false, &ledger.Committed{Header: got.Header, State: got.State}
		followed := c.steady.Run(c.state, late)
		c.equal("header of a block that has committed", followed.Header, got.Header)
		c.equal("that was not sealed again", followed.State == got.State, true)
	}
	c.equal("header of the steady matcher", got.Header, c.steady.Run(c.state, in).Header)
	if c.traffic.signed { // and so was all before it
		_, err := c.state.Check(in.Height, testkit.Certify(c.traffic.genesis, got.Header, got.Body))
		c.equal("a voter's verdict", err, nil)
		checked, err := c.state.CheckMatched(got.Result, nil)
		c.equal("the verdict on its own match", err, nil)
		c.equal("that verdict needed no second replay", checked.State == got.State, true)
	}
	c.matcher.Commit()
	c.steady.Commit()
	c.state = got.State
	c.equal("audit", c.state.Audit(), nil)
	c.compareSwitches()
	c.equal("summary", c.matcher.Summary(), got.Header.Book)
	c.follow(in, got)
	c.compareBooks()
	switch c.traffic.IntN(10) {
	case 0:
		c.restore()
		c.next = nil
	case 1:
		c.next = nil // the stacked block, if any, loses its vote
	}
}

// speculate matches the next block, after some others that are dropped.
func (c *comparison) speculate(match func(*ledger.State, Input) *Result, parent *ledger.State) {
	c.traffic.advance()
	for {
		c.nextInput = c.traffic.block(parent.Cut())
		shadowed := c.nextInput // The steady matcher gets the input as it is.
		shadowed.Shadowed = true
		c.next = match(parent, shadowed)
		c.compareBooks() // queries still see the last commit
		if !c.traffic.oneIn(4) {
			return
		}
		c.seen["undo"]++
	}
}

// follow reads a block as a subscriber would.
func (c *comparison) follow(in Input, r *Result) {
	revocations := map[unit.Fingerprint]bool{}
	for _, e := range in.Envelopes {
		c.seen["actions"] += len(e.Actions)
		for i := range e.Actions {
			if x := e.Excerpt(i); x.IsRevocation() {
				revocations[e.Fingerprint] = true
			}
		}
	}
	c.countRequests(in, r)
	c.seen["impact"] += len(r.Body.Impacts)
	c.seen["fold"] += len(r.Body.Closed)
	for _, f := range r.Fills {
		c.seen[f.Kind.String()]++
		if c.ended[subjectOf{f.Maker.Account, f.Maker.Order}] || c.ended[subjectOf{f.Taker.Account, f.Taker.Order}] {
			c.Fatalf("height %d: an order that had ended is in %+v", in.Height, f)
		}
	}
	for _, s := range r.Statements {
		for _, o := range s.Outcomes {
			if revocations[o.Envelope] && o.Status == block.Done {
				continue // it may share its ID with another action
			}
			ended, wasOpen := c.ended[subjectOf{s.Account, o.ID}]
			if ended {
				c.Fatalf("height %d: %+v comes after its ID's end", in.Height, o)
			}
			if wasOpen && o.Reason == refusal.OrderClosed { // the model would agree, since it asks the same ledger
				c.Fatalf("height %d: the ledger has folded an open order: %+v", in.Height, o)
			}
			c.ended[subjectOf{s.Account, o.ID}] = !o.Status.IsOpen()
			if o.Reason == refusal.None {
				c.seen[o.Status.String()]++
			} else {
				c.seen[o.Status.String()+" "+o.Reason.String()]++
			}
		}
	}
	for _, o := range c.model.orders {
		if !envelope.Expired(o.x.Action.Order.Expiry, in.Height, in.Time) {
			c.equal("the ledger's record of an open order", r.State.Filled(o.x.Account, o.x.ID()), o.filled)
		}
	}
	c.equal("depth changes are sorted", slices.IsSortedFunc(r.Depth, func(x, y block.Level) int {
		return slices.Compare([]int64{int64(x.Market), int64(x.Side), int64(x.Price)}, []int64{int64(y.Market), int64(y.Side), int64(y.Price)})
	}), true)
	for _, l := range r.Depth {
		c.mirror[block.Level{Market: l.Market, Side: l.Side, Price: l.Price}] = l.Size
	}
	maps.DeleteFunc(c.mirror, func(_ block.Level, size unit.Lots) bool { return size == 0 })
}

// compareSwitches requires the ledger to have just the switches that a book would need after a reset.
func (c *comparison) compareSwitches() {
	inLedger, inModel := map[unit.Address]unit.Time{}, map[unit.Address]unit.Time{}
	for s := range c.state.ArmedSwitches() {
		inLedger[s.Account] = s.Deadline
	}
	for account, p := range c.model.people {
		if p.deadline != 0 {
			inModel[account] = p.deadline
		}
	}
	c.equal("dead-man switches", inLedger, inModel)
}

func (c *comparison) compareBooks() {
	levels := map[block.Level]unit.Lots{}
	for market := range unit.Market(randomMarkets) {
		bids, asks := c.matcher.Depth(market, 1000)
		c.equal("bids", bids, c.model.depth(market, unit.Buy))
		c.equal("asks", asks, c.model.depth(market, unit.Sell))
		if len(bids) > 0 && len(asks) > 0 && bids[0].Price >= asks[0].Price {
			c.Fatalf("height %d: the book is crossed", c.traffic.height)
		}
		for _, l := range append(bids, asks...) {
			levels[block.Level{Market: l.Market, Side: l.Side, Price: l.Price}] = l.Size
		}
	}
	c.equal("depth from changes", c.mirror, levels)
	account := addressOf(c.traffic.IntN(randomAccounts))
	c.equal("open orders", c.matcher.OpenOrders(account), c.model.openOrders(account))
}

// checkDelta requires that a delta from earlier checkpoints gives the book that has been saved whole.
func (c *comparison) checkDelta(saved []byte) {
	checkpoint := c.matcher.Checkpoint()
	defer checkpoint.Release()
	var delta bytes.Buffer
	if c.bases != nil {
		_, err := checkpoint.WriteDelta(&delta, c.baseArrivals...)
		var bases []io.Reader
		for _, base := range c.bases {
			bases = append(bases, bytes.NewReader(base))
		}
		c.equal("writing a delta", err, nil)
		restored, err := RestoreListing(c.traffic.genesis, bases, bytes.NewReader(delta.Bytes()), func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool) {})
		c.equal("restoring a delta", err, nil)
		c.equal("the delta gives the book", bytes.Equal(encode(c, restored), saved), true)
	}
	switch {
	case c.bases == nil || c.seen["restore"]%6 == 0:
		c.bases, c.baseArrivals = [][]byte{saved}, []uint64{checkpoint.Arrivals()}
	case c.seen["restore"]%6 != 2:
		c.bases, c.baseArrivals = append(c.bases, delta.Bytes()), append(c.baseArrivals, checkpoint.Arrivals())
	}
}

func (c *comparison) restore() {
	saved := encode(c, c.matcher)
	if !bytes.Equal(saved, encode(c, c.steady)) {
		c.Fatalf("height %d: the checkpoints differ", c.traffic.height)
	}
	listed := map[unit.Address]map[unit.ID]envelope.Order{}
	count := uint64(0)
	list := func(account unit.Address, id unit.ID, name unit.ClientID, market unit.Market, _ bool) {
		if listed[account] == nil {
			listed[account] = map[unit.ID]envelope.Order{}
		}
		listed[account][id] = envelope.Order{ClientID: name, Market: market}
		count++
	}
	c.checkDelta(saved)
	restored, err := RestoreListing(c.traffic.genesis, nil, bytes.NewReader(saved), list)
	c.equal("restoring", err, nil)
	c.equal("orders listed", count, restored.Summary().Orders)
	for account, names := range listed {
		open := map[unit.ID]envelope.Order{}
		for _, o := range restored.UnfinishedOrders(account) {
			open[o.ID] = envelope.Order{ClientID: o.Order.ClientID, Market: o.Order.Market}
		}
		c.equal("an account's listed orders", names, open)
	}
	restored.limits, restored.crew = c.matcher.limits, c.matcher.crew
	c.matcher = restored
	c.seen["restore"]++
}

// FuzzRestore checks that a Matcher can match on whatever Restore accepts.
func FuzzRestore(f *testing.F) {
	traffic := newTraffic(0)
	g, state := traffic.genesis, ledger.New(traffic.genesis)
	traffic.advance()
	in, m := traffic.block(state.Cut()), New(g)
	m.Run(state, Input{Height: in.Height, Time: in.Time, Cut: in.Cut, Envelopes: in.Envelopes[:min(8, len(in.Envelopes))]})
	m.Commit()
	f.Add(encode(f, m))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := Restore(g, bytes.NewReader(data)); err == nil {
			m.Run(state, in)
			m.OpenOrders(addressOf(0))
			m.Undo()
		}
	})
}
