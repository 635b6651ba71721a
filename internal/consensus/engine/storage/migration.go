package storage

// This file moves the first release's LevelDB database into the engine's own, while no engine runs.
//
// Keys are moved in order, a share at a time. A share is deleted from LevelDB only once it is synced in the new
// database. So the move needs little room, and after a crash it goes on with whatever LevelDB still holds.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/syndtr/goleveldb/leveldb"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

const (
	levelDBDir = "chain.db"
	// movedDir is that folder once all its keys have been moved. Under its own name, half of it would look damaged.
	movedDir = "chain.db-moved"
	// damagedDir is that folder once its keys have turned out to be unreadable.
	damagedDir = "chain.db-damaged"
	// tombstonePrefix and a key say that the key has been deleted. Releases that moved the keys while they ran wrote those.
	tombstonePrefix = "tombstone/"
)

// shareBytes is about how much is moved at a time.
var shareBytes = 32 << 20

// ErrNotMigrated says that an engine's folder still has blocks in the first release's database.
var ErrNotMigrated = fmt.Errorf("%w: some blocks are still in the first release's database: run halyard migrate", manifest.ErrNotMigrated)

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// CheckMigrated fails unless the engine's own database has all the blocks.
func CheckMigrated(dir string) error {
	switch {
	case has(dir, damagedDir):
		return fmt.Errorf("%w: the first release's blocks in %s could not be read", ErrDamaged, filepath.Join(dir, damagedDir))
	case has(dir, levelDBDir):
		return ErrNotMigrated
	}
	return nil
}

// MoveOldBlocks does nothing for an engine's folder that has no such database. It tells progress how many bytes are left.
// After ErrDamaged, Open fails with that too.
func MoveOldBlocks(ctx context.Context, dir string, progress func(left int64)) (err error) {
	if !has(dir, levelDBDir) && !has(dir, movedDir) {
		return nil
	}
	db, err := kv.Open(filepath.Join(dir, DatabaseDir), kv.Options{Tune: kv.ForOverlappingWrites})
	if err == nil {
		defer func() { err = errors.Join(err, db.Close()) }()
		err = moveAll(ctx, dir, db, progress)
	}
	if err = NameDamage(err); errors.Is(err, ErrDamaged) && has(dir, levelDBDir) {
		return errors.Join(err, durable.Rename(filepath.Join(dir, levelDBDir), filepath.Join(dir, damagedDir)))
	} else if err != nil {
		return err
	}
	tombstones, deletion := util.BytesPrefix([]byte(tombstonePrefix)), db.NewBatch()
	defer deletion.Close()
	if err := errors.Join(deletion.DeleteRange(tombstones.Start, tombstones.Limit, nil), deletion.Commit(pebble.Sync)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(dir, movedDir))
}

func moveAll(ctx context.Context, dir string, db *kv.DB, progress func(left int64)) error {
	if !has(dir, levelDBDir) {
		return nil
	}
	old, err := leveldb.OpenFile(filepath.Join(dir, levelDBDir), &opt.Options{ErrorIfMissing: true, Compression: opt.NoCompression, DisableSeeksCompaction: true})
	if err == nil {
		sometimes := rate.Sometimes{Interval: 10 * time.Second}
		for from := []byte{}; from != nil && err == nil; {
			sometimes.Do(func() {
				var stats leveldb.DBStats
				_ = old.Stats(&stats) // It fails only once the database is closed.
				progress(stats.LevelSizes.Sum())
			})
			if from, err = moveShare(old, db, from); err == nil {
				err = ctx.Err()
			}
		}
		err = cmp.Or(err, old.Close())
	}
	if leveldberrors.IsCorrupted(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	return durable.Rename(filepath.Join(dir, levelDBDir), filepath.Join(dir, movedDir))
}

// moveShare moves the keys from one on, but not those that have been written or deleted since. It returns the next, or nil.
func moveShare(old *leveldb.DB, db *kv.DB, from []byte) (next []byte, err error) {
	entries, copies, deletions := old.NewIterator(&util.Range{Start: from}, &opt.ReadOptions{DontFillCache: true}), db.NewBatch(), new(leveldb.Batch)
	defer copies.Close()
	for size := 0; size < shareBytes && err == nil && entries.Next(); size += len(entries.Key()) + len(entries.Value()) {
		key := entries.Key()
		newer, valueErr := db.Get(key)
		tombstone, tombstoneErr := db.Get(append([]byte(tombstonePrefix), key...))
		if err = errors.Join(valueErr, tombstoneErr); err == nil && newer == nil && tombstone == nil {
			err = copies.Set(key, entries.Value(), nil)
		}
		deletions.Delete(key)
		next = append(append(next[:0], key...), 0)
	}
	entries.Release()
	if err = cmp.Or(err, entries.Error()); err != nil || next == nil {
		return nil, err
	}
	if err := copies.Commit(pebble.Sync); err != nil {
		return nil, err
	}
	if err := old.Write(deletions, nil); err != nil {
		return nil, err
	}
	return next, old.CompactRange(util.Range{Limit: next})
}
