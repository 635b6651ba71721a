package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

func TestAPeriodIsAsLongAsAReplayAllows(t *testing.T) {
	const peakWork, peakItems = 40_000, 3_000_000
	blocks := func(took time.Duration) float64 {
		return 1 / shareOfPeriod(peakWork, took, peakItems, mostPeriodBlocks)
	}
	require.InDelta(t, 200, blocks(replayBudget/200), 0.01)
	require.InDelta(t, 400, blocks(replayBudget/400), 0.01)
	require.InDelta(t, 450, blocks(0), 0.01, "the batches on disk are bounded however fast the machine is")
	require.InDelta(t, 150, blocks(time.Second), 0.01, "a starved host must not write ever more")
	require.Less(t, maxPeriods*mostPeriodBlocks, archive.KeptSteps, "a restart needs the step of every block since its checkpoint")
}

func TestACheckpointStopsGivingWayBeforeTheOneOnDiskIsMuchOverAPeriodOld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.outcomesSync = make(chan struct{})
		v.trade(periodBlocks + 4)
		require.False(t, v.isCheckpointOverdue())
		v.trade(periodBlocks / 3)
		require.Zero(t, v.store.Label().Height)
		require.True(t, v.isCheckpointOverdue())
	})
}
