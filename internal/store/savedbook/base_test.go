package savedbook

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func writeFile(t *testing.T, disk vfs.FS, path string, contents []byte) {
	t.Helper()
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.Write(slices.Clone(contents))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		t.Fatal(err)
	}
}

// saveWithBase saves a checkpoint whose base has the bytes of bookOf its height, and then deletes the anchor that gave them.
func saveWithBase(t *testing.T, s *Store, height unit.Height) {
	t.Helper()
	checksum := NewChecksum()
	checksum.Write(bookOf(height))
	anchor := BaseFile{Base{uint64(height), checksum.Sum32()}, fmt.Sprint("/anchor", height)}
	writeFile(t, s.Disk, anchor.Path, bookOf(height))
	draft, err := s.BeginInBackground(t.Context(), height, state, []BaseFile{anchor}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer draft.Close()
	if err := errors.Join(s.Disk.Remove(anchor.Path), draft.Commit()); err != nil {
		t.Fatal(err)
	}
}

func baseOf(s *Store) (contents []byte, err error) {
	_, err = s.Read(state.Genesis(), state.Root(), func(bases []io.Reader, book io.Reader) (err error) {
		contents, err = io.ReadAll(io.MultiReader(append(bases, book)...))
		return err
	})
	return contents, err
}

func TestALossOfPowerAtAnyMomentLeavesACheckpointWithItsOwnBase(t *testing.T) {
	disk := vfs.NewCrashableMem()
	saveWithBase(t, open(t, disk), 1)
	var remains []*vfs.MemFS
	cutPower := errorfs.InjectorFunc(func(errorfs.Op) error {
		remains = append(remains, disk.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})
	saveWithBase(t, open(t, errorfs.Wrap(disk, cutPower)), 2)
	var last *Label
	for i, left := range append(remains, disk.CrashClone(vfs.CrashCloneCfg{})) {
		s := open(t, left)
		last = s.Label()
		if base, err := baseOf(s); err != nil || !bytes.Equal(base, bookOf(last.Height)) {
			t.Fatalf("after a loss of power at step %d, height %d has the base %x: %v", i, last.Height, base, err)
		}
	}
	names, _ := disk.List("/book")
	if slices.Sort(names); last.Height != 2 || !slices.Equal(names, []string{last.Bases[0].name(), checkpointName, CutsName}) {
		t.Errorf("the checkpoint is of height %d, and the folder has %v", last.Height, names)
	}
}

// saveChain saves checkpoints of some heights, each on all before it.
func saveChain(t *testing.T, s *Store, heights ...unit.Height) {
	t.Helper()
	bases := s.FilesOf(s.Label().Bases)
	for _, height := range heights {
		draft, err := s.Begin(t.Context(), height, state, bases)
		require.NoError(t, err)
		_, _ = draft.Write(bookOf(height))
		require.NoError(t, draft.Commit())
		bases = draft.NextBases(uint64(height), 0)
		draft.Close()
	}
}

func TestALossOfPowerAtAnyMomentLeavesAWholeChain(t *testing.T) {
	disk := vfs.NewCrashableMem()
	saveWithBase(t, open(t, disk), 1)
	var remains []*vfs.MemFS
	cutPower := errorfs.InjectorFunc(func(errorfs.Op) error {
		remains = append(remains, disk.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})
	saveChain(t, open(t, errorfs.Wrap(disk, cutPower)), 2, 3, 4)
	for i, left := range append(remains, disk.CrashClone(vfs.CrashCloneCfg{})) {
		s := open(t, left)
		var want []byte
		for height := range s.Label().Height {
			want = append(want, bookOf(height+1)...)
		}
		got, err := baseOf(s)
		require.NoError(t, err, "at step %d", i)
		require.Equal(t, want, got, "at step %d", i)
	}
}

func TestDamageToAnEarlierCheckpointIsNoticed(t *testing.T) {
	s := open(t, vfs.NewMem())
	saveWithBase(t, s, 1)
	saveChain(t, s, 2, 3)
	path := s.FilesOf(s.Label().Bases)[1].Path
	file, err := s.Disk.Open(path)
	require.NoError(t, err)
	sound, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	for _, at := range []int{0, 1, len(sound) / 2, len(sound) - 5} {
		wrong := slices.Clone(sound)
		wrong[at]++
		writeFile(t, s.Disk, path, wrong)
		_, err := baseOf(s)
		require.ErrorIs(t, err, ErrDamaged, "at byte %d", at)
	}
}

func TestDamageToTheBaseIsNoticed(t *testing.T) {
	s := open(t, vfs.NewMem())
	saveWithBase(t, s, 7)
	path := s.FilesOf(s.Label().Bases)[0].Path
	for _, wrong := range [][]byte{bookOf(6), bookOf(7)[1:], append(bookOf(7), 7)} {
		writeFile(t, s.Disk, path, wrong)
		if _, err := baseOf(s); !errors.Is(err, ErrDamaged) {
			t.Errorf("with the base %x: %v", wrong, err)
		}
	}
	if err := s.Disk.Remove(path); err != nil {
		t.Fatal(err)
	}
	if _, err := baseOf(s); !errors.Is(err, ErrDamaged) {
		t.Errorf("with no base: %v", err)
	}
}

func TestADraftHasNoBaseIfItsFileHasGone(t *testing.T) {
	draft, err := open(t, vfs.NewMem()).BeginInBackground(t.Context(), 1, state, []BaseFile{{Base{1, 1}, "/gone"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer draft.Close()
	if draft.BaseArrivals() != nil {
		t.Errorf("it has the base %v", draft.BaseArrivals())
	}
}
