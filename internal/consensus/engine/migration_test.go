package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

var noLog = slog.New(slog.DiscardHandler)

func succeed(t *testing.T, err error) {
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
		for height := range 100 {
			key := fmt.Sprintf("b/P:%d:%d", height, part)
			contents[key] = strings.Repeat(key, height)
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
	succeed(t, errors.Join(keys.Close(), db.Close()))
	return contents
}

// The worst power cut keeps every deletion from the old database, and nothing unsynced in the new.
func TestTheMigrationSurvivesAPowerCutAfterAnyShare(t *testing.T) {
	for _, hasRoom := range []bool{true, false} {
		dir, want := firstReleasesFolder(t)
		disk, crashes := vfs.NewCrashableMem(), map[string]vfs.FS{}
		crash := func() {
			left := t.TempDir()
			for os.CopyFS(left, os.DirFS(dir)) != nil { // LevelDB has just removed a table that it had done with.
				left = t.TempDir()
			}
			crashes[left] = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		db, err := kv.Open("db", kv.Options{FS: disk})
		succeed(t, err)
		succeed(t, migration{dir: dir, to: db, logger: noLog, shareBytes: 10 << 10, hasRoom: func() bool { crash(); return hasRoom }}.run())
		crash()
		succeed(t, db.Close())
		if len(crashes) < 5 {
			t.Fatalf("there were only %d shares", len(crashes)-1)
		}
		for dir, disk := range crashes {
			db, err := kv.Open("db", kv.Options{FS: disk})
			succeed(t, err)
			succeed(t, newMigration(dir, db, noLog).run())
			left, _ := os.ReadDir(dir)
			if got := contentsOf(t, db); !maps.Equal(got, want) || len(left) > 0 {
				t.Errorf("it has %d keys of %d, and has left %v", len(got), len(want), left)
			}
		}
	}
}

func TestTheMigrationNamesDamage(t *testing.T) {
	good, want := firstReleasesFolder(t)
	testkit.DamageEachFile(t, good, ErrDamaged, func(dir, what string) error {
		db, err := openDatabase(dir, noLog, func(error) {})
		if err != nil {
			return err
		}
		// LevelDB passes over damage to its journal, and stores.agree finds what that has cost.
		if got := contentsOf(t, db.kv); !maps.Equal(got, want) && !strings.Contains(what, ".log ") {
			t.Errorf("with %s, it silently has %d keys of %d", what, len(got), len(want))
		}
		return nil
	})
}
