package volume

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func valueAt(position uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "value %d,", position), 100)
}

// refs has the references that an owner has been able to store, by position.
type refs map[uint64][]byte

func (r refs) add(s *Set, from, to uint64) error {
	for position := from; position <= to; position++ {
		reference, err := s.Append([]byte("key"), position, valueAt(position))
		if err := errors.Join(err, s.Sync()); err != nil {
			return err
		}
		r[position] = reference
	}
	return s.SealBelow(math.MaxUint64)
}

func (r refs) check(t *testing.T, s *Set) {
	t.Helper()
	for position, reference := range r {
		if value, err := s.Read(reference); !bytes.Equal(value, valueAt(position)) {
			t.Fatalf("value %d is %.20q: %v", position, value, err)
		}
	}
}

func TestNoPowerCutLosesASyncedValue(t *testing.T) {
	for steps, finished := 0, false; !finished; steps++ {
		disk, backend, stored := vfs.NewCrashableMem(), new(coldtest.Memory), refs{}
		left := steps
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		s, err := Open("volumes/blocks", Options{FS: failing, Store: backend.Store()})
		if err == nil {
			finished = errors.Join(stored.add(s, 1, 3), stored.add(s, 4, 6), s.MoveBelow(t.Context(), 4), stored.add(s, 7, 8)) == nil
		}
		for _, kept := range []int{0, 50, 100} {
			after := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(uint64(steps), 0))})
			s := must(Open("volumes/blocks", Options{FS: after, Store: backend.Store(), Newest: 8}))
			stored.check(t, s)
			if err := s.MoveBelow(t.Context(), 9); err != nil || s.Usage().Local != 0 {
				t.Fatalf("after a cut at step %d, %d bytes do not move: %v", steps, s.Usage().Local, err)
			}
			stored.check(t, must(Open("volumes/blocks", Options{FS: after, Store: backend.Store()})))
		}
	}
}

func TestAFaultyStoreGetsNoVolumeAndGivesNoWrongValue(t *testing.T) {
	for _, fault := range coldtest.Faults {
		synctest.Test(t, func(t *testing.T) {
			backend, moved, kept := new(coldtest.Memory), refs{}, refs{}
			s := must(Open("v", Options{FS: vfs.NewMem(), Store: backend.Store()}))
			if err := errors.Join(moved.add(s, 1, 3), kept.add(s, 4, 6), s.MoveBelow(t.Context(), 6)); err != nil {
				t.Fatal(err)
			}
			before := s.Usage()
			backend.Set(fault)
			if value, err := s.Read(moved[2]); value != nil || err != coldstore.ErrUnavailable {
				t.Errorf("a store that is %v gives %q, %v", fault, value, err)
			}
			if err := s.MoveBelow(t.Context(), 7); err != coldstore.ErrUnavailable || s.Usage() != before {
				t.Errorf("a move to a store that is %v gives %v, and leaves %+v of %+v", fault, err, s.Usage(), before)
			}
			kept.check(t, s)
			backend.Set(coldtest.None)
			if err := s.MoveBelow(t.Context(), 7); err != nil || s.Usage().Local != 0 {
				t.Errorf("once it is back a move gives %v, and leaves %+v", err, s.Usage())
			}
			moved.check(t, s)
			kept.check(t, s)
		})
	}
}

func TestAnyWrongByteIsFoundOrHarmless(t *testing.T) {
	dir, stored := t.TempDir(), refs{}
	if err := stored.add(must(Open(dir, Options{})), 1, 2); err != nil {
		t.Fatal(err)
	}
	path := must(filepath.Glob(filepath.Join(dir, "*")))[0]
	whole := must(os.ReadFile(path))
	for at := range whole {
		spoiled := bytes.Clone(whole)
		spoiled[at] ^= 0x10
		if err := os.WriteFile(path, spoiled, 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := Open(dir, Options{Store: new(coldtest.Memory).Store(), Newest: 2})
		if err != nil {
			t.Fatalf("with byte %d wrong, Open gives %v", at, err)
		}
		for position, reference := range stored {
			if value, err := s.Read(reference); !errors.Is(err, ErrDamaged) && !bytes.Equal(value, valueAt(position)) {
				t.Fatalf("with byte %d wrong, value %d is %.20q: %v", at, position, value, err)
			}
		}
		if at < len(whole)-trailerBytes && !errors.Is(s.MoveBelow(t.Context(), 3), ErrDamaged) {
			t.Fatalf("with byte %d wrong, the volume was moved", at)
		}
	}
}

func TestAMissingVolumeIsDamageUnlessItHasMoved(t *testing.T) {
	disk, stored := vfs.NewMem(), refs{}
	s := must(Open("v", Options{FS: disk, Store: new(coldtest.Memory).Store()}))
	if err := errors.Join(stored.add(s, 1, 1), s.MoveBelow(t.Context(), 2), stored.add(s, 2, 2)); err != nil {
		t.Fatal(err)
	}
	lost, _ := decodeRef(stored[2])
	if err := disk.Remove(s.path(lost.volume)); err != nil {
		t.Fatal(err)
	}
	s = must(Open("v", Options{FS: disk}))
	if _, err := s.Read(stored[1]); err != coldstore.ErrUnavailable {
		t.Errorf("with no store named, a value that has moved gives %v", err)
	}
	if _, err := s.Read(stored[2]); !errors.Is(err, ErrDamaged) {
		t.Errorf("a lost value gives %v", err)
	}
}

func TestADamagedCopyCannotOverwriteTheVolumeInTheStore(t *testing.T) {
	dir, copied, backend, stored := t.TempDir(), t.TempDir(), new(coldtest.Memory), refs{}
	s := must(Open(dir, Options{Store: backend.Store()}))
	if err := stored.add(s, 1, 3); err != nil {
		t.Fatal(err)
	}
	path := must(filepath.Glob(filepath.Join(dir, "*")))[0]
	torn := must(os.ReadFile(path))
	clear(torn[len(torn)/2:]) // With its trailer gone, it looks as if a crash had left it.
	if err := errors.Join(os.WriteFile(filepath.Join(copied, filepath.Base(path)), torn, 0o600), s.MoveBelow(t.Context(), 4)); err != nil {
		t.Fatal(err)
	}
	if err := must(Open(copied, Options{Store: backend.Store(), Newest: 3})).MoveBelow(t.Context(), 4); err != nil {
		t.Fatal(err)
	}
	stored.check(t, must(Open(dir, Options{Store: backend.Store()})))
}

func TestAWholeVolumeOfAnotherVersionIsRefused(t *testing.T) {
	dir, content := t.TempDir(), append([]byte(magic), version+1, 7, 7, 7)
	content = appendTrailer(content, Span{1, 1}, crc32.Checksum(content, castagnoli))
	if err := os.WriteFile(filepath.Join(dir, newID().String()+localSuffix), content, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrOtherVersion) {
		t.Errorf("Open gives %v", err)
	}
}

func TestASurveyFindsALostFileThatNobodyReads(t *testing.T) {
	backend, disk, stored := new(coldtest.Memory), vfs.NewMem(), refs{}
	s := must(Open("v", Options{FS: disk, Store: backend.Store()}))
	if err := errors.Join(stored.add(s, 1, 3), stored.add(s, 4, 6), s.MoveBelow(t.Context(), 7)); err != nil {
		t.Fatal(err)
	}
	backend.Lose(backend.Names()[0])
	s = must(Open("v", Options{FS: disk, Store: backend.Store()}))
	backend.Set(coldtest.Forgetful)
	if err := s.Survey(t.Context()); !coldstore.IsDown(err) || s.Usage().Lost != 0 {
		t.Errorf("a store that gives nothing: %v, and %+v", err, s.Usage())
	}
	backend.Set(coldtest.None)
	if err := s.Survey(t.Context()); err != nil || s.Usage().Lost != 1 {
		t.Errorf("a store that has lost one file: %v, and %+v", err, s.Usage())
	}
}
