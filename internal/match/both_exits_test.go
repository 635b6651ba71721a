package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withBothExitsResting returns a venue whose only orders are two siblings of that size, which offer to sell under the index.
func withBothExitsResting(t *testing.T, size unit.Lots) *venue {
	g := testkit.Genesis(4, 1, "buyer")
	addAccount(g, "long", 1_000_000, 10_000)
	addAccount(g, "short", 1_000_000, -10_000)
	v := newVenue(t, g)
	stop := envelope.Order{
		Side: unit.Sell, ReduceOnly: true, Price: 99_000, Size: size, Expiry: 1000,
		Link: envelope.PositionExit, Trigger: envelope.Stop, TriggerPrice: 100_500,
	}
	takeProfit := stop
	takeProfit.Trigger, takeProfit.TriggerPrice = envelope.TakeProfit, 99_500
	v.commit()
	v.commit(v.sign("long", testkit.Place(stop), testkit.Place(takeProfit)))
	v.commit()
	v.commit()
	if open := v.openOrders("long"); len(open) != 2 {
		t.Fatalf("the open orders are %v", open)
	}
	return v
}

func TestOnlyOneExitOfABracketCountsForFunding(t *testing.T) {
	const impactSize = 1000
	if r := withBothExitsResting(t, impactSize).commit(); len(r.Body.Impacts) == 0 {
		t.Error("an exit of the whole impact size gives no sample")
	}
	if r := withBothExitsResting(t, impactSize*6/10).commit(); len(r.Body.Impacts) > 0 {
		t.Errorf("a taker could not fill the impact size, and yet there is the sample %+v", r.Body.Impacts)
	}
}

func TestTheDepthShowsNoMoreOfABracketThanCouldFill(t *testing.T) {
	if knownbug.Open(t, 200, "the depth showed") {
		return
	}
	v := withBothExitsResting(t, 600)
	_, asks := v.matcher.Depth(0, 1)
	purchase := envelope.Order{TimeInForce: envelope.IOC, Price: asks[0].Price, Size: asks[0].Size, Expiry: v.height}
	var filled unit.Lots
	for _, fill := range v.commit(v.sign("buyer", testkit.Place(purchase))).Fills {
		filled += fill.Size
	}
	if filled < purchase.Size {
		t.Errorf("the depth showed %d lots, of which %d could fill", purchase.Size, filled)
	}
}
