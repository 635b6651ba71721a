package decrees

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const start unit.Ticks = 100_000 // of every market

// A chain's proposer keeps running. Its voter starts again from a disk before every block, and must agree.
type chain struct {
	*testing.T
	g       *genesis.Genesis
	state   *ledger.State
	matcher *match.Matcher
	disk    map[string][]byte
	height  unit.Height
	now     unit.Time
	nonce   unit.ID
	prices  []unit.Ticks          // of the first markets
	reports func() []block.Report // if set, it takes their place
	share   int                   // of a settlement, if it is not the usual one
}

func governed(markets int) *genesis.Genesis {
	return testkit.WithOperators(testkit.Genesis(4, markets, "ana", "ben", "cy"))
}

func newChain(t *testing.T, g *genesis.Genesis) *chain {
	c := &chain{T: t, g: g, state: ledger.New(g), matcher: match.New(g), disk: map[string][]byte{}, now: unit.TimeOf(g.Time) + hour}
	c.save(c.state, nil)
	c.commit()
	return c
}

const hour = 3600 * unit.Second

func (c *chain) save(next, prev *ledger.State) {
	next.Changes(prev, func(key, value []byte) { c.disk[string(key)] = value })
}

func (c *chain) records(yield func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(c.disk)) {
		if c.disk[key] != nil && !yield([]byte(key), c.disk[key]) {
			return
		}
	}
}

func (c *chain) sign(name string, actions ...envelope.Action) *envelope.Envelope {
	c.nonce = max(c.nonce+envelope.MaxActions, unit.ID(c.now))
	return testkit.Sign(testkit.Key(name), c.nonce, actions...)
}

func (c *chain) commit(envelopes ...*envelope.Envelope) *match.Result {
	c.Helper()
	c.height++
	c.now += unit.Second
	reports := testkit.Reports(c.state.Terms(), c.now, c.prices...)
	if c.reports != nil {
		reports = c.reports()
	}
	made := c.matcher.Run(c.withShare(c.state), match.Input{Height: c.height, Time: c.now, Cut: c.state.NextCut(), Reports: reports, Envelopes: envelopes})
	c.matcher.Commit()
	b, err := block.Decode(testkit.Certify(made.State.Terms(), made.Header, made.Body).Txs())
	if err != nil {
		c.Fatal(err)
	}
	voter, err := ledger.Load(c.g, c.records)
	if err != nil {
		c.Fatal(err)
	}
	if _, err := c.withShare(voter).Check(c.height, b); err != nil {
		c.Fatalf("a voter that has restarted refuses block %d: %v", c.height, err)
	}
	c.save(made.State, c.state)
	c.state = made.State
	if root, err := ledger.RootOf(c.g, c.records); err != nil || root != c.state.Root() {
		c.Fatal("the records give another root: ", err)
	}
	if err := c.state.Audit(); err != nil {
		c.Fatal(err)
	}
	return made
}

func (c *chain) withShare(s *ledger.State) *ledger.State {
	if c.share == 0 {
		return s
	}
	return s.WithSettlementShare(c.share)
}

// restoreBook replaces the matcher by one from its checkpoint.
func (c *chain) restoreBook() {
	var saved bytes.Buffer
	checkpoint := c.matcher.Checkpoint()
	defer checkpoint.Release()
	_, err := checkpoint.WriteTo(&saved)
	if err == nil {
		c.matcher, err = match.Restore(c.g, &saved)
	}
	if err != nil {
		c.Fatal(err)
	}
}

// do commits one action, and returns its last outcome.
func (c *chain) do(name string, a envelope.Action) block.Outcome {
	c.Helper()
	e := c.sign(name, a)
	return c.lastOutcome(c.commit(e), e)
}

// lastOutcome is that of an envelope's first action in a block.
func (c *chain) lastOutcome(made *match.Result, e *envelope.Envelope) (last block.Outcome) {
	c.Helper()
	for _, s := range made.Statements {
		for _, o := range s.Outcomes {
			if s.Account == e.Account && o.ID == e.Nonce {
				last = o
			}
		}
	}
	if last.ID == 0 {
		c.Fatal("the action has no outcome")
	}
	return last
}

func (c *chain) expect(name string, a envelope.Action, want refusal.Code) {
	c.Helper()
	if got := c.do(name, a); got.Reason != want {
		c.Fatalf("%s's action is %v with %q, not %q", name, got.Status, got.Reason, want)
	}
}

// send commits a decree, and leaves its charter pending.
func (c *chain) send(a charter.Amendment) {
	c.Helper()
	c.expect("clerk", testkit.Enact(testkit.Amend(c.state.Charters(), a)), refusal.None)
}

// skipToCharter passes empty blocks, so that the next is the first of the newest charter.
func (c *chain) skipToCharter() {
	charters := c.state.Charters()
	c.height = charters[charters.Last()].Height - 1
}

// enact returns the first block of the decree's charter.
func (c *chain) enact(a charter.Amendment) *match.Result {
	c.Helper()
	c.send(a)
	c.skipToCharter()
	return c.commit()
}

func order(m unit.Market, side unit.Side, size unit.Lots, price unit.Ticks) envelope.Action {
	return testkit.Place(envelope.Order{Market: m, Side: side, Size: size, Price: price, Expiry: 100_000})
}

// trade has the buyer take the seller's order, and returns the fill.
func (c *chain) trade(m unit.Market, buyer, seller string, size unit.Lots, price unit.Ticks) block.Fill {
	c.Helper()
	c.expect(seller, order(m, unit.Sell, size, price), refusal.None)
	fills := c.commit(c.sign(buyer, order(m, unit.Buy, size, price))).Fills
	if len(fills) != 1 {
		c.Fatalf("there are %d fills", len(fills))
	}
	return fills[0]
}

func (c *chain) view(name string) ledger.AccountView {
	v, _ := c.state.View(testkit.Address(name))
	return v
}

func pay(kind envelope.Kind, to unit.Address, amount unit.Micros) envelope.Action {
	return envelope.Action{Kind: kind, Account: &envelope.AccountAction{Address: to, Amount: amount, Destination: "home"}}
}

func equal[T comparable](c *chain, what string, got, want T) {
	c.Helper()
	if got != want {
		c.Errorf("%s is %v, not %v", what, got, want)
	}
}
