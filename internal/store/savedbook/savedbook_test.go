package savedbook

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var state = ledger.New(testkit.Genesis(4, 1, "ana", "bo"))

func open(t *testing.T, disk vfs.FS) *Store {
	t.Helper()
	s, err := Open(disk, "/book")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// bookOf stands for the book of a height. The store does not look into it.
func bookOf(height unit.Height) []byte { return bytes.Repeat([]byte{byte(height)}, 100) }

func save(t *testing.T, s *Store, height unit.Height) {
	t.Helper()
	draft, err := s.Begin(t.Context(), height, state, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer draft.Close()
	_, err = draft.Write(bookOf(height))
	if err := errors.Join(err, draft.Commit()); err != nil {
		t.Fatal(err)
	}
}

// read returns the height of the checkpoint, if the store gives one.
func read(t *testing.T, s *Store) (unit.Height, error) {
	t.Helper()
	label := s.Label()
	if label == nil {
		return 0, ErrDamaged
	}
	var book []byte
	loaded, err := s.Read(state.Genesis(), label.Ledger, func(_ []io.Reader, r io.Reader) (err error) {
		book, err = io.ReadAll(r)
		return err
	})
	if err == nil && (loaded.Root() != state.Root() || !bytes.Equal(book, bookOf(label.Height))) {
		t.Fatalf("the checkpoint of height %d has the ledger %v and the book %x", label.Height, loaded.Root(), book)
	}
	return label.Height, err
}

func TestALossOfPowerAtAnyMomentLeavesTheOldCheckpointOrTheNew(t *testing.T) {
	disk := vfs.NewCrashableMem()
	save(t, open(t, disk), 1)
	var remains []*vfs.MemFS
	cutPower := errorfs.InjectorFunc(func(errorfs.Op) error {
		remains = append(remains, disk.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})
	save(t, open(t, errorfs.Wrap(disk, cutPower)), 2)
	remains = append(remains, disk.CrashClone(vfs.CrashCloneCfg{}))

	var heights []unit.Height
	for i, left := range remains {
		height, err := read(t, open(t, left))
		if err != nil {
			t.Fatalf("after a loss of power at step %d: %v", i, err)
		}
		heights = append(heights, height)
	}
	if !slices.IsSorted(heights) || heights[0] != 1 || heights[len(heights)-1] != 2 {
		t.Errorf("the losses of power left the heights %v", heights)
	}
}

func TestEveryFlippedByteAndEveryTruncationIsNoticed(t *testing.T) {
	disk := vfs.NewMem()
	save(t, open(t, disk), 7)
	file, err := disk.Open("/book/checkpoint")
	if err != nil {
		t.Fatal(err)
	}
	whole, err := io.ReadAll(file)
	if err != nil {
		t.Fatal(err)
	}
	readAs := func(contents []byte) error {
		file, err := disk.Create("/book/checkpoint", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.Write(slices.Clone(contents))
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		_, err = read(t, open(t, disk))
		return err
	}
	if err := readAs(whole); err != nil {
		t.Fatal(err)
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		if err := readAs(flipped); !errors.Is(err, ErrDamaged) {
			t.Errorf("with byte %d flipped: %v", i, err)
		}
		if err := readAs(whole[:i]); !errors.Is(err, ErrDamaged) {
			t.Errorf("with only %d bytes: %v", i, err)
		}
	}
}

func TestASlowWriterDoesNotReplaceALaterCheckpoint(t *testing.T) {
	s := open(t, vfs.NewMem())
	save(t, s, 9)
	save(t, s, 5)
	if height, err := read(t, s); height != 9 || err != nil {
		t.Errorf("the checkpoint is of height %d: %v", height, err)
	}
	s.Disregard()
	save(t, s, 5)
	if height, err := read(t, s); height != 5 || err != nil {
		t.Errorf("once the later one is of no use, the checkpoint is of height %d: %v", height, err)
	}
}

func TestAStartDeletesUnfinishedDrafts(t *testing.T) {
	disk := vfs.NewMem()
	if _, err := open(t, disk).Begin(t.Context(), 1, state, nil); err != nil {
		t.Fatal(err)
	}
	open(t, disk)
	if names, err := disk.List("/book"); !slices.Equal(names, []string{CutsName}) {
		t.Errorf("the folder has %v: %v", names, err)
	}
}

func TestACheckpointOfALaterReleaseIsNotPassedOver(t *testing.T) {
	disk := vfs.NewMem()
	file, err := disk.Create(open(t, disk).path(checkpointName), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	label := []byte{version + 1}
	hash := unit.Sum(label)
	frames := wire.AppendBytes(wire.AppendBytes(nil, label), hash[:])
	if _, err := file.Write(append(frames, "whatever follows"...)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(disk, "/book"); !errors.Is(err, ErrOtherVersion) {
		t.Errorf("it opened with %v", err)
	}
}
