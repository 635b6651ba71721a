package cutlog

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (w *witness) contents(path string) []byte {
	file, err := w.disk.Open(path)
	require.NoError(w.t, err)
	defer file.Close()
	all, err := io.ReadAll(file)
	require.NoError(w.t, err)
	return all
}

func (w *witness) timesOnDisk(b *lane.Batch) (times int) {
	for _, s := range w.segments {
		times += bytes.Count(w.contents(w.path(s)), pack(nil, b))
	}
	return times
}

func (w *witness) releaseThrough(tip block.Tip) {
	w.Release(func(_ unit.Validator, held block.Tip) bool { return !tip.Before(held) })
}

func hashesOf(batches ...*lane.Batch) (hashes []unit.Hash) {
	for _, b := range batches {
		hashes = append(hashes, b.Hash)
	}
	return hashes
}

func TestABatchIsWrittenOnceHoweverManyCutsReadIt(t *testing.T) {
	w := newWitness(t)
	w.segmentSize = segmentBytes
	batches := []*lane.Batch{w.origin.Next(1, lanetest.Orders(1, 3))}
	cut := block.Cut{w.origin.Tip}
	require.NoError(t, w.Hold(batches, nil))
	require.NoError(t, w.Save(1, cut, batches))
	w.Committed(1, block.Cut{{}}, 0) // The block was empty.
	require.NoError(t, w.Save(2, cut, batches))
	w.losePower()
	require.Equal(t, 1, w.timesOnDisk(batches[0]))
	require.Equal(t, hashesOf(batches...), hashesOf(w.Load(2)...))
}

func TestABatchThatIsNeverReleasedKeepsNoMoreThanAFewSegments(t *testing.T) {
	w := newWitness(t)
	var stuck []*lane.Batch
	for range 20 * staleSegments {
		stuck = append(stuck, w.origin.Next(1))
		require.NoError(t, w.Hold(stuck[len(stuck)-1:], []byte("floors")))
	}
	require.LessOrEqual(t, len(w.segments), staleSegments+2)
	w.losePower()
	held, note := w.Held()
	require.ElementsMatch(t, hashesOf(stuck...), hashesOf(held...))
	require.Equal(t, "floors", string(note))
}

// A model says what must be on disk, while segments are written over and the power is cut in the middle of writes.
func TestNoLossOfPowerTakesWhatWasSaved(t *testing.T) {
	for seed := range uint64(20) {
		// The disk draws in the order of a map, so it has dice of its own, and a seed decides the steps.
		random, tearing := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
		w := newWitness(t)
		var torn *vfs.MemFS // the disk as a power cut would have left it before the last sync
		start := func() {
			disk := w.disk
			tear := errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
					torn = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: tearing})
				}
				return nil
			})
			var err error
			w.Log, err = Open(errorfs.Wrap(disk, tear), "/cuts")
			require.NoError(t, err)
			w.segmentSize = 4 * pageBytes
		}
		start()
		var unread []*lane.Batch
		var note []byte
		var read block.Tip
		cuts := [][]*lane.Batch{nil} // by height
		for range 300 {
			height := unit.Height(len(cuts))
			switch random.IntN(5) {
			case 0:
				require.NoError(t, w.Save(height, block.Cut{w.origin.Tip}, unread))
				read, cuts, unread = w.origin.Tip, append(cuts, unread), nil
				w.Committed(height, block.Cut{read}, height-min(height, 3))
				w.releaseThrough(read)
			case 1:
				require.NoError(t, w.Hold(unread, note))
				w.disk = torn
				start()
				w.releaseThrough(read)
				held, got := w.Held()
				require.ElementsMatch(t, hashesOf(unread...), hashesOf(held...), "seed %d", seed)
				require.Equal(t, string(note), string(got), "seed %d", seed)
				for h := height - min(height-1, 3); h < height; h++ {
					require.Equal(t, hashesOf(cuts[h]...), hashesOf(w.Load(h)...), "seed %d, height %d", seed, h)
				}
			default:
				b := w.origin.Next(1, lanetest.Orders(1, 1+random.IntN(100)))
				unread, note = append(unread, b), b.Hash[:]
				require.NoError(t, w.Hold([]*lane.Batch{b}, note))
			}
		}
		require.Less(t, len(w.segments), w.lastNumber/2, "segments were not used again")
	}
}

func TestADamagedHeadCostsNoLaterRecord(t *testing.T) {
	w := newWitness(t)
	w.segmentSize = segmentBytes
	first, second := w.save(1), w.save(2)
	w.damage(w.current, preambleBytes, []byte{99})
	w.losePower()
	require.False(t, w.serves(first))
	require.True(t, w.serves(second))
}

func TestAStartSyncsOneSegment(t *testing.T) {
	w := newWitness(t)
	for height := range unit.Height(50) {
		w.Committed(height+1, block.Cut{w.save(height + 1).To}, 0)
	}
	var syncs atomic.Int32
	count := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			syncs.Add(1)
		}
		return nil
	})
	_, err := Open(errorfs.Wrap(w.disk, count), "/cuts")
	require.NoError(t, err)
	require.LessOrEqual(t, syncs.Load(), int32(3), "one segment, and two folders")
}

func TestWhatIsLentToABackupNeverChanges(t *testing.T) {
	w := newWitness(t)
	thaw := w.Freeze()
	w.Committed(1, block.Cut{w.save(1).To}, 1)
	var lent vfs.File
	var want []byte
	require.NoError(t, w.Lend(func(path string, length int64) (err error) {
		want = w.contents(path)[:length]
		lent, err = w.disk.Open(path)
		return err
	}))
	require.NotEmpty(t, want, "a frozen log freed a cut")
	thaw()
	for height := unit.Height(2); height < 10; height++ {
		w.Committed(height, block.Cut{w.save(height).To}, height)
	}
	got, err := io.ReadAll(lent)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

// The release of protocol 3 wrote these files. The log has the cuts of heights 1 and 2, and its twin those of 1 to 4.
func TestALogOfTheLastReleaseTakesWhatItLacksFromItsTwin(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/protocol-3")))
	l, err := Open(vfs.Default, dir+"/cuts")
	require.NoError(t, err)
	require.EqualValues(t, 2, l.Restored())
	l.KeepAfter(1)
	require.NoError(t, l.Absorb(dir+"/twin"))
	require.EqualValues(t, 4, l.Restored())
	require.NoDirExists(t, dir+"/twin")

	l, err = Open(vfs.Default, dir+"/cuts")
	require.NoError(t, err)
	all := slices.Concat(l.Load(1), l.Load(2), l.Load(3), l.Load(4))
	require.Len(t, all, 8)
	require.Len(t, slices.Collect(l.Find(lane.Want{From: all[0].Parent(), To: all[7].Tip()})), 8)
}
