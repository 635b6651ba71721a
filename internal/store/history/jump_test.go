package history

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// jumpWhileFetching has v jump to the end of its chain. It says that it is fetching until the result is set.
func (v *validator) jumpWhileFetching() (hasEnded *atomic.Bool) { return v.jumpWith(forever) }

func (v *validator) jumpWith(options Options) (hasEnded *atomic.Bool) {
	hasEnded = new(atomic.Bool)
	options.IsFetching = func() bool { return !hasEnded.Load() }
	v.stopRun()
	for v.chain.blocks[v.chain.height()].book == nil {
		v.chain.grow(1)
	}
	v.check(v.archive.Jump(v.chain.state, v.chain.height()))
	v.boot(options)
	last := v.chain.blocks[v.chain.height()]
	v.archive.PublishBook(last.Height, last.book.Statements, last.book.Terms, nil)
	v.run()
	return hasEnded
}

func (v *validator) awaitMended() {
	eventually(v.chain.t, "the index is mended", func() bool { return !v.IsMending() })
}

func TestAnIndexIsWholeOnceItSaysSoThoughNoBlockComes(t *testing.T) {
	c := newChain(t, 9, minute)
	donor, v := c.validator(forever).run(), c.validator(forever)
	c.grow(60)
	hasEnded := v.jumpWhileFetching()
	v.awaitMended()
	v.backfill(donor.follow(), archive.Terms)
	hasEnded.Store(true)
	v.awaitMended()
	v.whole(Page{})
}

func TestAJumpConfirmsNoIndex(t *testing.T) {
	for name, isFetched := range map[string]bool{"the blocks are fetched": true, "no peer has them": false} {
		t.Run(name, func(t *testing.T) {
			kept, givenUp := newChain(t, 15, minute), newChain(t, 15, minute)
			kept.grow(20)
			givenUp.grow(40)
			v := restoredAhead(kept, givenUp)
			kept.notBefore = givenUp.state.Time() + minute
			kept.grow(30)
			hasEnded := v.jumpWhileFetching()
			require.True(t, v.refusesQueries(), "it lists trades that are in no block")
			if isFetched {
				v.backfill(kept.validator(forever).run().follow(), archive.Terms)
			}
			hasEnded.Store(true)
			v.awaitMended()
			require.True(t, v.exists("history"+AsideSuffix+"1"))
			if isFetched {
				v.whole(Page{})
			}
		})
	}
}

func TestAnIndexThatIsAheadOutlastsAJumpOverTheSameBlocks(t *testing.T) {
	behind, ahead := newChain(t, 15, minute), newChain(t, 15, minute)
	behind.grow(20)
	ahead.grow(40)
	v := restoredAhead(behind, ahead)
	behind.grow(30)
	hasEnded := v.jumpWhileFetching()
	v.backfill(behind.validator(forever).run().follow(), archive.Terms)
	hasEnded.Store(true)
	v.awaitMended()
	v.whole(Page{})
	require.False(t, v.exists("history"+AsideSuffix+"1"))
}

func TestAGapStaysMissedThoughItsBlocksAreTooOldToBeFetched(t *testing.T) {
	for _, keepBlocks := range []uint64{0, 10} {
		c := newChain(t, 9, minute)
		v := c.validator(forever)
		v.keepBlocks = keepBlocks
		c.grow(30)
		v.jumpWhileFetching().Store(true)
		require.Equal(t, Missed, v.causeOfGapOnceItIsTooOld())
	}
}

// The node keeps history from before the gap, so no list may end there as if that were all.
func TestAGapAmidTheHistoryStaysMissed(t *testing.T) {
	c := newChain(t, 9, minute)
	v := c.validator(forever)
	v.keepBlocks = 10
	c.grow(5)
	v.run().follow()
	c.grow(30)
	v.jumpWhileFetching().Store(true)
	require.Equal(t, Missed, v.causeOfGapOnceItIsTooOld())
}

// A kill has left the index ahead of the archive, and the node is away for longer than it keeps blocks.
func TestOnlyASoundIndexOutlastsAKillAndALongAbsence(t *testing.T) {
	for _, wereGivenUp := range []bool{false, true} {
		c, read := newChain(t, 15, minute), newChain(t, 15, minute)
		c.grow(20)
		read.grow(25)
		v := restoredAhead(c, read)
		if wereGivenUp {
			c.notBefore = read.state.Time() + minute
		}
		v.keepBlocks = 10
		c.grow(45)
		v.jumpWith(c.validator(forever).run().follow().askedBy(forever))
		eventually(t, "the index answers", func() bool { return !v.refusesQueries() })
		require.Equal(t, wereGivenUp, v.exists("history"+AsideSuffix+"1"), "whether the index is set aside")
	}
}

func TestAnIndexStoresNothingThatTheArchiveHasNotSaved(t *testing.T) {
	c, options := newChain(t, 15, minute), forever
	var isOnDisk [41]atomic.Bool
	options.SaveArchive = func(through unit.Height) error { isOnDisk[through].Store(true); return nil }
	v := c.validator(options).run()
	c.grow(40)
	v.follow().check(v.AwaitValuations(t.Context(), c.height()))
	v.stopRun()
	v.check(v.closeStore()) // as a kill does, without what is in memory
	v.boot(forever)
	for _, mark := range v.bookmarks() {
		require.True(t, mark.height > 0 && isOnDisk[mark.height].Load(), "block %d", mark.height)
	}
}

func TestAKillLeavesNoGapThoughFewBlocksAreKept(t *testing.T) {
	c := newChain(t, 9, unit.Second)
	v := c.validator(forever)
	v.keepBlocks = 10
	v.boot(forever)
	v.run()
	for range 40 {
		c.grow(1)
		v.follow()
	}
	v.stopRun()
	v.check(v.closeStore())
	v.boot(forever)
	trades, gaps := all(t, v.run().follow().Trades, 0, Page{})
	require.Empty(t, gaps)
	same(t, "trades", trades, c.trades(0))
}

func TestAGapAfterANewNodesFirstBlocksStaysMissed(t *testing.T) {
	c := newChain(t, 9, minute)
	c.grow(30)
	v := c.validator(forever).run()
	v.keepBlocks = 10
	v.apply(3, true)
	v.check(v.Await(t.Context(), 3))
	v.jumpWhileFetching().Store(true)
	require.Equal(t, Missed, v.causeOfGapOnceItIsTooOld())
}

func (v *validator) causeOfGapOnceItIsTooOld() Cause {
	for range 15 {
		v.chain.grow(1)
		v.follow()
	}
	v.awaitMended()
	return must(v.Fills(v.chain.t.Context(), ana, Page{Limit: MaxLimit})).Gaps[0].Cause
}
