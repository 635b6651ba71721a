package history

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withColdBlocks is a stopped validator whose blocks so far are in a store that is down.
func withColdBlocks(t *testing.T) (*validator, *coldtest.Memory) {
	c, backend := newChain(t, 9, minute), new(coldtest.Memory)
	c.grow(40)
	v := c.validator(forever).run().follow()
	v.blockStore = backend.Store()
	v.boot(forever)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- v.archive.Offload(ctx, 0, func(unit.Height) ([][]byte, error) { return nil, nil }) }()
	eventually(t, "the blocks move", func() bool { // A small volume with no record in it may move first.
		usage := v.archive.Usage()
		return usage.Stored > usage.Local
	})
	cancel()
	require.True(t, errors.Is(<-ended, context.Canceled))
	c.grow(10)
	v.run().follow().boot(forever)
	backend.Set(coldtest.Down)
	return v, backend
}

func TestAReindexWithoutItsStoreDeletesNothing(t *testing.T) {
	v, _ := withColdBlocks(t)
	require.ErrorIs(t, v.reindex(t.Context()), coldstore.ErrUnavailable)
	v.whole(Page{})
}

func TestANewIndexTakesNewBlocksWhileTheStoreIsDown(t *testing.T) {
	v, backend := withColdBlocks(t)
	v.stopAll()
	v.disk = vfs.NewCrashableMem()
	v.boot(forever)
	v.run().follow()
	require.True(t, v.IsMending())
	backend.Set(coldtest.None)
	v.awaitMended()
	v.whole(Page{})
}

func TestASalvageWhileTheStoreIsDownIsFinishedWhenItIsBack(t *testing.T) {
	v, backend := withColdBlocks(t)
	backend.Set(coldtest.None)
	v.stopAll()
	v.damageTableAt(inMarket(marketTrades, 1).appendKey(nil, v.chain.trades(1)[0].Time))
	v.check(v.disk.Rename("history", "history"+unfitSuffix))
	v.boot(forever)
	backend.Set(coldtest.Down)
	v.check(v.replace(t.Context()))

	v.boot(forever)
	v.run().follow()
	_, gaps := all(t, v.Trades, 1, Page{})
	require.Equal(t, []Cause{Missed}, causes(gaps))
	require.True(t, v.IsMending(), "it says that it has taken in all that the archive has")
	backend.Set(coldtest.None)
	v.awaitMended()
	v.follow().whole(Page{})
	v.hasEveryCandle()
}

// The valuations are sampled apart, and may have stopped at a block that has since moved to the store.
func TestAnOldValuationDoesNotMakeTheIndexWaitForTheStore(t *testing.T) {
	v, _ := withColdBlocks(t)
	v.values.sampled = 1
	isConfirmed, err := v.isConfirmedAt(v.archive.Height())
	require.NoError(t, err)
	require.True(t, isConfirmed)
}
