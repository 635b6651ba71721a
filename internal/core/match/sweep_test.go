package match

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The model's random traffic is played with almost no room for sweeps and reviews. From the envelopes,
// outcomes and fills alone, the test works out which orders are dead. None of those may fill,
// each must get its outcome in the end, and no other order may be ended as if it were dead.
func TestDeferredWorkIsDoneAndDeadOrdersNeverFill(t *testing.T) {
	playDeferredWork(t, blockLimits.sweepsEach, 2*randomAccounts) // A quiet block sweeps at least one account, and reviews one.
}

func playDeferredWork(t *testing.T, sweepsEach, quietBlocks int) {
	seen := map[string]int{}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCoroner(t, seed, seen)
			c.matcher.limits.sweepsEach, c.steady.limits.sweepsEach = sweepsEach, sweepsEach
			for range 120 {
				c.traffic.advance()
				in := c.traffic.block(c.state.Cut())
				c.commit(in, c.addWideCancels(&in))
			}
			for range quietBlocks {
				c.traffic.advance()
				in := c.traffic.block(c.state.Cut())
				in.Envelopes = nil
				c.commit(in, nil)
			}
			for order, cause := range c.dead {
				t.Errorf("order %d of %v is still in the book after %s", order.id, order.account, cause)
			}
		})
	}
	for _, cause := range []string{"a cancel of everything", "a cancel of its market", "a cancel of its name", "its switch", "its position's end"} {
		if seen[cause] == 0 {
			t.Errorf("no order was ever left in the book after %s", cause)
		}
	}
}

// A coroner plays blocks, and follows which of the orders in the book are dead.
type coroner struct {
	*testing.T
	traffic *traffic
	matcher *Matcher // is restored from a checkpoint after every block, and has several goroutines
	steady  *Matcher
	state   *ledger.State
	open    map[subjectOf]OpenOrder
	dead    map[subjectOf]string // with the cause
	seen    map[string]int
	mirror  map[block.Level]unit.Lots // the depth as a subscriber has it, by levels of no size

	// mayBeDead has the orders that came in a block which closed a position of their account.
	// The fills do not say which was first.
	mayBeDead map[subjectOf]bool
}

func newCoroner(t *testing.T, seed uint64, seen map[string]int) *coroner {
	traffic := newTraffic(seed)
	traffic.signed = true
	g := traffic.genesis
	c := &coroner{T: t, traffic: traffic, matcher: New(g), steady: New(g), state: ledger.New(g), dead: map[subjectOf]string{}, seen: seen}
	c.mayBeDead = map[subjectOf]bool{}
	c.mirror = map[block.Level]unit.Lots{}
	bounds := blockLimits
	bounds.sweeps, bounds.tied, bounds.namesakes, bounds.reviews = 1, 1, 1, 1
	c.matcher.limits, c.steady.limits = bounds, bounds
	c.matcher.crew, c.steady.crew = always(4), always(1)
	return c
}

// addWideCancels has some accounts send one each, after all else, and returns the envelopes.
func (c *coroner) addWideCancels(in *Input) (cancels []*envelope.Envelope) {
	kinds := []envelope.Action{
		{Kind: envelope.CancelAll},
		{Kind: envelope.CancelMarket},
		{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: c.traffic.name()}},
		{Kind: envelope.CancelAfter, Deadline: in.Time},
	}
	for account := range randomAccounts {
		if c.traffic.oneIn(6) {
			key := unit.Key(randomKeys[account][32:])
			cancels = append(cancels, unsigned(key, key.Address(), unit.ID(in.Time), kinds[c.traffic.IntN(len(kinds))]))
		}
	}
	in.Envelopes = append(in.Envelopes, cancels...)
	return cancels
}

func (c *coroner) commit(in Input, cancels []*envelope.Envelope) {
	c.matcher.Run(c.state, in) // and undone by the next
	r := c.matcher.Run(c.state, in)
	if r.Header != c.steady.Run(c.state, in).Header {
		c.Fatalf("height %d: the restored book and the steady one differ", in.Height)
	}
	if _, err := c.state.Check(in.Height, testkit.Certify(c.traffic.genesis, r.Header, r.Body)); err != nil {
		c.Fatalf("height %d: a voter refuses the block: %v", in.Height, err)
	}
	c.matcher.Stack(r.State, Input{Height: in.Height + 1, Time: in.Time + unit.Second, Cut: in.Cut}) // It never commits.
	c.matcher.Commit()
	c.steady.Commit()
	for _, e := range cancels {
		c.noteCancel(r, e)
	}
	closers := c.followFills(r)
	c.followOutcomes(r)
	c.state = r.State
	before := c.open
	c.open = map[subjectOf]OpenOrder{}
	for account := range randomAccounts {
		for _, o := range c.matcher.UnfinishedOrders(addressOf(account)) {
			order := subjectOf{addressOf(account), o.ID}
			if cause := c.dead[order]; cause != "" && !o.Dead {
				c.Fatalf("height %d: %+v is shown after %s", in.Height, o, cause)
			}
			c.open[order] = o
			if old, wasOpen := before[order]; closers[order.account] && (!wasOpen || old.Waiting) {
				c.mayBeDead[order] = true
			}
		}
	}
	c.compareDepth(r)
	for _, cause := range c.dead {
		c.seen[cause]++
	}
	restored, err := Restore(c.traffic.genesis, bytes.NewReader(encode(c, c.matcher)))
	if err != nil {
		c.Fatal(err)
	}
	restored.limits, restored.crew = c.matcher.limits, c.matcher.crew
	c.matcher = restored
}

// compareDepth requires the depth, and a copy that is made from its changes, to hold just the orders that are listed as open.
// Its traffic never leaves two sibling exits resting, of which the depth would have one.
func (c *coroner) compareDepth(r *Result) {
	listed, served := map[block.Level]unit.Lots{}, map[block.Level]unit.Lots{}
	for _, o := range c.open {
		if !o.Dead && o.Status() == block.Resting {
			listed[block.Level{Market: o.Order.Market, Side: o.Order.Side, Price: o.Order.Price}] += o.Order.Size - o.Filled
		}
	}
	for market := range unit.Market(randomMarkets) {
		bids, asks := c.matcher.Depth(market, 1000)
		for _, l := range append(bids, asks...) {
			served[block.Level{Market: l.Market, Side: l.Side, Price: l.Price}] = l.Size
		}
	}
	for _, l := range r.Depth {
		c.mirror[block.Level{Market: l.Market, Side: l.Side, Price: l.Price}] = l.Size
	}
	maps.DeleteFunc(c.mirror, func(_ block.Level, size unit.Lots) bool { return size == 0 })
	if !maps.Equal(served, listed) || !maps.Equal(c.mirror, listed) {
		c.Fatalf("height %d: the open orders add up to %v, the depth is %v, and its changes give %v", r.Header.Height, listed, served, c.mirror)
	}
}

func (c *coroner) kill(account unit.Address, cause string, reaches func(OpenOrder) bool) {
	for order, o := range c.open {
		if order.account == account && c.dead[order] == "" && reaches(o) {
			c.dead[order] = cause
		}
	}
}

// noteCancel kills the orders that a cancel reaches, if the block says that it was done.
func (c *coroner) noteCancel(r *Result, e *envelope.Envelope) {
	done := false
	for _, s := range r.Statements {
		for _, o := range s.Outcomes {
			done = done || o.Envelope == e.Fingerprint && o.Status == block.Done
		}
	}
	a := e.Actions[0]
	switch {
	case !done:
	case a.Kind == envelope.CancelAll:
		c.kill(e.Account, "a cancel of everything", func(o OpenOrder) bool { return o.ID < e.Nonce })
	case a.Kind == envelope.CancelAfter:
		c.kill(e.Account, "its switch", func(o OpenOrder) bool { return o.ID < e.Nonce })
	case a.Kind == envelope.CancelMarket:
		c.kill(e.Account, "a cancel of its market", func(o OpenOrder) bool { return o.ID < e.Nonce && o.Order.Market == a.Order.Market })
	default:
		c.kill(e.Account, "a cancel of its name", func(o OpenOrder) bool { return o.ID < e.Nonce && o.Order.ClientID == a.Order.ClientID })
	}
}

// followFills returns the accounts that have closed a position.
func (c *coroner) followFills(r *Result) map[unit.Address]bool {
	closers := map[unit.Address]bool{}
	type holding struct {
		account unit.Address
		market  unit.Market
	}
	positions := map[holding]unit.Lots{}
	for account := range randomAccounts {
		view, _ := c.state.View(addressOf(account))
		for _, p := range view.Positions {
			positions[holding{addressOf(account), p.Market}] = p.Size
		}
	}
	for _, f := range r.Fills {
		for side, party := range map[unit.Side]block.Party{f.TakerSide: f.Taker, f.TakerSide.Opposite(): f.Maker} {
			if c.open[subjectOf{party.Account, party.Order}].Dead {
				c.Fatalf("height %d: an order fills that was not shown: %+v", r.Header.Height, f)
			}
			if cause := c.dead[subjectOf{party.Account, party.Order}]; cause != "" {
				c.Fatalf("height %d: an order fills after %s: %+v", r.Header.Height, cause, f)
			}
			held := -side.Signed(positions[holding{party.Account, f.Market}])
			positions[holding{party.Account, f.Market}] += side.Signed(f.Size)
			if 0 < held && held <= f.Size {
				closers[party.Account] = true
				c.kill(party.Account, "its position's end", func(o OpenOrder) bool {
					return o.Order.ReduceOnly && !o.Waiting && o.Order.Market == f.Market && o.Order.Side == side
				})
			}
		}
	}
	return closers
}

func (c *coroner) followOutcomes(r *Result) {
	for _, s := range r.Statements {
		for _, o := range s.Outcomes {
			order := subjectOf{s.Account, o.ID}
			before, wasOpen := c.open[order]
			if !wasOpen || !o.Status.Ends() || o.Status == block.Done || o.Status == block.Refused {
				continue
			}
			isAlive := c.dead[order] == "" && !c.mayBeDead[order]
			if o.Reason == refusal.PositionClosed && !before.Waiting && isAlive {
				c.Fatalf("height %d: %+v was ended with a position that is still open", r.Header.Height, before)
			}
			delete(c.dead, order)
		}
	}
}

// The ledger refuses the orders of a revoked key only for as long as that key is not granted again.
func TestAKeyCannotBeGrantedAgainWhileItsOrdersWaitToBeDropped(t *testing.T) {
	g, owner, key := testkit.Genesis(1, 1), unit.Key{1}, unit.Key{2}
	g.Accounts = []genesis.Account{{Address: owner.Address(), Collateral: 1000 * unit.USD}}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	send := func(signer unit.Key, a envelope.Action) []block.Outcome {
		f.height++
		now := f.timeOf(f.height)
		envelopes := []*envelope.Envelope{unsigned(signer, owner.Address(), unit.ID(now), a)}
		r, _ := f.follow(Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes})
		return r.Statements[0].Outcomes
	}
	terms := &envelope.AccountAction{Address: key.Address(), Until: f.timeOf(1000)}
	grant := envelope.Action{Kind: envelope.GrantKey, Account: terms}
	send(owner, grant)
	send(key, testkit.Place(envelope.Order{Price: 99_000, Size: 1, Expiry: 1000}))
	f.matcher.limits.reviews = 0
	send(owner, envelope.Action{Kind: envelope.RevokeKey, Account: terms})
	f.matcher.limits.reviews = 1
	if got := send(owner, grant); len(got) != 2 || got[0].Reason != refusal.BlockFull || got[1].Reason != refusal.KeyNotAllowed {
		t.Fatalf("the grant and the key's order got %+v", got)
	}
	if got := send(owner, grant); got[0].Status != block.Done {
		t.Errorf("once the order has gone, the grant gets %+v", got)
	}
}

func TestOnlyThePoorestAreRefusedWhenABlockCannotCarryEverySwitch(t *testing.T) {
	g := testkit.Genesis(1, 1)
	f := &floor{genesis: g}
	now := f.timeOf(1)
	var settings []*envelope.Envelope
	for i := range byte(3) {
		key := unit.Key{i}
		g.Accounts = append(g.Accounts, genesis.Account{Address: key.Address(), Collateral: unit.Micros(10+i) * unit.USD})
		settings = append(settings, unsigned(key, key.Address(), unit.ID(now), envelope.Action{Kind: envelope.CancelAfter, Deadline: now + unit.Second}))
	}
	f.matcher, f.state = New(g), ledger.New(g)
	f.matcher.limits.switches = 2
	r, _ := f.follow(Input{Height: 1, Time: now, Cut: f.state.Cut(), Envelopes: settings})
	for _, s := range r.Statements {
		isPoorest := s.Account == g.Accounts[0].Address
		if refused := s.Outcomes[0].Reason == refusal.BlockFull; refused != isPoorest {
			t.Errorf("%v got %+v", s.Account, s.Outcomes)
		}
	}
	if len(r.Statements) != 3 || len(r.Body.Switches) != 2 {
		t.Errorf("%d accounts were answered, and the block carries %+v", len(r.Statements), r.Body.Switches)
	}
}

// Bug 129. No smaller cut lessens the work on the accounts that wait for their sweeps.
func TestABlockTakesUpOnlyTheUnsweptAccountsThatItSweeps(t *testing.T) {
	f, ending := setUpMassEnding("dead-man switches fire")
	f.follow(f.inputAt(endingHeight, ending))
	in := f.inputAt(endingHeight+1, nil)
	r := f.matcher.begin(f.state, in)
	r.play(in)
	traders := 0
	for i := range r.desks {
		traders += len(r.desks[i].roster)
	}
	if traders != 1 {
		t.Errorf("a block that sweeps one account takes up %d", traders)
	}
}

// The ledger takes the keys of an account that has become dust, and does not tell the book.
func TestAnUnsweptAccountThatHasLostItsKeysIsNoLongerWatched(t *testing.T) {
	f, ending := setUpMassEnding("dead-man switches fire")
	f.follow(f.inputAt(endingHeight, ending))
	b := f.matcher.book
	for i := range byte(endingAccounts) {
		if a := b.Account(unit.Key{i}.Address()); a.OpenCount() > 0 { // One has been swept already.
			b.SetDeadline(a, book.KeyExpiry, f.timeOf(1000))
		}
	}
	b.Commit()
	f.follow(f.inputAt(endingHeight+1, nil))
	for i := range byte(endingAccounts) {
		if b.WatchesKeys(unit.Key{i}.Address()) {
			t.Errorf("the book still waits for a key of account %d to expire", i)
		}
	}
}

// runResumingEverySweep is Run, but begins by taking up every account that has a sweep. That must not change which orders are dead.
func runResumingEverySweep(t *testing.T, m *Matcher, state *ledger.State, in Input) *Result {
	m.outstanding = 1
	r := m.begin(state, in)
	for account := range randomAccounts {
		a := m.book.Account(addressOf(account))
		if m.book.SweepNote(a, book.Unswept) == 0 {
			continue
		}
		owner := r.trader(a.Address())
		for h, o := range a.Before(unit.MaxID + 1) {
			_, byTheBook := r.deathIn(r.sweeper.carriedSweepOver(h), h, o)
			if _, dead := r.deathOf(owner, h, o); dead != byTheBook {
				t.Fatalf("height %d: that order %d is dead is %v, but the book's notes say %v", in.Height, o.ID, dead, byTheBook)
			}
		}
	}
	r.play(in)
	return r.finish()
}

// Some blocks have no envelopes, so that they leave most unswept accounts alone. With some seeds no block has room for a sweep.
func TestASweepThatStaysInTheBookChangesNoResult(t *testing.T) {
	for seed := range uint64(6) {
		c := newCoroner(t, seed, nil)
		room := &c.matcher.limits
		room.sweepsEach, room.sweeps = 2, int(seed%2)
		c.steady.limits = *room
		for i := range 120 {
			c.traffic.advance()
			in := c.traffic.block(c.state.Cut())
			c.addWideCancels(&in)
			if i%16 > 11 {
				in.Envelopes = nil
			}
			got, want := c.matcher.Run(c.state, in), runResumingEverySweep(t, c.steady, c.state, in)
			c.matcher.Commit()
			c.steady.Commit()
			c.state = got.State
			if got.Header != want.Header || !bytes.Equal(encode(t, c.matcher), encode(t, c.steady)) {
				t.Fatalf("seed %d, height %d: the blocks or the saved books differ", seed, in.Height)
			}
		}
	}
}
