package engine

// This file moves the first release's LevelDB database into the engine's own.
//
// Keys are copied in order, a share at a time. If the disk is short of room, each share is deleted from LevelDB once it
// is synced in the new database. So every key is always in one or both. Nothing else writes to the new database until
// the old folder has gone, and so after a crash it is enough to copy again whatever that still holds.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/syndtr/goleveldb/leveldb"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/kv"
)

const (
	levelDBDir = "chain.db"
	// movedDir is that folder once all its keys have been copied. Under its own name, half of it would look damaged.
	movedDir = "chain.db-moved"

	shareBytes = 4 << 20
	// ampleRoom is how much of the disk must be free for the old copy of a share to stay until the end, which is faster.
	ampleRoom = 4 << 30
)

type migration struct {
	dir        string // the engine's
	to         *kv.DB
	logger     *slog.Logger
	shareBytes int
	hasRoom    func() bool // asked after each share
}

func newMigration(dir string, to *kv.DB, logger *slog.Logger) migration {
	hasRoom := func() bool {
		usage, err := vfs.Default.GetDiskUsage(dir)
		return err == nil && usage.AvailBytes > ampleRoom
	}
	return migration{dir: dir, to: to, logger: logger, shareBytes: shareBytes, hasRoom: hasRoom}
}

// run does nothing unless the folder has a LevelDB database.
func (m migration) run() error {
	old, moved := filepath.Join(m.dir, levelDBDir), filepath.Join(m.dir, movedDir)
	if err := os.RemoveAll(moved); err != nil {
		return err
	}
	if _, err := os.Stat(old); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	from, err := leveldb.OpenFile(old, &opt.Options{ErrorIfMissing: true, Compression: opt.NoCompression, DisableSeeksCompaction: true})
	if err != nil {
		return nameLevelDBDamage(err)
	}
	if err := errors.Join(nameLevelDBDamage(m.moveAll(from)), from.Close()); err != nil {
		return err
	}
	if err := durable.Rename(old, moved); err != nil {
		return err
	}
	return os.RemoveAll(moved)
}

func (m migration) moveAll(from *leveldb.DB) error {
	progress := rate.Sometimes{Interval: 10 * time.Second}
	var start []byte
	for shares := 0; ; shares++ {
		progress.Do(func() { m.logger.Info("moving the blocks to the new database", "done_mib", shares*m.shareBytes>>20) })
		keys, err := m.copyShare(from, start)
		if err != nil || len(keys) == 0 {
			return err
		}
		end := append(bytes.Clone(keys[len(keys)-1]), 0)
		if !m.hasRoom() {
			if err := deleteShare(from, keys, end); err != nil {
				return err
			}
		}
		start = end
	}
}

// copyShare copies keys from start on, and returns them once they are durable.
func (m migration) copyShare(from *leveldb.DB, start []byte) (keys [][]byte, err error) {
	entries := from.NewIterator(&util.Range{Start: start}, &opt.ReadOptions{DontFillCache: true})
	defer entries.Release()
	share := m.to.NewBatch()
	defer share.Close()
	for share.Len() < m.shareBytes && entries.Next() {
		if err := share.Set(entries.Key(), entries.Value(), nil); err != nil {
			return nil, err
		}
		keys = append(keys, bytes.Clone(entries.Key()))
	}
	if err := entries.Error(); err != nil {
		return nil, err
	}
	return keys, share.Commit(pebble.Sync)
}

// deleteShare frees the room of those keys, which are all below end.
func deleteShare(from *leveldb.DB, keys [][]byte, end []byte) error {
	var deletions leveldb.Batch
	for _, key := range keys {
		deletions.Delete(key)
	}
	if err := from.Write(&deletions, nil); err != nil {
		return err
	}
	return from.CompactRange(util.Range{Limit: end})
}

func nameLevelDBDamage(err error) error {
	if leveldberrors.IsCorrupted(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nameDamage(err)
}
