package match

import (
	"math"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An observer matches its upstream's preview before anything proves it. So the time, every
// validator's report and the work of every lane may be whatever the encoding allows.
func TestAForgedBlockIsMatchedAndUndoneWithoutATrace(t *testing.T) {
	for seed := range uint64(2) {
		c := newComparison(t, seed, seed%2 == 0)
		for range 40 {
			c.block()
			forged := c.traffic.forge(c.traffic.block(c.state.Cut()))
			c.matcher.Run(c.state, forged)
			c.next = nil
		}
		c.block()
		c.restore()
	}
}

func anyOf[T any](t *traffic, options ...T) T { return options[t.IntN(len(options))] }

func (t *traffic) forge(in Input) Input {
	const day = 86_400 * unit.Second
	in.Height++
	in.Time = anyOf(t, in.Time+unit.Second, in.Time+day, in.Time+10_000*day, unit.MaxID.Time())
	anyWork := func() unit.Work { return anyOf(t, 0, 1, unit.MaxWork) }
	load := block.Load{Capacity: anyWork(), Demand: anyWork(), CancelDemand: anyWork(), BackedUp: t.oneIn(2)}
	var prices []unit.Ticks
	for _, market := range t.genesis.Markets {
		prices = append(prices, anyOf(t, math.MinInt64, 0, 1, market.MaxPrice(), math.MaxInt64))
	}
	for i := range in.Reports {
		in.Reports[i] = block.Report{Validator: unit.Validator(i), Time: in.Time, Prices: prices, Load: load}
		in.Work = append(in.Work, anyWork())
	}
	in.Origins = make([]unit.Validator, len(in.Envelopes))
	return in
}
