package storage

// This file moves the first release's LevelDB database into the engine's own, while the engine runs.
//
// Until the move has ended, the two are read as one. Every write goes to the new database, and so does a tombstone for
// each key that is deleted. A key that has neither a value nor a tombstone there is looked up in the old one.
//
// Keys are moved in order, a share at a time. A share is deleted from LevelDB only once it is synced in the new
// database. So the move needs little room, and after a crash it goes on with whatever LevelDB still holds.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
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
	"github.com/halyard-exchange/halyard/internal/base/watch"
)

const (
	levelDBDir = "chain.db"
	// movedDir is that folder once all its keys have been moved. Under its own name, half of it would look damaged.
	movedDir = "chain.db-moved"
	// tombstonePrefix and a key say that the key has been deleted, whatever the old database holds.
	tombstonePrefix = "tombstone/"

	// A share ends at either bound. The engine cannot read or write while one is being stored.
	shareBytes = 4 << 20
	shareKeys  = 1024

	moveRetryDelay = time.Minute
)

type entry struct{ key, value []byte }

func tombstoneOf(key []byte) []byte { return append([]byte(tombstonePrefix), key...) }

// keyAfter is the first key that could follow a share.
func keyAfter(share []entry) []byte { return append(bytes.Clone(share[len(share)-1].key), 0) }

// openOld sets db.old, if the engine's folder has a LevelDB database.
func (db *database) openOld() (err error) {
	if err := db.clearUpAfterMove(); err != nil {
		return err
	}
	path := filepath.Join(db.dir, levelDBDir)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	db.old, err = leveldb.OpenFile(path, &opt.Options{ErrorIfMissing: true, Compression: opt.NoCompression, DisableSeeksCompaction: true})
	return nameLevelDBDamage(err)
}

// getOld looks up a key that has no value in the new database. It needs db.mu.
func (db *database) getOld(key []byte) ([]byte, error) {
	if db.old == nil {
		return nil, nil
	}
	if tombstone, err := db.kv.Get(tombstoneOf(key)); tombstone != nil || err != nil {
		return nil, err
	}
	value, err := db.old.Get(key, nil)
	if errors.Is(err, leveldb.ErrNotFound) {
		return nil, nil
	}
	return value, nameLevelDBDamage(err)
}

// moveInBackground moves the old database's keys until none is left, or db.stopMoving is called.
func (db *database) moveInBackground(logger *slog.Logger) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	db.stopMoving = func() {
		cancel()
		<-ended
	}
	go func() {
		defer close(ended)
		db.moveGently(ctx, logger)
	}()
}

// moveGently rests after each share for as long as that took, which leaves the disk to consensus half of the time.
func (db *database) moveGently(ctx context.Context, logger *slog.Logger) {
	progress := rate.Sometimes{Interval: time.Minute}
	for rest := time.Duration(0); watch.Sleep(ctx, rest) == nil; {
		progress.Do(func() {
			var stats leveldb.DBStats
			_ = db.old.Stats(&stats) // It fails only once the database is closed.
			logger.Info("moving old blocks to the new database", "left_mib", stats.LevelSizes.Sum()>>20)
		})
		began := time.Now()
		err := db.moveShare()
		rest = time.Since(began)
		switch {
		case errors.Is(err, ErrDamaged):
			db.onDamage(err)
			return
		case db.old == nil && err != nil:
			logger.Warn("the emptied database stays until the next start", "err", err)
			return
		case db.old == nil:
			logger.Info("all old blocks are in the new database")
			return
		case err != nil:
			logger.Warn("could not move old blocks to the new database, and will try again", "err", err)
			rest = moveRetryDelay
		}
	}
}

// moveUntil takes the move over from the background, and goes on with no rest until it has ended or done enough.
func (db *database) moveUntil(ctx context.Context, isEnough func() bool) (err error) {
	db.stopMoving()
	for err == nil && db.old != nil && !isEnough() {
		err = errors.Join(db.moveShare(), ctx.Err())
	}
	return err
}

// moveShare moves the next keys. If none is left, it removes the old database and sets db.old to nil.
// One goroutine at a time may call it, and that one may read db.old without the lock.
func (db *database) moveShare() error {
	share, err := db.copyShare(util.Range{Start: db.movedBelow})
	if err != nil {
		return err
	}
	if len(share) == 0 {
		return db.removeOld()
	}
	// This also syncs each newer value and tombstone for whose sake a key was not copied.
	if err := db.kv.Sync(); err != nil {
		return err
	}
	var deletions leveldb.Batch
	for _, e := range share {
		deletions.Delete(e.key)
	}
	if err := db.old.Write(&deletions, nil); err != nil {
		return nameLevelDBDamage(err)
	}
	db.movedBelow = keyAfter(share)
	return nameLevelDBDamage(db.old.CompactRange(util.Range{Limit: db.movedBelow}))
}

// copyRange brings a range of keys into the new database, so that an iterator need look only there.
func (db *database) copyRange(keys util.Range) error {
	for {
		share, err := db.copyShare(keys)
		if err != nil || len(share) == 0 {
			return err
		}
		keys.Start = keyAfter(share)
	}
}

// copyShare returns the first share that the old database has in a range. It copies, with no sync, those of
// its keys that have not been written or deleted since.
func (db *database) copyShare(keys util.Range) ([]entry, error) {
	share, err := db.readShare(keys)
	if err != nil || len(share) == 0 {
		return nil, err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.old == nil {
		return nil, nil
	}
	copies := db.kv.NewBatch()
	defer copies.Close()
	for _, e := range share {
		newer, valueErr := db.kv.Get(e.key)
		tombstone, tombstoneErr := db.kv.Get(tombstoneOf(e.key))
		err := errors.Join(valueErr, tombstoneErr)
		if err == nil && newer == nil && tombstone == nil {
			err = copies.Set(e.key, e.value, nil)
		}
		if err != nil {
			return nil, NameDamage(err)
		}
	}
	return share, copies.Commit(pebble.NoSync)
}

func (db *database) readShare(keys util.Range) (share []entry, err error) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.old == nil {
		return nil, nil
	}
	entries := db.old.NewIterator(&keys, &opt.ReadOptions{DontFillCache: true})
	defer entries.Release()
	for size := 0; size < shareBytes && len(share) < shareKeys && entries.Next(); {
		share = append(share, entry{bytes.Clone(entries.Key()), bytes.Clone(entries.Value())})
		size += len(entries.Value())
	}
	return share, nameLevelDBDamage(entries.Error())
}

func (db *database) closeOld() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	old := db.old
	if old == nil {
		return nil
	}
	db.old = nil
	return old.Close()
}

func (db *database) removeOld() error {
	if err := db.closeOld(); err != nil {
		return err
	}
	if err := durable.Rename(filepath.Join(db.dir, levelDBDir), filepath.Join(db.dir, movedDir)); err != nil {
		return err
	}
	return db.clearUpAfterMove()
}

// clearUpAfterMove removes the tombstones and the emptied folder, if there is one.
func (db *database) clearUpAfterMove() error {
	moved := filepath.Join(db.dir, movedDir)
	if _, err := os.Stat(moved); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	tombstones := util.BytesPrefix([]byte(tombstonePrefix))
	deletion := db.kv.NewBatch()
	defer deletion.Close()
	if err := errors.Join(deletion.DeleteRange(tombstones.Start, tombstones.Limit, nil), deletion.Commit(pebble.Sync)); err != nil {
		return err
	}
	return os.RemoveAll(moved)
}

func nameLevelDBDamage(err error) error {
	if leveldberrors.IsCorrupted(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return NameDamage(err)
}
