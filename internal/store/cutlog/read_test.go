package cutlog

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// A watchedDisk counts reads, and fails each that has the bad byte.
type watchedDisk struct {
	vfs.FS
	reads int
	bad   int64
}

type watchedFile struct {
	vfs.File
	disk *watchedDisk
}

func (d *watchedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return watchedFile{file, d}, err
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.reads++; offset <= f.disk.bad && f.disk.bad < offset+int64(len(p)) {
		return 0, errors.New("a bad sector")
	}
	return f.File.ReadAt(p, offset)
}

func TestACutsBatchesShareAReadAndABadSectorCostsOnlyItsOwn(t *testing.T) {
	w := newWitness(t)
	w.segmentSize = segmentBytes
	var batches []*lane.Batch
	for range 20 {
		batches = append(batches, w.origin.Next(1, lanetest.Orders(1, 3)))
		require.NoError(t, w.Hold(batches[len(batches)-1:], nil))
	}
	slices.Reverse(batches)
	require.NoError(t, w.Save(1, block.Cut{w.origin.Tip}, batches))
	w.losePower()
	disk := &watchedDisk{FS: w.disk, bad: -1}
	w.Log.disk = disk
	require.Equal(t, hashesOf(batches...), hashesOf(w.Load(1)...))
	require.Equal(t, 1, disk.reads)

	disk.bad = int64(w.newestPlace(batches[5].Hash).offset)
	require.Equal(t, hashesOf(slices.Delete(batches, 5, 6)...), hashesOf(w.Load(1)...))
}
