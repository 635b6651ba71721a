package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAPeriodIsAsLongAsAReplayAllows(t *testing.T) {
	const peakWork, peakItems, peakGap = 40_000, 3_000_000, time.Second / 4
	p := period{items: peakItems, mostBlocks: mostPeriodBlocks}
	blocks := func(took time.Duration) float64 { return 1 / p.shareOf(peakWork, peakGap, took) }
	require.InDelta(t, 200, blocks(replayBudget/200), 0.01)
	require.InDelta(t, 400, blocks(replayBudget/400), 0.01)
	require.InDelta(t, 450, blocks(0), 0.01, "the batches on disk are bounded however fast the machine is")
	require.InDelta(t, 60, blocks(time.Second), 0.01, "a starved host must not write ever more")
	require.Less(t, maxPeriods*mostPeriodBlocks, archive.KeptSteps, "a restart needs the step of every block since its checkpoint")

	require.InDelta(t, 30, 1/p.shareOf(peakWork, 2*peakGap, time.Second), 0.01, "slow blocks are fewer, and take as long to replay")
	p.lastWrite = 50 * peakGap
	require.InDelta(t, 100, blocks(time.Second), 0.01, "checkpoints take at most half of the time")
	require.InDelta(t, 90, 1/p.shareOf(5*peakWork, peakGap, time.Second), 0.01, "unless the batches on disk need one sooner")
	p.lastWrite = time.Hour
	require.InDelta(t, 160, blocks(time.Second), 0.01, "one that took very long does not put off the next as long")
}

func TestAPeriodIsTwiceAsLongAsTheLastCheckpointTookToWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.outcomesSync = make(chan struct{})
		v.trade(periodBlocks + 2)
		time.Sleep(periodBlocks / 4 * time.Second)
		close(v.outcomesSync)
		synctest.Wait()
		v.stop()
		require.InDelta(t, 2, v.count(0, time.Second), 0.01)
	})
}

// count has the book count a block that took so long, and returns how many quick blocks that came to.
func (v *validator) count(from float64, took time.Duration) float64 {
	v.Replica.mu.Lock()
	defer v.Replica.mu.Unlock()
	header := block.Header{Height: v.height(), Time: v.states[v.height()].Time() + unit.Second}
	v.saving.progress.Store(from)
	v.noteProgress(trial{Result: &match.Result{Result: &ledger.Result{Header: header, State: v.states[v.height()]}}}, took)
	return (v.saving.progress.Load() - from) * periodBlocks
}

func TestNeitherSlowMatchesNorALongReplayMakeTheBookWaitForItsDiskSooner(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.stop()
		require.InDelta(t, periodBlocks/leastSpan.Seconds(), v.count(0, time.Second), 0.01)
		require.InDelta(t, 1, v.count(1, time.Second), 0.01)
		v.saving.putOff = maxPeriods
		require.InDelta(t, periodBlocks/2, v.count(0.5, 0), 0.01)
	})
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
