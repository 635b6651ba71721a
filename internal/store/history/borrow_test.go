package history

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// borrowerOf is a validator with a new disk, which gets none of the blocks so far.
func borrowerOf(lender *validator) *validator {
	return borrowerUpTo(lender, lender.chain.state, lender.chain.height())
}

// askedBy gives a node's options v for its peers.
func (v *validator) askedBy(options Options) Options {
	index := v.Index
	options.AskPeers = func(ctx context.Context, question []byte) ([]byte, bool) { return index.Answer(ctx, question), true }
	return options
}

// borrowerUpTo is borrowerOf for one that does get the blocks after a height.
func borrowerUpTo(lender *validator, state *ledger.State, height unit.Height) *validator {
	c, options := lender.chain, lender.askedBy(forever)
	v := c.validator(options)
	v.check(v.archive.Jump(state, height))
	v.boot(options)
	for at := c.state.Time(); c.state.Time() == at; {
		c.grow(1)
	}
	lender.follow()
	v.apply(c.height(), true)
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
	require.Nil(t, v.run().follow().lendCandles(t.Context(), asked))
	require.NotNil(t, c.validator(forever).run().follow().lendCandles(t.Context(), asked))
}

// The second hole ends within a minute that the only lender has as a borrowed whole.
func TestBorrowedCandlesAreLentToAPeerWithAnotherHole(t *testing.T) {
	c := newChain(t, 9, unit.Second)
	first := c.validator(forever).run()
	height := c.grow(10)
	state := c.state
	c.grow(10)
	second := borrowerUpTo(borrowerOf(first), state, height)
	c.grow(6)
	second.hasCandlesOf(first)
	borrowerOf(second).hasCandlesOf(first)
}

func TestAHoleMayEndInAnHourWhoseMinutesThePeersHavePruned(t *testing.T) {
	c := newChain(t, 9, 5*minute)
	first, pruning := c.validator(forever).run(), c.validator(Options{Keep: time.Hour}).run()
	height := c.grow(10)
	state := c.state
	c.grow(10)
	c.notBefore = c.state.Time() + day
	c.grow(5)
	pruning.follow().stopRun()
	pruning.check(pruning.prune(c.state.Time()))
	v := borrowerUpTo(pruning.run(), state, height)
	got, gaps := all(t, v.candlesOf(hour), 0, Page{})
	want, _ := all(t, first.follow().candlesOf(hour), 0, Page{})
	require.Equal(t, want, got)
	require.Empty(t, gaps)

	v.backfill(first, archive.Terms)
	v.awaitMended()
	v.hasCandlesOf(first) // The blocks have brought the minutes, and nothing more for the hours.
}
