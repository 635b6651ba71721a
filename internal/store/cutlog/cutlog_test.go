package cutlog

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A witness saves cuts of one lane, on a disk that can lose power.
type witness struct {
	*Log
	t      *testing.T
	disk   *vfs.MemFS
	origin lanetest.Origin
}

func newWitness(t *testing.T) *witness {
	w := &witness{t: t, disk: vfs.NewCrashableMem(), origin: lanetest.Origin{Key: lanetest.Key("validator", 0)}}
	w.losePower()
	return w
}

func (w *witness) losePower() {
	w.disk = w.disk.CrashClone(vfs.CrashCloneCfg{})
	var err error
	w.Log, err = Open(w.disk, "/cuts")
	if err != nil {
		w.t.Fatal(err)
	}
	w.segmentSize = 1 // so that each record has a segment
}

func (w *witness) limitTo(bytes int) { w.openLimit, w.lentLimit = bytes, bytes }

// damage writes over a segment's bytes.
func (w *witness) damage(s *segment, offset int, with []byte) {
	f, err := w.disk.OpenReadWrite(w.path(s), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt(with, int64(offset))
		err = errors.Join(err, f.Sync(), f.Close())
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

// save saves a cut that reads the lane's next two batches, and returns a request for them.
func (w *witness) save(height unit.Height) lane.Want {
	from := w.origin.Tip
	batches := []*lane.Batch{w.origin.Next(1, lanetest.Orders(1, 3)), w.origin.Next(2)}
	if err := w.Save(height, block.Cut{w.origin.Tip}, batches); err != nil {
		w.t.Fatal(err)
	}
	return lane.Want{From: from, To: w.origin.Tip}
}

func (w *witness) serves(want lane.Want) bool { return len(slices.Collect(w.Find(want))) == 2 }

func TestACutSurvivesLossesOfPowerUntilAQuorumHasFollowedIt(t *testing.T) {
	w := newWitness(t)
	first := w.save(1)
	w.Committed(1, block.Cut{first.To}, 0)
	for range 2 {
		w.losePower()
		w.save(2)
		if !w.serves(first) {
			t.Fatal("the cut was lost")
		}
	}
	w.Committed(2, block.Cut{first.To}, 1)
	if w.serves(first) || w.Restored() != 0 {
		t.Error("the cut is still held in memory")
	}
}

func TestFilesAreUsedAgain(t *testing.T) {
	w := newWitness(t)
	var winner lane.Want
	for height := unit.Height(1); height <= 50; height++ {
		w.save(height)
		winner = w.save(height)
		w.Committed(height, block.Cut{winner.To}, height-1)
	}
	if names, _ := w.disk.List("/cuts"); len(names) > 3 {
		t.Errorf("100 cuts left %d files", len(names))
	}
	w.losePower()
	if !w.serves(winner) {
		t.Error("a cut that was written over an older one was lost")
	}
}

func TestALyingProposerCannotPushOutACommittedCut(t *testing.T) {
	w := newWitness(t)
	w.limitTo(3 * minCutBytes)
	committed := w.save(1)
	w.Committed(1, block.Cut{committed.To}, 0)
	for range 3 {
		w.save(2)
	}
	junk := w.origin.Next(1)
	if err := w.Save(2, block.Cut{junk.Tip()}, []*lane.Batch{junk}); !errors.Is(err, ErrFull) {
		t.Errorf("a fourth cut for an open height: %v", err)
	}
	w.Committed(2, block.Cut{committed.To}, 0) // The block was empty.
	w.save(3)
	w.losePower()
	if !w.serves(committed) {
		t.Error("the committed cut was lost")
	}
}

func TestADamagedFileIsPassedOver(t *testing.T) {
	w := newWitness(t)
	w.save(1)
	w.damage(w.current, 0, []byte{99})
	w.losePower()
	if height := w.Restored(); height != 0 {
		t.Errorf("restored height %d", height)
	}
}

// A witness matches a cut on top of a block that has not committed. If that block loses, the same cut can be asked
// for again at the same height, and it then reads the loser's batches too.
func TestACutIsSavedAgainWhenItsParentHasLost(t *testing.T) {
	w := newWitness(t)
	start := w.origin.Tip
	secret := w.origin.Next(1, lanetest.Orders(1, 3))
	later := w.origin.Next(2)
	cut := block.Cut{later.Tip()}
	mustSave := func(height unit.Height, cut block.Cut, batches ...*lane.Batch) {
		if err := w.Save(height, cut, batches); err != nil {
			t.Fatal(err)
		}
	}
	mustSave(1, block.Cut{secret.Tip()}, secret)
	mustSave(2, cut, later)
	w.Committed(1, block.Cut{start}, 0) // The block was empty.
	mustSave(2, cut, secret, later)
	w.Committed(2, cut, 0)

	w.losePower()
	w.Committed(1, block.Cut{start}, 0) // Both blocks are replayed.
	w.Committed(2, cut, 0)
	if !w.serves(lane.Want{From: start, To: later.Tip()}) {
		t.Error("the witness signed a cut of which it had saved only a part")
	}
}

func TestTheCutsSinceTheCheckpointAreKeptWhateverTheirSize(t *testing.T) {
	w := newWitness(t)
	w.limitTo(3 * minCutBytes)
	w.KeepAfter(2)
	wants := map[unit.Height]lane.Want{}
	for height := unit.Height(1); height <= 10; height++ {
		wants[height] = w.save(height)
		w.Committed(height, block.Cut{wants[height].To}, height)
	}
	if w.serves(wants[2]) {
		t.Error("a cut is kept that the checkpoint and a quorum are both past")
	}
	w.losePower()
	for height := unit.Height(3); height <= 10; height++ {
		if !w.serves(wants[height]) || len(w.Load(height)) != 2 {
			t.Errorf("the cut of height %d was lost", height)
		}
	}
}

func TestAwaitedCutsAreNeverPushedOut(t *testing.T) {
	w := newWitness(t)
	w.limitTo(minCutBytes)
	w.KeepAwaited(2)
	var wants []lane.Want
	for height := unit.Height(1); height <= 5; height++ {
		wants = append(wants, w.save(height))
		w.Committed(height, block.Cut{wants[height-1].To}, 0)
	}
	if !w.serves(wants[1]) || w.AwaitedBytes() != 4*minCutBytes {
		t.Errorf("it serves the first that is awaited: %v, and counts %d bytes", w.serves(wants[1]), w.AwaitedBytes())
	}
}

func TestTheFilesOfOnePeriodServeTheNext(t *testing.T) {
	const period = 20
	w := newWitness(t)
	w.KeepAfter(0)
	for height := unit.Height(1); height <= 10*period; height++ {
		w.Committed(height, block.Cut{w.save(height).To}, height)
		if height%period == 0 {
			w.KeepAfter(height)
		}
	}
	if names, _ := w.disk.List("/cuts"); len(names) > period+1 {
		t.Errorf("periods of %d cuts left %d files", period, len(names))
	}
}

// A crash can leave a file with its new head and its old batches. A witness that is asked again must not rely on it.
func TestATornCutIsSavedAgain(t *testing.T) {
	w := newWitness(t)
	start := w.origin.Tip
	batches := []*lane.Batch{w.origin.Next(1, lanetest.Orders(1, 3)), w.origin.Next(2)}
	cut := block.Cut{w.origin.Tip}
	if err := w.Save(1, cut, batches); err != nil {
		t.Fatal(err)
	}
	last := w.newestPlace(batches[1].Hash)
	w.damage(last.in, int(last.offset+last.length)-8, make([]byte, 8))
	w.losePower()
	if loaded := w.Load(1); len(loaded) != 1 || loaded[0].Hash != batches[0].Hash {
		t.Errorf("of one whole batch and one torn, %d were loaded", len(loaded))
	}
	if err := w.Save(1, cut, batches); err != nil {
		t.Fatal(err)
	}
	w.losePower()
	if !w.serves(lane.Want{From: start, To: cut[0]}) {
		t.Error("the witness signed a cut of which it had only a torn copy")
	}
}
