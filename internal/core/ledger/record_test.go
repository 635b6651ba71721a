package ledger_test

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func lasting(o envelope.Order) envelope.Order {
	o.Expiry = 1_000_000
	return o
}

// The witnesses answer at random about spans, and offer every old order again
// and again. The orders' expiries are heights and deadlines, near and far.
func TestNoLieAboutSpansOverfillsAnOrder(t *testing.T) {
	names := []string{"ana", "ben", "cy"}
	c, dice := newChain(t, testkit.Genesis(1, 1, append(names, "taker")...)), rand.New(rand.NewPCG(1, 2))
	var orders []*envelope.Excerpt
	filled, refused := map[*envelope.Excerpt]unit.Lots{}, map[refusal.Code]int{}
	for range 120 {
		c.open(10*unit.Second, nil)
		var closed block.Bits
		for i := range c.draft.Spans() {
			if dice.IntN(8) == 0 {
				closed.Set(i)
			}
		}
		c.draft.Fold(closed)
		for range 8 {
			o, blocks := sell(unit.Lots(1+dice.IntN(2)), start), unit.Height(1+dice.IntN(100))
			if o.Expiry = c.height + blocks; dice.IntN(8) == 0 {
				o.Expiry = unit.Height(c.draft.Time()) + blocks*unit.Height(10*unit.Second)
			}
			orders = append(orders, c.order(names[dice.IntN(len(names))], o))
		}
		taker := c.order("taker", lasting(buy(1000, start)))
		for _, x := range orders {
			if filled[x] < x.Action.Order.Size && dice.IntN(4) > 0 {
				continue
			}
			code, _ := c.draft.Trade(x, taker, 1)
			if refused[code]++; code == refusal.None {
				filled[x]++
			}
			if filled[x] > x.Action.Order.Size {
				t.Fatalf("block %d overfills %+v", c.height, x.Action.Order)
			}
		}
		c.commit(c.seal())
	}
	for _, code := range []refusal.Code{refusal.None, refusal.BadSize, refusal.OrderClosed, refusal.Expired} {
		if refused[code] < 500 {
			t.Errorf("only %d trades got %q", refused[code], code)
		}
	}
}

func TestAClosedAccountLeavesNoRecordAndItsOrdersStayDead(t *testing.T) {
	c := newChain(t, testkit.Genesis(1, 1, "ana", "ben"))
	pay := func(from, to string, amount unit.Micros) {
		t.Helper()
		args := &envelope.AccountAction{Address: testkit.Address(to), Amount: amount}
		if code := c.draft.Act(c.sign(from, testkit.Address(from), envelope.Action{Kind: envelope.Transfer, Account: args})); code != refusal.None {
			t.Fatal(code)
		}
	}
	replay := func(x *envelope.Excerpt, want refusal.Code) {
		t.Helper()
		if code, _ := c.draft.Trade(x, c.order("ben", buy(1, start)), 1); code != want {
			t.Errorf("block %d: a second fill gets %q, want %q", c.height, code, want)
		}
	}
	reopenAfter := func(wait unit.Time) {
		c.open(0, nil)
		pay("ana", "ben", c.draft.Trader(testkit.Address("ana")).Equity())
		c.commit(c.seal())
		c.open(wait, nil)
		pay("ben", "ana", 100*unit.USD)
	}
	c.open(0, nil)
	sold := c.order("ana", lasting(sell(1, start)))
	c.draft.Trade(sold, c.order("ben", buy(1, start)), 1)
	c.draft.Trade(c.order("ana", lasting(buy(1, start))), c.order("ben", sell(1, start)), 1)
	c.commit(c.seal())

	reopenAfter(unit.Second)
	replay(sold, refusal.BadSize)
	c.commit(c.seal())

	reopenAfter(c.g.Rules.NonceBehind)
	replay(sold, refusal.OrderClosed)
	if c.commit(c.seal()); c.state.Filled(sold.Account, sold.ID()) != 0 {
		t.Error("the record outlives its account")
	}
}

// Otherwise full blocks would add records faster than they are folded.
func TestABlockReviewsMoreOfALargerTable(t *testing.T) {
	const trades = 640
	c := newChain(t, testkit.Genesis(1, 1, "ana", "ben"))
	c.open(0, nil)
	taker := c.order("ben", lasting(buy(trades, start)))
	for range trades {
		c.draft.Trade(c.order("ana", lasting(sell(1, start))), taker, 1)
	}
	c.keep()
	if c.open(2*c.g.Rules.NonceBehind, nil); len(c.draft.Spans()) <= 256 {
		t.Errorf("a block asks about only %d spans", len(c.draft.Spans()))
	}
}

func TestVotersRefuseAnswersThatNobodyAskedFor(t *testing.T) {
	for _, closed := range []block.Bits{{0}, {2}} {
		c, r := busyBlock(t)
		r.Body.Closed = closed
		if _, err := c.vote(r.Header, r.Body); err == nil || !strings.Contains(err.Error(), "the body is not") {
			t.Errorf("%v: %v", closed, err)
		}
	}
}

// The same lies, while accounts sign several orders with one ID, close and are opened again,
// trades are rolled back and the book is reset. Each round trip leaves the account flat.
func TestNoLieOverfillsAnOrderAcrossTwinsClosuresAndResets(t *testing.T) {
	names := []string{"ana", "ben"}
	c, dice := newChain(t, testkit.Genesis(1, 1, append(names, "hub")...)), rand.New(rand.NewPCG(3, 4))
	hub := testkit.Address("hub")
	nameOf := map[unit.Address]string{hub: "hub", testkit.Address("ana"): "ana", testkit.Address("ben"): "ben"}
	var orders []*envelope.Excerpt
	filled, seen := map[*envelope.Excerpt]unit.Lots{}, map[refusal.Code]int{}
	for range 150 {
		if c.height == 130 {
			c.height++
			c.commit(c.state.Reset(c.height))
		}
		c.open(unit.Time(1+dice.IntN(20))*unit.Second, nil)
		c.draft.Fold(block.Bits{byte(dice.Uint32() & dice.Uint32())})
		name := names[dice.IntN(len(names))]
		from, to, amount := hub, testkit.Address(name), 1000*unit.USD
		if held := c.draft.Trader(to); held != nil {
			from, to, amount = to, from, held.Equity()
		}
		if from == hub || dice.IntN(8) == 0 {
			c.draft.Act(c.sign(nameOf[from], from, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: to, Amount: amount}}))
		}
		for c.nonce++; dice.IntN(4) > 0; c.nonce-- {
			o, blocks := sell(unit.Lots(1+dice.IntN(3)), start), unit.Height(1+dice.IntN(40))
			if o.Expiry = c.height + blocks; dice.IntN(3) == 0 {
				o.Expiry = unit.Height(c.draft.Time()) + blocks*unit.Height(10*unit.Second)
			}
			orders = append(orders, c.order(name, o))
		}
		c.nonce++
		used := map[unit.ID]bool{} // a block can carry one order of each ID
		for _, i := range dice.Perm(len(orders)) {
			x := orders[i]
			if used[x.ID()] || dice.IntN(3) > 0 {
				continue
			}
			code := cmp.Or(c.draft.Trade(x, c.order("hub", lasting(buy(1, start))), 1))
			if seen[code]++; code != refusal.None {
				continue
			}
			if filled[x]++; filled[x] > x.Action.Order.Size {
				t.Fatalf("block %d overfills %+v", c.height, x.Action.Order)
			}
			used[x.ID()] = true
			mark := c.draft.Mark()
			c.draft.Trade(x, c.order("hub", lasting(buy(1, start))), 1)
			c.draft.Rollback(mark)
			c.draft.Trade(c.order("hub", lasting(sell(1, start))), c.order(nameOf[x.Account], lasting(buy(1, start))), 1)
		}
		c.commit(c.seal())
	}
	for _, code := range []refusal.Code{refusal.None, refusal.BadSize, refusal.OrderClosed, refusal.Expired, refusal.UnknownAccount, refusal.BookReset} {
		if seen[code] < 20 {
			t.Errorf("only %d trades got %q", seen[code], code)
		}
	}
}
