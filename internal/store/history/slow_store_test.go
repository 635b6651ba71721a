package history

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

// It counts the store's reads, of which a slower machine makes no more in a step.
func TestNewBlocksPassAGapThatIsMendedFromASlowStore(t *testing.T) {
	v, backend := withColdBlocks(t)
	slow := &coldtest.Slow{Backend: backend}
	v.stopAll()
	v.disk, v.blockStore = vfs.NewCrashableMem(), slow.Store()
	v.boot(forever)
	v.run().follow().stopRun()
	v.chain.grow(20)
	v.apply(v.chain.height(), true)
	slow.SetDelay(mendTime + time.Millisecond)
	backend.Set(coldtest.None)
	v.fills.mending.restsUntil = time.Time{}
	before := slow.Reads.Load()
	for v.fills.height < v.chain.height() {
		v.check(v.fills.advance())
	}
	require.LessOrEqual(t, slow.Reads.Load()-before, int64(4), "the new blocks waited for more than one old one")
	require.True(t, v.IsMending())

	slow.SetDelay(0)
	v.run().awaitMended()
	v.follow().whole(Page{})
}

// Blocks that come more often than lookEvery leave the stream no turn but the one after each of them.
func TestAGapIsMendedBetweenBlocksAfterASlowStepInVain(t *testing.T) {
	v, backend := withColdBlocks(t)
	v.stopAll()
	v.disk = vfs.NewCrashableMem()
	v.boot(forever)
	v.run().follow().stopRun()
	v.chain.grow(20)
	v.apply(v.chain.height(), true)
	backend.Set(coldtest.None)
	m, before := &v.fills.mending, v.fills.holes
	require.NotEmpty(t, v.fills.openHoles())
	m.isSlow, m.restsUntil = true, time.Time{}
	m.doneAt.Store(v.archive.Fills() + 1)
	for v.fills.height < v.chain.height() {
		v.check(v.fills.advance())
	}
	require.NotEqual(t, before, v.fills.holes, "the store has the blocks again")

	v.run().awaitMended()
	v.follow().whole(Page{})
}
