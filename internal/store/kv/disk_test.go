package kv

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The disk refuses one call, which is each in turn from the creation of a database to its close.
func TestAFullDiskAtAnyMomentIsAnErrorAndLosesNothing(t *testing.T) {
	for refused := int64(1); ; refused++ {
		var calls atomic.Int64
		files := vfs.NewCrashableMem()
		full := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			needsRoom := op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove && op.Kind != errorfs.OpFileClose
			if needsRoom && calls.Add(1) == refused {
				return syscall.ENOSPC
			}
			return nil
		}))
		synced := 0
		db, err := Open("db", Options{FS: full, Tune: func(o *pebble.Options) { o.MemTableSize = 64 << 10 }})
		if err == nil {
			for synced < 20 && put(db, synced, 8<<10) == nil {
				synced++
				_ = db.Delete([]byte("unsynced"), pebble.NoSync) // The next write fails too.
			}
			must(db.Get([]byte("000000"))) // Reads do not hang.
			err = db.Close()
		}
		if calls.Load() < refused {
			check(t, err)
			t.Logf("%d calls were refused in turn", refused-1)
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || ShowsDamage(err) {
			t.Fatalf("with call %d refused: %v", refused, err)
		}
		db, err = Open("db", Options{FS: files.CrashClone(vfs.CrashCloneCfg{})})
		check(t, err)
		if count := countAndClose(t, db); count < synced {
			t.Fatalf("with call %d refused, %d of %d synced writes are left", refused, count, synced)
		}
	}
}

func roomTaken(dir string) (taken int64) {
	for _, file := range must(os.ReadDir(dir)) {
		if info, err := file.Info(); err == nil { // Pebble may have just removed it
			taken += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
	}
	return taken
}

func TestASmallStoreTakesLittleRoom(t *testing.T) {
	dir := t.TempDir()
	db := must(Open(dir, Options{}))
	defer db.Close()
	for i := range 8 { // each flush begins another log, the later ones in recycled files
		check(t, errors.Join(put(db, i, 5), db.Flush()))
	}
	if taken := roomTaken(dir); taken == 0 || taken > memTableBytes/2 {
		t.Errorf("its files take %d bytes", taken)
	}
}

func TestReclaimFreesWhatWasDeleted(t *testing.T) {
	db := must(Open("db", Options{FS: vfs.NewMem()}))
	fill(t, db, 100, 100<<10)
	check(t, db.Flush())
	for i := range 90 {
		check(t, db.Delete(fmt.Appendf(nil, "%06d", i), pebble.NoSync))
	}
	check(t, db.Reclaim(t.Context(), func() bool { return false }))
	if taken := must(db.EstimateDiskUsage([]byte("0"), []byte("1"))); taken > 11*100<<10 {
		t.Errorf("its tables take %d bytes", taken)
	}
	if count := countAndClose(t, db); count != 10 {
		t.Errorf("%d keys are left", count)
	}
}

func TestAManifestIsDurableBeforeAMarkerNamesIt(t *testing.T) {
	disk, markers := vfs.NewCrashableMem(), 0
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, manifest, ok := strings.Cut(op.Path, ".MANIFEST"); ok && op.Kind == errorfs.OpCreate {
			markers++
			if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("data/MANIFEST" + manifest); err != nil {
				t.Errorf("a power cut could keep %s, but: %v", op.Path, err)
			}
		}
		return nil
	}))
	if err := must(Open("data", Options{FS: watched})).Close(); err != nil || markers == 0 {
		t.Fatalf("saw %d markers; closing: %v", markers, err)
	}
}

// BenchmarkSyncedWrite shows what this package adds to Pebble's own time.
func BenchmarkSyncedWrite(b *testing.B) {
	for _, size := range []int{100, 1 << 20} {
		plain := must(pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: memTableBytes}))
		ours := must(Open(b.TempDir(), Options{}))
		for name, set := range map[string]func(key, value []byte, o *pebble.WriteOptions) error{"pebble": plain.Set, "kv": ours.Set} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				value := make([]byte, size)
				for b.Loop() {
					check(b, set([]byte("key"), value, pebble.Sync))
				}
			})
		}
		check(b, errors.Join(plain.Close(), ours.Close()))
	}
}
