package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func put(db *DB, i, size int) error {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(value)
	return db.Set(fmt.Appendf(nil, "%06d", i), value, pebble.Sync)
}

func fill(t *testing.T, db *DB, writes, size int) {
	for i := range writes {
		check(t, put(db, i, size))
	}
}

// countAndClose returns how many keys a database has.
func countAndClose(t *testing.T, db *DB) (count int) {
	keys := must(db.NewIter(nil))
	for keys.First(); keys.Valid(); keys.Next() {
		count++
	}
	check(t, errors.Join(keys.Close(), db.Close()))
	return count
}

// killed returns what a kill would leave of a disk.
func killed(files vfs.FS) vfs.FS {
	left := vfs.NewMem()
	must(vfs.Clone(files, left, "db", "db"))
	return left
}

func newest(files vfs.FS, part string) string {
	names := slices.DeleteFunc(must(files.List("db")), func(name string) bool {
		return !strings.Contains(name, part) || strings.HasPrefix(name, "marker")
	})
	return "db/" + slices.Max(names)
}

func flip(t *testing.T, files vfs.FS, path string, at int64) {
	f, b := must(files.OpenReadWrite(path, "")), make([]byte, 1)
	must(f.ReadAt(b, at))
	b[0] ^= 1 << (at % 8)
	must(f.WriteAt(b, at))
	check(t, f.Close())
}

// The log is a new database's first, and its last byte is tried too.
func TestEveryFlippedBitInALogOrAManifestIsDamage(t *testing.T) {
	files := vfs.NewCrashableMem()
	db := must(Open("db", Options{FS: files}))
	fill(t, db, 10, 10)
	afterKill := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	check(t, db.Close())
	for how, good := range map[string]vfs.FS{"a kill": afterKill, "a stop and a power cut": files.CrashClone(vfs.CrashCloneCfg{})} {
		if count := countAndClose(t, must(Open("db", Options{FS: killed(good)}))); count != 10 {
			t.Fatalf("after %s, the control has %d keys", how, count)
		}
		for _, path := range []string{newest(good, ".log"), newest(good, "MANIFEST")} {
			for at := range must(good.Stat(path)).Size() {
				bad := killed(good)
				flip(t, bad, path, at)
				for range 2 { // A failed start must not hide it from the next.
					if _, err := Open("db", Options{FS: bad}); !ShowsDamage(err) {
						t.Fatalf("after %s, with byte %d of %s flipped: %v", how, at, path, err)
					}
				}
			}
			for harm, do := range map[string]func(vfs.FS) error{
				"removed": func(bad vfs.FS) error { return bad.Remove(path) },
				"emptied": func(bad vfs.FS) error { return must(bad.Create(path, "")).Close() },
			} {
				bad := killed(good)
				check(t, do(bad))
				if _, err := Open("db", Options{FS: bad}); !ShowsDamage(err) {
					t.Errorf("after %s, with %s %s: %v", how, path, harm, err)
				}
			}
		}
	}
}

func TestDamageIsFoundAndSalvagedAfterAPowerCutHasTakenTheNotes(t *testing.T) {
	for _, isOfFirstRelease := range []bool{false, true} {
		files := vfs.NewCrashableMem()
		if isOfFirstRelease {
			check(t, must(pebble.Open("db", &pebble.Options{FS: files, FormatMajorVersion: pebble.FormatVirtualSSTables})).Close())
		}
		db := must(Open("db", Options{FS: files}))
		fill(t, db, 200, 500)
		bad := files.CrashClone(vfs.CrashCloneCfg{})
		check(t, db.Close())
		log := newest(bad, ".log")
		flip(t, bad, log, must(bad.Stat(log)).Size()*41/400) // within the 21st write
		if _, err := Open("db", Options{FS: bad}); !ShowsDamage(err) {
			t.Fatalf("it opened with the error %v", err)
		}
		if count := countAndClose(t, must(Open("db", Options{FS: bad, Salvage: true}))); count != 20 {
			t.Errorf("%d keys were salvaged", count)
		}
	}
}

func TestNoPowerCutIsTakenForDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	files, synced := vfs.NewCrashableMem(), 0
	for range 150 {
		// Small tables make Pebble change logs and manifests often, and use old logs again.
		db := must(Open("db", Options{FS: files, Tune: func(o *pebble.Options) { o.MemTableSize, o.MaxManifestFileSize = 64<<10, 1 }}))
		if synced > 0 && must(db.Get(fmt.Appendf(nil, "%06d", synced-1))) == nil {
			t.Fatalf("synced write %d is lost", synced)
		}
		for range random.IntN(40) {
			check(t, put(db, synced, 10))
			synced++
			check(t, db.Set([]byte("unsynced"), make([]byte, random.IntN(40<<10)), pebble.NoSync))
		}
		files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
		check(t, db.Close())
	}
}

// changeManifestsOften makes Pebble begin another manifest at nearly every flush.
func changeManifestsOften(o *pebble.Options) { o.MaxManifestFileSize = 1 }

// Just before a sync, most is at stake. Each cut keeps another half of what was not yet durable.
func TestAPowerCutBeforeAnySyncIsNotTakenForDamage(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 3))
	var mu sync.Mutex
	var cuts []vfs.FS
	cutPower := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			for range 12 {
				cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
		}
		return nil
	})
	db := must(Open("db", Options{FS: errorfs.Wrap(files, cutPower), Tune: changeManifestsOften}))
	for i := range 6 {
		check(t, put(db, i, 10))
		check(t, db.Flush())
	}
	check(t, db.Close())
	if len(cuts) == 0 {
		t.Fatal("nothing was synced")
	}
	for i, left := range cuts {
		if err := readAll(left, 0); err != nil {
			t.Fatalf("after power cut %d of %d: %v", i, len(cuts), err)
		}
	}
}

// A note is never synced, so a power cut can bring back one about a manifest that has since been deleted.
func TestAnOldNoteOfADeletedManifestIsNotTakenForDamage(t *testing.T) {
	files := vfs.NewMem()
	db := must(Open("db", Options{FS: files, Tune: changeManifestsOften}))
	first := newest(files, "MANIFEST")
	old, _, err := readNote(files, "db/"+manifestNote)
	check(t, err)
	writes := 0
	for ; err == nil; _, err = files.Stat(first) {
		check(t, put(db, writes, 10))
		check(t, db.Flush())
		db.pebble.TestOnlyWaitForCleaning()
		writes++
	}
	check(t, db.Close())
	note := must(files.Create("db/"+manifestNote, ""))
	must(note.Write(old.encode()))
	check(t, note.Close())
	check(t, readAll(files, writes))
}

func TestACopyOfARunningDatabaseOpensThoughItsNoteIsNewerThanItsLog(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	db := must(Open(dir, Options{}))
	defer db.Close()
	fill(t, db, 5, 10)
	db.pebble.TestOnlyWaitForCleaning()
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	fill(t, db, 10, 10)
	note := must(os.ReadFile(filepath.Join(dir, logNote)))
	if bytes.Equal(note, must(os.ReadFile(filepath.Join(copied, logNote)))) {
		t.Fatal("the note has not changed")
	}
	check(t, os.WriteFile(filepath.Join(copied, logNote), note, 0o600))
	if count := countAndClose(t, must(Open(copied, Options{}))); count != 5 {
		t.Errorf("the copy has %d keys", count)
	}
}

// The database has tables, and a log that is being used again, so older records lie beyond its end.
func TestNoFlippedBitInAnyFileOfAUsedDatabaseLosesAWriteSilently(t *testing.T) {
	const writes = 30
	files := vfs.NewMem()
	db := must(Open("db", Options{FS: files, Tune: func(o *pebble.Options) { o.DisableAutomaticCompactions = true }}))
	for i := range writes {
		check(t, put(db, i, 10))
		if i%9 == 8 {
			check(t, db.Flush())
		}
	}
	db.pebble.TestOnlyWaitForCleaning()
	good := killed(files)
	check(t, db.Close())
	for _, name := range must(good.List("db")) {
		for at := int64(0); at < must(good.Stat("db/"+name)).Size(); at += 5 {
			bad := killed(good)
			flip(t, bad, "db/"+name, at)
			if err := readAll(bad, writes); err != nil && !ShowsDamage(err) {
				t.Errorf("with byte %d of %s flipped: %v", at, name, err)
			}
		}
	}
}

// readAll opens a database, and looks for so many of the keys that put writes.
func readAll(files vfs.FS, writes int) error {
	db, err := Open("db", Options{FS: files})
	if err != nil {
		return err
	}
	defer db.Close()
	for i := range writes {
		if value, err := db.Get(fmt.Appendf(nil, "%06d", i)); value == nil {
			return cmp.Or(err, fmt.Errorf("write %d is lost", i))
		}
	}
	return nil
}

// A node may be lending a copy while `halyard recover` searches it.
func TestACopyThatIsBeingSalvagedKeepsNoReaderOut(t *testing.T) {
	dir := t.TempDir()
	db := must(Open(dir, Options{}))
	fill(t, db, 20, 500)
	check(t, db.Close())
	lent := must(Open(dir, Options{ReadOnly: true, Salvage: true}))
	for _, o := range []Options{{ReadOnly: true, Salvage: true}, {ReadOnly: true}} {
		if count := countAndClose(t, must(Open(dir, o))); count != 20 {
			t.Errorf("with %+v it has %d keys", o, count)
		}
	}
	check(t, lent.Close())
}
