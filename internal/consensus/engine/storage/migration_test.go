package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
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
		for height := range 1000 {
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

// The worst power cut keeps every deletion from the old database, and nothing unsynced in the new.
// An earlier release, which moved the keys while it ran, has changed some and deleted others.
func TestTheMigrationSurvivesAPowerCutAfterAnyShare(t *testing.T) {
	defer func(usual int) { shareBytes = usual }(shareBytes)
	shareBytes = 16 << 10
	dir, want := firstReleasesFolder(t)
	keys, disk := slices.Sorted(maps.Keys(want)), vfs.NewCrashableMem()
	db, err := kv.Open("db", kv.Options{FS: disk})
	succeed(t, err)
	defer db.Close()
	for i := 0; i+1 < len(keys); i += 100 {
		succeed(t, errors.Join(db.Set([]byte(keys[i]), []byte("new"), pebble.Sync), db.Set([]byte(tombstonePrefix+keys[i+1]), []byte{1}, pebble.Sync)))
		want[keys[i]] = "new"
		delete(want, keys[i+1])
	}
	shares := 0
	for from := []byte{}; from != nil; shares++ {
		old, err := leveldb.OpenFile(filepath.Join(dir, levelDBDir), nil)
		succeed(t, err)
		from, err = moveShare(old, db, from)
		succeed(t, errors.Join(err, old.Close()))

		left := t.TempDir()
		_, err = vfs.Clone(disk.CrashClone(vfs.CrashCloneCfg{}), vfs.Default, "db", filepath.Join(left, DatabaseDir))
		succeed(t, errors.Join(err, os.CopyFS(left, os.DirFS(dir))))
		if _, err := openDatabase(left, noLog, nil); !errors.Is(err, ErrNotMigrated) {
			t.Fatalf("an engine would run on half of its blocks: %v", err)
		}
		succeed(t, MoveOldBlocks(t.Context(), left, func(int64) {}))
		moved, err := openDatabase(left, noLog, nil)
		succeed(t, err)
		files, _ := os.ReadDir(left)
		if got := contentsOf(t, moved.kv); !maps.Equal(got, want) || len(files) > 1 {
			t.Errorf("it has %d keys of %d, and has left %v", len(got), len(want), files)
		}
		succeed(t, moved.Close())
	}
	if shares < 4 {
		t.Errorf("there were only %d shares", shares)
	}
}

func TestTheMigrationNamesDamage(t *testing.T) {
	good, want := firstReleasesFolder(t)
	testkit.DamageEachFile(t, good, ErrDamaged, func(dir, what string) error {
		if err := MoveOldBlocks(t.Context(), dir, func(int64) {}); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		db, err := openDatabase(dir, noLog, func(error) {})
		if err != nil {
			return err
		}
		defer db.Close()
		// LevelDB passes over damage to its journal, and stores.Agree finds what that has cost.
		if got := contentsOf(t, db.kv); !maps.Equal(got, want) && !strings.Contains(what, ".log ") {
			t.Errorf("with %s, it silently has %d keys of %d", what, len(got), len(want))
		}
		return nil
	})
}
