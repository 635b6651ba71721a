package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A maker cancels all its orders in every block, and quotes 1% from the index. The book is restored before each block.
func TestARequotedPriceCountsForFundingOnlyIfTakersCouldSeeAndReachIt(t *testing.T) {
	for _, side := range []unit.Side{unit.Buy, unit.Sell} {
		limit := envelope.Order{Side: side, Price: 100_000 + unit.Ticks(side.Signed(1000)), Size: 3_500, Expiry: 1_000}
		postOnly, triggered, ioc := limit, limit, limit
		postOnly.TimeInForce = envelope.PostOnly
		triggered.Trigger, triggered.TriggerPrice = envelope.Stop, 100_000
		ioc.TimeInForce = envelope.IOC
		for name, c := range map[string]struct {
			orders []envelope.Order
			every  unit.Height
			counts bool
		}{
			"post-only in every block":            {[]envelope.Order{postOnly}, 1, true},
			"a limit order in every block":        {[]envelope.Order{limit}, 1, true},
			"flashed in every other block":        {[]envelope.Order{postOnly}, 2, false},
			"placed behind its owner's taker":     {[]envelope.Order{ioc, postOnly}, 1, false},
			"placed after takers, by its trigger": {[]envelope.Order{triggered}, 1, false},
		} {
			v := newVenue(t, testkit.Genesis(4, 1, "maker"))
			for v.height < 8 {
				actions := []envelope.Action{{Kind: envelope.CancelAll}}
				for _, o := range c.orders {
					if v.height%c.every == 0 {
						actions = append(actions, testkit.Place(o))
					}
				}
				var got, want unit.Ticks
				if c.counts && v.height > 2 {
					want = limit.Price
				}
				for _, impact := range v.commitBesideARestart([]*envelope.Envelope{v.sign("maker", actions...)}, nil).Body.Impacts {
					got = impact.Bid + impact.Ask
				}
				if got != want {
					t.Errorf("%s, to %v: block %d has the impact price %d, want %d", name, side, v.height-1, got, want)
				}
			}
		}
	}
}
