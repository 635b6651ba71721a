package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withBothExitsResting returns a venue whose only orders are two siblings of those sizes, which offer to sell under the index.
// The first has the better price.
func withBothExitsResting(t *testing.T, first, second unit.Lots) *venue {
	g := testkit.Genesis(4, 1, "buyer")
	g.Rules.ImpactValue *= 2 // So one lot is too small a part of it to be tried.
	addAccount(g, "long", 1_000_000, 10_000)
	addAccount(g, "short", 1_000_000, -10_000)
	v := newVenue(t, g)
	stop := envelope.Order{
		Side: unit.Sell, ReduceOnly: true, Price: 99_000, Size: first, Expiry: 1000,
		Link: envelope.PositionExit, Trigger: envelope.Stop, TriggerPrice: 100_500,
	}
	takeProfit := stop
	takeProfit.Trigger, takeProfit.TriggerPrice = envelope.TakeProfit, 99_500
	takeProfit.Price, takeProfit.Size = stop.Price+1, second
	v.commit()
	v.commit(v.sign("long", testkit.Place(stop), testkit.Place(takeProfit)))
	v.commit()
	v.commit()
	if open := v.openOrders("long"); len(open) != 2 {
		t.Fatalf("the open orders are %v", open)
	}
	return v
}

func TestExitsThatRestTogetherDoNotCountForFunding(t *testing.T) {
	const impactSize = 2000
	for _, sizes := range [][2]unit.Lots{{impactSize * 6 / 10, impactSize * 6 / 10}, {1, impactSize}} {
		if r := withBothExitsResting(t, sizes[0], sizes[1]).commit(); len(r.Body.Impacts) > 0 {
			t.Errorf("a taker could not fill the impact size from exits of %v, and yet there is the sample %+v", sizes, r.Body.Impacts)
		}
	}

	v := withBothExitsResting(t, 1, impactSize)
	v.commit(v.sign("long", envelope.Action{Kind: envelope.Cancel, Target: v.openOrders("long")[0]}))
	if r := v.commit(); len(r.Body.Impacts) == 0 {
		t.Error("an exit of the whole impact size rests alone, and gives no sample")
	}
}

func TestTheDepthShowsNoMoreOfABracketThanCouldFill(t *testing.T) {
	if knownbug.Open(t, 200, "the depth showed") {
		return
	}
	v := withBothExitsResting(t, 600, 600)
	_, asks := v.matcher.Depth(0, 2)
	purchase := envelope.Order{TimeInForce: envelope.IOC, Expiry: v.height}
	for _, level := range asks {
		purchase.Price = level.Price
		purchase.Size += level.Size
	}
	var filled unit.Lots
	for _, fill := range v.commit(v.sign("buyer", testkit.Place(purchase))).Fills {
		filled += fill.Size
	}
	if filled < purchase.Size {
		t.Errorf("the depth showed %d lots, of which %d could fill", purchase.Size, filled)
	}
}
