package match_test

import (
	"maps"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withBothExitsResting returns a venue whose only orders are two siblings of those sizes, which offer to sell under the index.
// The first has the better price.
func withBothExitsResting(t *testing.T, first, second unit.Lots) *venue {
	return withExitsResting(t, func(stop, takeProfit *envelope.Order) { stop.Size, takeProfit.Size = first, second })
}

// withExitsResting is withBothExitsResting for siblings of 600 lots, whose terms are then changed. The position is of 10,000.
func withExitsResting(t *testing.T, change func(stop, takeProfit *envelope.Order)) *venue {
	g := testkit.Genesis(4, 1, "buyer")
	g.Rules.ImpactValue *= 2 // So one lot is too small a part of it to be tried.
	addAccount(g, "long", 1_000_000, 10_000)
	addAccount(g, "short", 1_000_000, -10_000)
	v := newVenue(t, g)
	stop := envelope.Order{
		Side: unit.Sell, ReduceOnly: true, Price: 99_000, Size: 600, Expiry: 1000,
		Link: envelope.PositionExit, Trigger: envelope.Stop, TriggerPrice: 100_500,
	}
	takeProfit := stop
	takeProfit.Trigger, takeProfit.TriggerPrice = envelope.TakeProfit, 99_500
	takeProfit.Price = stop.Price + 1
	change(&stop, &takeProfit)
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
	v.commit() // A price must hold for two blocks.
	if r := v.commit(); len(r.Body.Impacts) == 0 {
		t.Error("an exit of the whole impact size rests alone, and gives no sample")
	}
}

// asks are the sizes that the depth shows, by price.
type asks map[unit.Ticks]unit.Lots

func (v *venue) asks() asks {
	shown := asks{}
	_, levels := v.matcher.Depth(0, 10)
	for _, level := range levels {
		shown[level.Price] = level.Size
	}
	return shown
}

func (v *venue) purchase(size unit.Lots) *envelope.Envelope {
	return v.sign("buyer", testkit.Place(envelope.Order{Price: 100_000, Size: size, TimeInForce: envelope.IOC, Expiry: v.height}))
}

// wantAsks requires the depth to be that, and a taker who wants more to get just that.
func (v *venue) wantAsks(want asks) {
	v.t.Helper()
	if shown := v.asks(); !maps.Equal(shown, want) {
		v.t.Errorf("the depth shows %v, not %v", shown, want)
	}
	filled := asks{}
	for _, fill := range v.commit(v.purchase(20_000)).Fills {
		filled[fill.Price] += fill.Size
	}
	if !maps.Equal(filled, want) {
		v.t.Errorf("a taker got %v, not %v", filled, want)
	}
}

func TestTheDepthShowsNoMoreOfABracketThanCouldFill(t *testing.T) {
	for name, x := range map[string]struct {
		change func(stop, takeProfit *envelope.Order)
		want   asks
	}{
		"the stop is first":        {func(_, _ *envelope.Order) {}, asks{99_000: 600}},
		"the take-profit is first": {func(stop, _ *envelope.Order) { stop.Price += 2 }, asks{99_001: 600}},
		"one price":                {func(stop, _ *envelope.Order) { stop.Price++; stop.Size = 5 }, asks{99_001: 5}},
		"the second is for the whole position": {
			func(_, takeProfit *envelope.Order) { takeProfit.Size = envelope.WholePosition }, asks{99_000: 600, 99_001: 9400},
		},
	} {
		t.Run(name, func(t *testing.T) { withExitsResting(t, x.change).wantAsks(x.want) })
	}
}

func TestTheSecondExitIsShownOnceTheFirstCannotEndIt(t *testing.T) {
	const stopExpiry = 5 // the height of the next block
	cancelStop := func(v *venue) []*envelope.Envelope {
		return []*envelope.Envelope{v.sign("long", envelope.Action{Kind: envelope.Cancel, Target: v.openOrders("long")[0]})}
	}
	replaceStop := func(v *venue) []*envelope.Envelope {
		behind := envelope.Order{
			Side: unit.Sell, ReduceOnly: true, Price: 99_002, Size: 7, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 100_500, Replaces: v.openOrders("long")[0],
		}
		return []*envelope.Envelope{v.sign("long", testkit.Place(behind))}
	}
	buy := func(size unit.Lots) func(*venue) []*envelope.Envelope {
		return func(v *venue) []*envelope.Envelope { return []*envelope.Envelope{v.purchase(size)} }
	}
	for name, x := range map[string]struct {
		expiry unit.Height
		block  func(*venue) []*envelope.Envelope
		want   asks
	}{
		"the first is cancelled":       {1000, cancelStop, asks{99_001: 600}},
		"the first expires":            {stopExpiry, func(*venue) []*envelope.Envelope { return nil }, asks{99_001: 600}},
		"the first is moved behind it": {1000, replaceStop, asks{99_001: 600}},
		"the first fills in part":      {1000, buy(100), asks{99_000: 500}},
		"the first fills in full":      {1000, buy(600), asks{}},
	} {
		t.Run(name, func(t *testing.T) {
			v := withExitsResting(t, func(stop, _ *envelope.Order) { stop.Expiry = x.expiry })
			copied := v.asks()
			for _, change := range v.commitBesideARestart(x.block(v), cancelStop(v)).Depth {
				copied[change.Price] = change.Size
			}
			maps.DeleteFunc(copied, func(_ unit.Ticks, size unit.Lots) bool { return size == 0 })
			if !maps.Equal(copied, x.want) {
				t.Errorf("the block's changes give the depth %v, not %v", copied, x.want)
			}
			v.wantAsks(x.want)
		})
	}
}
