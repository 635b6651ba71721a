package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

func isNeverEnough() bool { return false }

// The archive's disk was too full for its last blocks.
func TestAnIndexThatIsAheadDoesNotKeepAFullDiskFromBeingPruned(t *testing.T) {
	behind, ahead := newChain(t, 15, minute), newChain(t, 15, minute)
	behind.grow(70)
	ahead.grow(75)
	v := restoredAhead(behind, ahead)
	v.keepBlocks = 10
	v.boot(forever)
	require.True(t, v.refusesQueries())
	v.check(v.archive.Prune(t.Context(), isNeverEnough))
	require.Nil(t, must(v.archive.Encoded(1)))
}

func TestPruningForRoomDeletesOldVolumes(t *testing.T) {
	c, backend := newChain(t, 3, minute), new(coldtest.Memory)
	backend.Set(coldtest.Down)
	options := withStore(backend)
	c.grow(100)
	v := c.validator(options).run().follow()
	v.stopRun()
	v.check(v.bundleBefore(t.Context(), 0, c.state.Time()))
	c.notBefore = c.state.Time() + day
	c.grow(5)
	require.NotZero(t, v.run().follow().Usage().Local)
	options.Keep = time.Hour
	v.boot(options)
	v.check(v.Prune(t.Context(), isNeverEnough))
	require.Zero(t, v.Usage().Local)
}
