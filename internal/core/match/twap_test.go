package match_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// twapSelling sells ten lots a second.
func twapSelling(seconds uint16) envelope.Order {
	o := envelope.Order{Side: unit.Sell, Price: envelope.NoLimit(unit.Sell), Size: 10 * unit.Lots(seconds), Expiry: 1_000}
	o.SetSchedule(envelope.Schedule{Slices: seconds, Seconds: 1, Slippage: 10_000})
	return o
}

func TestASliceWaitsOutCancelOnlyBlocks(t *testing.T) {
	g := testkit.Genesis(4, 1, "maker", "taker")
	g.Rules.HaltGap = 5 * unit.Second
	v := newVenue(t, g)
	v.commit(v.sign("maker", testkit.Place(bidAt(100_000))), v.sign("taker", testkit.Place(twapSelling(100))))

	v.time += 20 * unit.Second
	r := v.commit()
	if !r.Header.CancelOnly {
		t.Fatal("the block after a halt is not cancel-only")
	}
	for ; r.Header.CancelOnly; r = v.commit() {
		if len(r.Fills) > 0 {
			t.Fatalf("a cancel-only block has the fills %+v", r.Fills)
		}
	}
	if len(r.Fills) != 1 || r.Fills[0].Size != 30 {
		t.Errorf("a TWAP that is twenty slices behind made %+v, and not one fill of three slices", r.Fills)
	}
}

// The witnesses of this block lie: they add a lot to the first slice.
func TestAVoterRefusesASliceThatIsAheadOfItsSchedule(t *testing.T) {
	g := testkit.Genesis(4, 1, "maker", "taker")
	v := newVenue(t, g)
	v.commit(v.sign("maker", testkit.Place(bidAt(100_000))))
	twap := v.sign("taker", testkit.Place(twapSelling(5)))
	r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Envelopes: []*envelope.Envelope{twap}})
	if _, err := v.state.Check(v.height, testkit.Certify(g, r.Header, r.Body)); err != nil {
		t.Fatalf("the honest block got %v", err)
	}
	r.Body.Matches[0].Size++
	if _, err := v.state.Check(v.height, testkit.Certify(g, r.Header, r.Body)); refusal.CodeOf(err) != refusal.NotTriggered {
		t.Errorf("one more lot got %v", err)
	}
}

// TWAPs whose limit is never met pay no fee, so they are the cheapest way to make work in every block.
func TestAFloodOfTWAPsDelaysAnothersSliceAndDoesNotEndIt(t *testing.T) {
	const flooders, each = 16, 16 * envelope.MaxActions
	g := testkit.Genesis(4, 1, "maker", "taker")
	for i := range flooders {
		addAccount(g, fmt.Sprint("flooder ", i), 100_000, 0)
	}
	v := newVenue(t, g)
	idle := twapSelling(100)
	idle.Price = 200_000
	var flood []*envelope.Envelope
	for i := range flooders * each / envelope.MaxActions {
		actions := slices.Repeat([]envelope.Action{testkit.Place(idle)}, envelope.MaxActions)
		flood = append(flood, v.sign(fmt.Sprint("flooder ", i%flooders), actions...))
	}
	if r := v.commit(flood...); r.Header.Book.Orders != flooders*each {
		t.Fatalf("%d of the flood's TWAPs were taken", r.Header.Book.Orders)
	}

	r := v.commit(v.sign("maker", testkit.Place(bidAt(100_000))), v.sign("taker", testkit.Place(twapSelling(5))))
	began, waited := time.Now(), 0
	for ; len(r.Fills) == 0 && waited < 8; waited++ {
		r = v.commit()
	}
	t.Logf("behind %d TWAPs the slice waited %d blocks, which took %v", flooders*each, waited, time.Since(began))
	if len(r.Fills) == 0 {
		t.Errorf("no slice in %d blocks", waited)
	}
}

// Small bids stand ahead of the real one, and a taker meets only so many orders in one block.
func TestSmallBidsDelayASliceButDoNotEndItsTWAP(t *testing.T) {
	const smallBids = 80 * envelope.MaxActions
	g := testkit.Genesis(4, 1, "maker", "taker", "thief")
	g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	v := newVenue(t, g)
	setup := []*envelope.Envelope{v.sign("maker", testkit.Place(envelope.Order{Price: 99_900, Size: 100_000, Expiry: 1000}))}
	small := testkit.Place(envelope.Order{Price: 100_000, Size: 1, Expiry: 1000})
	for range smallBids / envelope.MaxActions {
		setup = append(setup, v.sign("thief", slices.Repeat([]envelope.Action{small}, envelope.MaxActions)...))
	}
	v.commit(setup...)

	order := twapSelling(2)
	order.Size = 100_000
	twap := v.sign("taker", testkit.Place(order))
	if got := v.finalOutcome(v.commit(twap), twap); got != "filled" {
		t.Errorf("the TWAP is %q, with %d of %d lots filled", got, v.state.Filled(twap.Account, twap.Nonce), order.Size)
	}
}

// Slices have steps of their own.
func TestStopsThatUseEveryStepDoNotDelayASlice(t *testing.T) {
	const stops = 1 << 14
	g := testkit.Genesis(4, 1, "maker", "taker", "thief")
	v := newVenue(t, g)
	idle := testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, Price: 200_000, Size: 1, Expiry: 1000, Trigger: envelope.Stop, TriggerPrice: 200_000,
	})
	envelopes := []*envelope.Envelope{v.sign("maker", testkit.Place(bidAt(100_000)))}
	for range stops / envelope.MaxActions {
		envelopes = append(envelopes, v.sign("thief", slices.Repeat([]envelope.Action{idle}, envelope.MaxActions)...))
	}
	fellDue := v.commit(append(envelopes, v.sign("thief", idle))...).Header.Time
	for v.time < fellDue+5*unit.Second { // They are held until then, and take no steps.
		v.commit()
	}
	twap := v.sign("taker", testkit.Place(twapSelling(2)))
	r := v.commit(twap)
	if left := v.matcher.OpenOrders(testkit.Address("thief")); len(left) != 1 {
		t.Fatalf("the stops should use every step and leave one of them armed, but %d are", len(left))
	}
	if len(r.Fills) != 1 {
		t.Fatalf("beside the stops, the block has the fills %+v", r.Fills)
	}
	if got := v.finalOutcome(r, twap); got != "filled" {
		t.Errorf("after the stops, the TWAP is %q", got)
	}
}

// finalOutcome makes blocks after r until the envelope's account has no open order.
func (v *venue) finalOutcome(r *match.Result, e *envelope.Envelope) string {
	for len(v.matcher.OpenOrders(e.Account)) > 0 {
		r = v.commit()
	}
	return v.outcome(r, e)
}

// The first slice has filled. Each case is a second fill that lying witnesses might vouch for.
func TestAVoterRefusesASliceThatIsRepeatedOrBeyondItsTerms(t *testing.T) {
	g := testkit.Genesis(4, 1, "maker", "taker")
	v := newVenue(t, g)
	fair, low := v.sign("maker", testkit.Place(bidAt(100_000))), v.sign("maker", testkit.Place(bidAt(98_999)))
	twap := v.sign("taker", testkit.Place(twapSelling(5)))
	v.commit(fair, low, twap)
	start := twap.Nonce.Time()
	for _, c := range []struct {
		name  string
		at    unit.Time
		maker *envelope.Envelope
		size  unit.Lots
		want  refusal.Code
	}{
		{"the second slice", start + unit.Second, fair, 10, refusal.None},
		{"the first slice again", start + unit.Second - 1, fair, 1, refusal.NotTriggered},
		{"a lot too many", start + unit.Second, fair, 11, refusal.NotTriggered},
		{"a tick beyond the slippage", start + unit.Second, low, 10, refusal.BadPrice},
		{"more than was signed", start + 10*unit.Second, fair, 41, refusal.BadSize},
		{"a slice after the grace", start + 4*unit.Second + envelope.TWAPGrace + 1, fair, 10, refusal.Expired},
	} {
		draft := v.state.Begin(v.height, c.at, v.state.Cut())
		draft.Open(testkit.Reports(g, c.at, v.index), nil)
		if _, got := draft.Trade(new(c.maker.Excerpt(0)), new(twap.Excerpt(0)), c.size); got != c.want {
			t.Errorf("%s gets %q, want %q", c.name, got, c.want)
		}
	}
}

// The victim has $1,000,000, and sells $500 of M0 in five slices to a bid that is always there. The thief acts in M1.
func TestAPoorerThiefCannotKeepEveryTWAPFromTrading(t *testing.T) {
	dust := func(side unit.Side, expiry unit.Height) []envelope.Action {
		return slices.Repeat([]envelope.Action{testkit.Place(envelope.Order{Market: 1, Side: side, Price: 100_000, Size: 1, Expiry: expiry})}, envelope.MaxActions)
	}
	for _, attack := range []string{"none", "fill-or-kill stops that stay armed"} {
		t.Run(attack, func(t *testing.T) {
			g := testkit.Genesis(4, 2, "maker", "victim")
			g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
			addAccount(g, "thief", 11_000, 0)
			v := newVenue(t, g)
			setup := []*envelope.Envelope{v.sign("maker", testkit.Place(bidAt(100_000)))}
			if attack != "none" {
				// Each stop meets over 2,048 of the thief's own bids, and is rolled back. If it stayed armed,
				// it would use those steps again in every block, with no further message and no fee.
				for range 17 {
					setup = append(setup, v.sign("thief", dust(unit.Buy, 100_000)...))
				}
				stop := testkit.Place(envelope.Order{
					Market: 1, Side: unit.Sell, TimeInForce: envelope.FOK, Price: 100_000, Size: 1, Expiry: 100_000,
					Trigger: envelope.Stop, TriggerPrice: 200_000,
				})
				setup = append(setup, v.sign("thief", slices.Repeat([]envelope.Action{stop}, 8)...))
			}
			v.commit(setup...)

			began, twap := v.time, v.sign("victim", testkit.Place(twapSelling(5)))
			if got := v.finalOutcome(v.commit(twap), twap); got != "filled" {
				t.Errorf("after %v the TWAP is %q with %d of 50 lots filled, and the thief has $%v of its $11000",
					(v.time - began).Duration(), got, v.state.Filled(twap.Account, twap.Nonce), v.equity("thief"))
			}
		})
	}
}

// Placements must leave room for a slice that is due, as they do for a stop.
func TestWashTradesLeaveRoomForASlice(t *testing.T) {
	g := testkit.Genesis(4, 2, "maker", "victim", "left hand", "right hand")
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	v := newVenue(t, g)
	twap := v.sign("victim", testkit.Place(twapSelling(5)))
	v.commit(v.sign("maker", testkit.Place(bidAt(100_000))), twap)

	v.time += unit.Second // the second slice is due
	var wash []*envelope.Envelope
	for range 110 {
		for _, hand := range []struct {
			name string
			side unit.Side
		}{{"left hand", unit.Sell}, {"right hand", unit.Buy}} {
			o := envelope.Order{Market: 1, Side: hand.side, Price: 100_000, Size: 1, Expiry: v.height}
			wash = append(wash, v.sign(hand.name, slices.Repeat([]envelope.Action{testkit.Place(o)}, envelope.MaxActions)...))
		}
	}
	r := v.commit(wash...)
	if filled := v.state.Filled(twap.Account, twap.Nonce); filled != 20 {
		t.Errorf("beside %d wash trades that cost $%v, the TWAP has filled %d lots and not 20",
			len(r.Fills), 2_000_000*unit.USD-v.equity("left hand", "right hand"), filled)
	}
}

// Two accounts of $100,000 fill the block with wash trades, and the victim's order comes last. It has $1,000.
func TestWashTradesLeaveRoomForAnOrdinaryTaker(t *testing.T) {
	g := testkit.Genesis(4, 2, "maker")
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	addAccount(g, "left hand", 100_000, 0)
	addAccount(g, "right hand", 100_000, 0)
	addAccount(g, "victim", 1_000, 0)
	v := newVenue(t, g)
	v.commit(v.sign("maker", testkit.Place(bidAt(100_000))))

	ask := testkit.Place(envelope.Order{Market: 1, Side: unit.Sell, Price: 100_000, Size: 1, Expiry: v.height})
	purchase := testkit.Place(envelope.Order{Market: 1, TimeInForce: envelope.IOC, Price: 100_000, Size: 1, Expiry: v.height})
	var envelopes []*envelope.Envelope
	for range 120 {
		envelopes = append(envelopes,
			v.sign("left hand", slices.Repeat([]envelope.Action{ask}, envelope.MaxActions)...),
			v.sign("right hand", slices.Repeat([]envelope.Action{purchase}, envelope.MaxActions)...))
	}
	last := v.sign("right hand", purchase)
	sale := v.sign("victim", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 10, Expiry: v.height}))
	r := v.commit(append(envelopes, last, sale)...)
	if got := v.outcome(r, last); got != "dropped block_full" {
		t.Fatalf("the block is not full: the last wash trade is %q", got)
	}
	if got := v.outcome(r, sale); got != "filled" {
		t.Errorf("after %d wash trades, the victim's order is %q", len(r.Fills), got)
	}
}
