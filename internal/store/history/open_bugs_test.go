package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A kill has left the index ahead of the archive. No block is given up, and the node is away for longer than it keeps blocks.
func TestASoundIndexOutlastsAKillAndALongAbsence(t *testing.T) {
	if knownbug.Open(t, 1151, "a sound index is set aside") {
		return
	}
	c, same := newChain(t, 15, minute), newChain(t, 15, minute)
	c.grow(20)
	same.grow(25)
	v := restoredAhead(c, same)
	c.grow(5)
	require.Equal(t, same.state.Root(), c.state.Root())
	v.keepBlocks = 10
	c.grow(40)
	v.jumpWhileFetching()
	eventually(t, "the index answers", func() bool { return !v.refusesQueries() })
	require.False(t, v.exists("history"+AsideSuffix+"1"), "a sound index is set aside")
}

func TestBorrowedCandlesAreLentToAPeerWithAnotherHole(t *testing.T) {
	if knownbug.Open(t, 1154, "it lends nothing of what it has borrowed") {
		return
	}
	c := newChain(t, 9, unit.Second)
	first := c.validator(forever).run()
	c.grow(10)
	asked := loan{from: truncate(c.state.Time(), minute), to: c.state.Time(), hasMinutes: true}
	c.grow(10)
	borrower := borrowerOf(first)
	require.NotNil(t, first.LendCandles(t.Context(), asked.Append(nil)))
	require.NotNil(t, borrower.LendCandles(t.Context(), asked.Append(nil)), "it lends nothing of what it has borrowed")
}

// Release 0.2.0 does not read the list of what was borrowed, so to remove that stands in for going back to it.
func TestBorrowedCandlesAreNotCountedTwiceByTheLastRelease(t *testing.T) {
	if knownbug.Open(t, 1155, "the candles count other trades") {
		return
	}
	c := newChain(t, 9, unit.Second)
	first := c.validator(forever).run()
	c.grow(20)
	v := borrowerOf(first)
	v.stopRun()
	v.check(v.db.Delete(borrowedKey, pebble.Sync))
	v.boot(forever)
	v.run().backfill(first, archive.Terms)
	v.awaitMended()
	tradesOf := func(v *validator) (trades uint64) {
		candles, _ := all(t, v.follow().candlesOf(minute), 0, Page{})
		for _, candle := range candles {
			trades += candle.Trades
		}
		return trades
	}
	require.Equal(t, tradesOf(first), tradesOf(v), "the candles count other trades")
}
