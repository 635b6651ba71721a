package cutlog

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fillSegments saves cuts from height 1 on, in segments of 32 records.
func fillSegments(w *witness, segments int) (saved []lane.Want) {
	w.segmentSize = 32 * pageBytes
	for height := range unit.Height(32 * segments) {
		saved = append(saved, w.save(height+1))
	}
	return saved
}

func TestAStartReadsAFullSegmentInTwoOperations(t *testing.T) {
	w := newWitness(t)
	saved := fillSegments(w, 5)
	w.losePower()
	var reads atomic.Int32
	count := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	})
	var err error
	w.Log, err = Open(errorfs.Wrap(w.disk, count), "/cuts")
	require.NoError(t, err)
	require.EqualValues(t, 2*5, reads.Load())
	for i, want := range saved {
		require.True(t, w.serves(want), "height %d", i+1)
	}
}

func TestADamagedSummaryCostsNothing(t *testing.T) {
	for _, fromEnd := range []int{1, summaryEndBytes - 2, summaryEndBytes, summaryEndBytes + 1, 1000} {
		w := newWitness(t)
		saved := fillSegments(w, 1)
		at := w.current.size - fromEnd
		w.damage(w.current, at, []byte{^w.contents(w.path(w.current))[at]})
		w.losePower()
		for i, want := range saved {
			require.True(t, w.serves(want), "height %d, with damage %d bytes from the end", i+1, fromEnd)
		}
	}
}

func TestASummaryFromAFilesLastUseIsNotBelieved(t *testing.T) {
	w := newWitness(t)
	saved := fillSegments(w, 2)
	w.KeepAfter(64)
	w.Committed(64, block.Cut{saved[63].To}, 64)
	newest := w.save(65)
	require.Greater(t, w.current.size, w.segmentSize, "no file was used again")
	w.losePower()
	require.True(t, w.serves(newest))
	require.Empty(t, w.cutsAt(2))
}
