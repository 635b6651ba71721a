package cutlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnOlderLogTakesTheCutsAfterItsCheckpointFromItsTwin(t *testing.T) {
	const last, checkpoint = twinHeights + 20, twinHeights
	w := newWitness(t)
	require.NoError(t, w.AddTwin("/twin", true))
	wants := map[unit.Height]lane.Want{}
	for height := unit.Height(1); height <= last; height++ {
		wants[height] = w.save(height)
		w.Committed(height, block.Cut{wants[height].To}, height)
	}
	files, err := w.disk.List("/twin")
	require.NoError(t, err)
	require.Len(t, files, int(twinHeights)+1)

	w.Log, err = Open(w.disk, "/older")
	require.NoError(t, err)
	w.KeepAfter(checkpoint)
	require.NoError(t, w.AddTwin("/twin", true))
	require.Equal(t, last, w.Restored())
	for height, want := range wants {
		require.Equal(t, height > checkpoint, w.serves(want), "height %d", height)
	}
}
