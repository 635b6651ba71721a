package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Blocks come 2 s apart, and their cuts read no fresh report.
func TestSlicesTradeWheneverOtherOrdersDo(t *testing.T) {
	v := newGuardedVenue(t)
	twap := envelope.Order{Side: unit.Sell, Size: 300, Price: 1, Expiry: 1000}
	twap.SetSchedule(envelope.Schedule{Slices: 30, Seconds: 1, Slippage: 20_000})
	v.commit(v.bid(1000, 99_900), v.sign("long", testkit.Place(twap)))
	const takerSize = 7
	var takers, slices int
	for range 10 {
		v.time = v.state.Time() + 2*unit.Second
		taker := v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Size: takerSize, Price: 99_900, Expiry: 1000}))
		r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Envelopes: []*envelope.Envelope{taker}})
		v.matcher.Commit()
		v.state, v.height = r.State, v.height+1
		for _, fill := range r.Fills {
			if fill.Size == takerSize {
				takers++
			} else {
				slices++
			}
		}
	}
	if slices == 0 {
		t.Errorf("in 20 s, %d takers traded, and no slice", takers)
	}
}
