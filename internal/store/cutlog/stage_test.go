package cutlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestStagedCutsSurviveALossOfPowerOnlyOnceTheyAreSynced(t *testing.T) {
	for _, isSynced := range []bool{false, true} {
		w := newWitness(t)
		w.segmentSize = 1 << 20
		for height := unit.Height(1); height <= 3; height++ {
			batches := []*lane.Batch{w.origin.Next(1)}
			require.NoError(t, w.Stage(height, block.Cut{w.origin.Tip}, batches))
		}
		if isSynced {
			require.NoError(t, w.Sync())
		}
		w.losePower()
		for height := unit.Height(1); height <= 3; height++ {
			require.Equal(t, isSynced, len(w.Load(height)) == 1, "height %d", height)
		}
	}
}
