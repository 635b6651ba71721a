package history

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// borrowerOf is a validator with a new disk, which gets none of the blocks so far.
func borrowerOf(lender *validator) *validator {
	c, options := lender.chain, forever
	index := lender.Index
	options.AskPeers = func(ctx context.Context, question []byte) ([]byte, bool) {
		return index.LendCandles(ctx, question), true
	}
	v := c.validator(options)
	v.check(v.archive.Jump(c.state, c.height()))
	v.boot(options)
	for at := c.state.Time(); c.state.Time() == at; {
		c.grow(1)
	}
	lender.follow()
	v.run().follow().awaitMended()
	eventually(c.t, "the candles are borrowed", func() bool {
		lacking, areGone := v.LackingCandles()
		require.False(c.t, areGone)
		return lacking == 0
	})
	return v
}

func (v *validator) hasCandlesOf(truth *validator) {
	t := v.chain.t
	for m := range unit.Market(len(v.markets())) {
		for _, g := range grains {
			got, gaps := all(t, v.follow().candlesOf(g.span), m, Page{})
			want, _ := all(t, truth.follow().candlesOf(g.span), m, Page{})
			require.Equal(t, want, got)
			require.Empty(t, gaps)
			require.True(t, m > 0 || len(got) > 0)
		}
	}
}

func TestCandlesOutliveOneNewDiskAfterAnother(t *testing.T) {
	for name, pace := range map[string]unit.Time{"within a minute": unit.Second, "over hours": 10 * minute} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, 9, pace)
			first := c.validator(forever).run()
			v := first
			c.grow(20)
			for range 3 {
				c.grow(6)
				v = borrowerOf(v)
			}
			c.grow(6)
			v.hasCandlesOf(first)
			_, gaps := all(t, v.Trades, 0, Page{})
			require.Equal(t, []Cause{Missed}, causes(gaps), "the trades are still lacking")

			v.boot(forever)
			v.run().backfill(first, archive.Terms)
			v.awaitMended()
			v.hasCandlesOf(first) // The blocks have come after all, and are not counted twice.

			v.stopRun()
			v.check(v.reindex(t.Context()))
			v.run().hasCandlesOf(first)
		})
	}
}

func TestAnIndexWithAHoleLendsNothingOfIt(t *testing.T) {
	c := newChain(t, 9, unit.Second)
	v := c.validator(forever)
	c.grow(20)
	asked := loan{from: c.state.Time(), to: c.state.Time(), hasMinutes: true}
	v.check(v.archive.Jump(c.state, c.height()))
	v.boot(forever)
	c.grow(10)
	require.Nil(t, v.run().follow().LendCandles(t.Context(), asked.Append(nil)))
	require.NotNil(t, c.validator(forever).run().follow().LendCandles(t.Context(), asked.Append(nil)))
}
