package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func bidAt(price unit.Ticks) envelope.Order {
	return envelope.Order{Side: unit.Buy, Price: price, Size: 100, Expiry: 1_000}
}

func (v *venue) openOrders(name string) (ids []unit.ID) {
	for _, order := range v.matcher.OpenOrders(testkit.Address(name)) {
		ids = append(ids, order.ID)
	}
	return ids
}

func TestNothingTakesLiquidityInThePauseAfterAHalt(t *testing.T) {
	g := testkit.Genesis(4, 1, "maker", "taker")
	g.Rules.HaltGap = 5 * unit.Second
	addAccount(g, "gambler", 60, 100)
	addAccount(g, "guarded", 1_000, 10)
	addAccount(g, "short", 100_000, -110)
	v := newVenue(t, g)
	stop := envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 10, Expiry: 1_000,
		Trigger: envelope.Stop, TriggerPrice: 98_000,
	}
	v.commit(v.sign("maker", testkit.Place(bidAt(96_000)), testkit.Place(bidAt(96_000))), v.sign("guarded", testkit.Place(stop)))

	// The halt ends at an index that reaches the stop, and makes the gambler due.
	v.time += 20 * unit.Second
	v.index = 96_000
	sale := v.sign("taker", testkit.Place(envelope.Order{Side: unit.Sell, Price: 96_000, Size: 1, Expiry: 1_000}))
	quote := v.sign("taker", testkit.Place(bidAt(95_000)))
	r := v.commit(sale, quote)
	if got := v.outcome(r, sale) + ", " + v.outcome(r, quote); got != "dropped cancel_only, resting" {
		t.Errorf("a crossing order and a quote were %s", got)
	}
	var cancelOnly int
	resumed, pause := r.Header.Time, (20*unit.Second+g.Rules.BlockInterval)/4
	for ; r.Header.CancelOnly; r = v.commit() {
		cancelOnly++
		if len(r.Fills) > 0 || len(v.openOrders("guarded")) != 1 || r.Header.Time-resumed >= pause {
			t.Fatalf("cancel-only block %d has the fills %+v", cancelOnly, r.Fills)
		}
	}
	if len(r.Fills) != 2 || r.Fills[0].Kind != block.Trade || r.Fills[1].Kind != block.Liquidation {
		t.Errorf("after %d cancel-only blocks, the stop and the liquidation made %+v", cancelOnly, r.Fills)
	}
}

// The witnesses of this block lie: they match it as if there had been no halt.
func TestAVoterRefusesATradeInACancelOnlyBlock(t *testing.T) {
	g := testkit.Genesis(4, 1, "maker", "taker")
	g.Rules.HaltGap = 5 * unit.Second
	v := newVenue(t, g)
	v.commit(v.sign("maker", testkit.Place(bidAt(100_000))))
	sale := v.sign("taker", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 1, Expiry: 1_000}))
	r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Envelopes: []*envelope.Envelope{sale}})
	r.Header.Time += 6 * unit.Second
	if _, err := v.state.Check(v.height, testkit.Certify(g, r.Header, r.Body)); refusal.CodeOf(err) != refusal.CancelOnly {
		t.Errorf("a block with %d fills got %v", len(r.Fills), err)
	}
}

func TestAnEnvelopeWhoseCancelsWereCarriedAloneCanStillBeCarriedWhole(t *testing.T) {
	v := newVenue(t, testkit.Genesis(4, 1, "maker"))
	old := v.sign("maker", testkit.Place(bidAt(99_000)))
	v.commit(old)
	withdrawal := envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: unit.USD}}
	requote := v.sign("maker", testkit.Place(bidAt(99_500)), envelope.Action{Kind: envelope.Cancel, Target: old.Nonce}, withdrawal)

	r := v.commit(requote.WithoutPlacements())
	if open := v.openOrders("maker"); len(open) != 0 || v.outcome(r, requote) != "none" || len(r.Withdrawals) != 0 {
		t.Errorf("the orders %v are open, and the placement's outcome is %s", open, v.outcome(r, requote))
	}
	if r = v.commit(requote); v.outcome(r, requote) != "resting" || len(r.Withdrawals) != 1 {
		t.Errorf("carried whole, the placement is %s", v.outcome(r, requote))
	}
}

func TestWhatAReplacementCancelsWhenItsOrderIsShed(t *testing.T) {
	stop := bidAt(110_000)
	stop.Trigger, stop.TriggerPrice = envelope.Stop, 105_000
	for _, c := range []struct {
		what      string
		order     envelope.Order
		alsoWhole bool
		want      string
	}{
		{"a quote is taken away", bidAt(99_000), false, "none"},
		{"a stop stays", stop, false, "old"},
		{"a whole copy in the same block wins", bidAt(99_000), true, "new"},
	} {
		v := newVenue(t, testkit.Genesis(4, 1, "maker"))
		old := v.sign("maker", testkit.Place(c.order))
		v.commit(old)
		c.order.Replaces = old.Nonce
		replacement := v.sign("maker", testkit.Place(c.order))
		carried := []*envelope.Envelope{replacement.WithoutPlacements()}
		if c.alsoWhole {
			carried = append(carried, replacement)
		}
		v.commit(carried...)
		got := "none"
		for _, id := range v.openOrders("maker") {
			got = map[unit.ID]string{old.Nonce: "old", replacement.Nonce: "new"}[id]
		}
		if got != c.want {
			t.Errorf("%s: the open order is %s", c.what, got)
		}
	}
}

func TestOnlyCancelsThatEndOrdersEarnALanePriority(t *testing.T) {
	v := newVenue(t, testkit.Genesis(4, 1, "maker"))
	old := v.sign("maker", testkit.Place(bidAt(99_000)))
	v.commit(old)
	cancel := func(id unit.ID) *envelope.Envelope {
		return v.sign("maker", envelope.Action{Kind: envelope.Cancel, Target: id})
	}
	r := v.matcher.Run(v.state, match.Input{
		Height: v.height, Time: v.time, Cut: v.state.Cut(),
		Envelopes: []*envelope.Envelope{cancel(old.Nonce), cancel(old.Nonce), cancel(old.Nonce + 1_000)},
		Origins:   []unit.Validator{1, 2, 3},
		Work:      []unit.Work{0, 10, 20, 30},
	})
	for lane, want := range []block.Usage{{}, {Work: 10, Cancelled: 1}, {Work: 20}, {Work: 30}} {
		if got := r.Body.Usage[lane]; got != want {
			t.Errorf("lane %d has %+v, want %+v", lane, got, want)
		}
	}
	if _, err := v.state.Check(v.height, testkit.Certify(v.g, r.Header, r.Body)); err != nil {
		t.Error(err)
	}
}

// Liars can help to make blocks cancel-only, and makers cannot quote meanwhile. If that used up a due pool's
// grace, the first ordinary block would find an empty book, and close a stranger's position against the pool.
func TestCancelOnlyBlocksDoNotUseUpTheGraceBeforeDeleveraging(t *testing.T) {
	g := testkit.Genesis(4, 1, "maker")
	g.Rules.HaltGap = 5 * unit.Second
	addAccount(g, "gambler", 60, 100)
	addAccount(g, "short", 100_000, -100)
	v := newVenue(t, g)
	v.commit()

	v.index = 96_000
	v.unsettled = true // Each gap is a halt.
	for range g.Rules.LiquidationGrace {
		v.time += 2 * g.Rules.HaltGap
		v.commit()
	}
	r := v.commit()
	for r.Header.CancelOnly {
		r = v.commit()
	}
	if len(r.Fills) > 0 {
		t.Fatalf("before any maker could quote again, the first ordinary block made %+v", r.Fills)
	}
	r = v.commit(v.sign("maker", testkit.Place(bidAt(96_000))))
	if len(r.Fills) != 1 || r.Fills[0].Kind != block.Liquidation {
		t.Errorf("when a maker came back, the block made %+v", r.Fills)
	}
}

func TestAMoveWhoseCancelCameAloneHasWhatWasLeft(t *testing.T) {
	for name, oldOrderIsLate := range map[string]bool{"the old order has filled in part": false, "the old order is on its way": true} {
		v := newVenue(t, testkit.Genesis(4, 1, "maker", "taker"))
		old, left := v.sign("maker", testkit.Place(bidAt(99_000))), unit.Lots(100)
		if !oldOrderIsLate {
			v.commit(old)
			v.commit(v.sign("taker", testkit.Place(envelope.Order{Side: unit.Sell, Price: 99_000, Size: 30, Expiry: 1_000})))
			left = 70
		}
		moved := bidAt(98_000)
		moved.Replaces, moved.Size = old.Nonce, 500
		move := v.sign("maker", envelope.Action{Kind: envelope.WithOptions, Options: envelope.OnlyWhatIsLeft}, testkit.Place(moved))
		v.commit(move.WithoutPlacements())
		v.commit(old)
		v.commit(move)
		if bids, _ := v.matcher.Depth(0, 10); len(bids) != 1 || bids[0].Price != 98_000 || bids[0].Size != left {
			t.Errorf("if %s, the bids are %+v", name, bids)
		}
	}
}
