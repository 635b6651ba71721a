package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

var noLog = slog.New(slog.DiscardHandler)

func succeed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// firstReleasesFolder returns an engine's folder whose LevelDB has keys both in tables and in its journal.
func firstReleasesFolder(t *testing.T) (dir string, contents map[string]string) {
	dir, contents = t.TempDir(), map[string]string{}
	for part := range 2 {
		db, err := leveldb.OpenFile(filepath.Join(dir, levelDBDir), &opt.Options{Compression: opt.NoCompression})
		succeed(t, err)
		for height := range shareKeys + 10 {
			key := fmt.Sprintf("b/P:%d:%d", height, part)
			contents[key] = strings.Repeat(key, 1+height%5)
			succeed(t, db.Put([]byte(key), []byte(contents[key]), nil))
		}
		succeed(t, db.Close())
	}
	return dir, contents
}

func contentsOf(t *testing.T, db *kv.DB) map[string]string {
	contents := map[string]string{}
	keys, err := db.NewIter(nil)
	succeed(t, err)
	for keys.First(); keys.Valid(); keys.Next() {
		contents[string(keys.Key())] = string(keys.Value())
	}
	succeed(t, keys.Close())
	return contents
}

func neverEnough() bool { return false }

// openUnmoved opens a database that moves a share only when the test says so.
func openUnmoved(t *testing.T, dir string, disk vfs.FS) *database {
	store, err := kv.Open("db", kv.Options{FS: disk})
	succeed(t, err)
	db := newDatabase(store, dir, func(err error) { t.Error(err) })
	succeed(t, db.openOld())
	return db
}

// reads requires each key to have the wanted value, or none if none is wanted.
func reads(t *testing.T, db *database, keys []string, want map[string]string) {
	t.Helper()
	for _, key := range keys {
		if got, err := db.Get([]byte(key)); err != nil || string(got) != want[key] {
			t.Fatalf("%s reads as %q, want %q: %v", key, got, want[key], err)
		}
	}
}

// rewrite gives one key a new value, and deletes another.
func rewrite(t *testing.T, db *database, changed, deleted string, want map[string]string) {
	succeed(t, errors.Join(db.Set([]byte(changed), []byte("new")), db.Delete([]byte(deleted))))
	want[changed] = "new"
	delete(want, deleted)
}

// The worst power cut keeps every deletion from the old database, and nothing unsynced in the new.
func TestTheMigrationSurvivesAPowerCutAfterAnyShare(t *testing.T) {
	dir, want := firstReleasesFolder(t)
	keys, disk := slices.Sorted(maps.Keys(want)), vfs.NewCrashableMem()
	db := openUnmoved(t, dir, disk)
	defer db.Close()
	reads(t, db, keys, want)
	shares := 0
	for ; db.old != nil; shares++ {
		for i := 2 * shares; i+1 < len(keys); i += 100 { // on both sides of where the move has come to
			rewrite(t, db, keys[i], keys[i+1], want)
		}
		succeed(t, db.moveShare())
		left := t.TempDir()
		for os.CopyFS(left, os.DirFS(dir)) != nil { // LevelDB has just removed a table that it had done with.
			left = t.TempDir()
		}
		restarted := openUnmoved(t, left, disk.CrashClone(vfs.CrashCloneCfg{}))
		reads(t, restarted, keys, want)
		succeed(t, restarted.moveUntil(t.Context(), neverEnough))
		files, _ := os.ReadDir(left)
		if got := contentsOf(t, restarted.kv); !maps.Equal(got, want) || len(files) > 0 {
			t.Errorf("it has %d keys of %d, and has left %v", len(got), len(want), files)
		}
		succeed(t, restarted.Close())
	}
	if shares < 4 {
		t.Errorf("there were only %d shares", shares)
	}
}

func TestTheDatabaseIsReadAndWrittenWhileItMoves(t *testing.T) {
	dir, want := firstReleasesFolder(t)
	keys := slices.Collect(maps.Keys(want))
	db, err := openDatabase(dir, noLog, func(err error) { t.Error(err) })
	succeed(t, err)
	defer db.Close()
	for i := 0; err == nil; i = (i + 3) % (len(keys) - 3) {
		rewrite(t, db, keys[i], keys[i+1], want)
		reads(t, db, keys[i:i+3], want)
		_, err = os.Stat(filepath.Join(dir, levelDBDir))
	}
	reads(t, db, keys, want)
}

func TestAnIteratorSeesKeysThatHaveNotMoved(t *testing.T) {
	dir, want := firstReleasesFolder(t)
	db := openUnmoved(t, dir, vfs.NewMem())
	defer db.Close()
	rewrite(t, db, "b/P:10:0", "b/P:11:1", want)
	maps.DeleteFunc(want, func(key, _ string) bool { return !strings.HasPrefix(key, "b/P:1") })
	keys, err := db.Iterator([]byte("b/P:1"), []byte("b/P:2"))
	succeed(t, err)
	defer keys.Close()
	got := map[string]string{}
	for ; keys.Valid(); keys.Next() {
		got[string(keys.Key())] = string(keys.Value())
	}
	if !maps.Equal(got, want) {
		t.Errorf("it saw %d keys of %d, or a wrong value", len(got), len(want))
	}
}

func TestTheMigrationNamesDamage(t *testing.T) {
	good, want := firstReleasesFolder(t)
	testkit.DamageEachFile(t, good, ErrDamaged, func(dir, what string) error {
		db, err := openDatabase(dir, noLog, func(error) {})
		if err != nil {
			return err
		}
		defer db.Close()
		if err := db.moveUntil(t.Context(), neverEnough); err != nil {
			return err
		}
		// LevelDB passes over damage to its journal, and stores.Agree finds what that has cost.
		if got := contentsOf(t, db.kv); !maps.Equal(got, want) && !strings.Contains(what, ".log ") {
			t.Errorf("with %s, it silently has %d keys of %d", what, len(got), len(want))
		}
		return nil
	})
}

// BenchmarkMigration moves 512 MiB of block parts, while a stand-in for consensus makes a synced write every 10 ms.
func BenchmarkMigration(b *testing.B) {
	for b.Loop() {
		dir := b.TempDir()
		old, err := leveldb.OpenFile(filepath.Join(dir, levelDBDir), &opt.Options{Compression: opt.NoCompression, WriteBuffer: 16 << 20})
		succeed(b, err)
		part := bytes.Repeat([]byte{1}, 64<<10)
		for height := range 8192 {
			succeed(b, old.Put(fmt.Appendf(nil, "b/P:%d:0", height), part, nil))
		}
		succeed(b, old.Close())
		began := time.Now()
		db, err := openDatabase(dir, noLog, func(err error) { b.Error(err) })
		succeed(b, err)
		b.ReportMetric(time.Since(began).Seconds(), "s/open")
		var writes []time.Duration
		for ; err == nil; _, err = os.Stat(filepath.Join(dir, levelDBDir)) {
			asked := time.Now()
			succeed(b, db.SetSync([]byte("s/state"), part))
			writes = append(writes, time.Since(asked))
			time.Sleep(10 * time.Millisecond)
		}
		slices.Sort(writes)
		b.ReportMetric(time.Since(began).Seconds(), "s/move")
		b.ReportMetric(writes[len(writes)/2].Seconds(), "s/median-write")
		b.ReportMetric(writes[len(writes)-1].Seconds(), "s/slowest-write")
		succeed(b, db.Close())
	}
}
