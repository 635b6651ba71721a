package history

import (
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Return says how an account has done up to some time, whatever has been paid in and out.
type Return struct {
	Time     unit.Time
	Growth   unit.Decimal // of a dollar that it had at its first valuation
	Drawdown unit.Decimal // the share by which that is below its highest so far
}

// ReturnsOf chains the profits between valuations. It cannot tell when money moved between two, so it counts
// what came in as there from the first, and what went out as there until the second. That understates a gain or a loss.
func ReturnsOf(valuations []Valuation) []Return {
	const fine = 1e18 // so that rounding does not add up over thousands of valuations
	returns := make([]Return, len(valuations))
	growth, highest, million := wide.Of[int64](fine), wide.Of[int64](fine), wide.Of[int64](unit.Million)
	for i := range valuations {
		v, before := &valuations[i], &valuations[max(i-1, 0)]
		if capital := wide.Of(before.Equity).Add(wide.Of(max(v.Inflow-before.Inflow, 0))); capital.Positive() {
			grown := capital.Add(wide.Of(v.Profit())).Sub(wide.Of(before.Profit()))
			growth = wide.Floor(growth, wide.Max(grown, wide.Zero), capital)
		}
		highest = wide.Max(highest, growth)
		returns[i] = Return{
			Time:     v.Time,
			Growth:   unit.Decimal(wide.Floor(growth, million, wide.Of[int64](fine)).Int64()),
			Drawdown: unit.Decimal(wide.Floor(highest.Sub(growth), million, highest).Int64()),
		}
	}
	return returns
}
