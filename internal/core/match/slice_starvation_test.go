package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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
