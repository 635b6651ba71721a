package storage

// This file is the database under CometBFT's stores. CometBFT's own adapter for Pebble gives no say in how it is opened.

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	dbm "github.com/cometbft/cometbft-db"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/kv"
)

// DatabaseDir is the database's folder, within the engine's.
const DatabaseDir = "chain"

var errDatabaseClosed = errors.New("the consensus database is closed")

// A database is a dbm.DB in which a synced write makes every earlier write durable too. CometBFT counts on
// that: it writes the parts of a large block with no sync, and then the block's header with one.
//
// It reads as empty once it is closed. CometBFT does not wait for its gossip goroutines when it stops,
// and they panic if a read fails.
type database struct {
	kv       *kv.DB
	onDamage func(error)

	mu     sync.RWMutex
	closed bool
}

// openDatabase opens or creates the database in dir. It calls onDamage when a read finds any, whoever is reading.
func openDatabase(dir string, logger *slog.Logger, onDamage func(error)) (*database, error) {
	if err := cmp.Or(CheckMigrated(dir), durable.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	// CometBFT's keys do not sort by height. Compression pays, since a quarter of a quiet block repeats times and prices.
	store, err := kv.Open(filepath.Join(dir, DatabaseDir), kv.Options{
		Logger: logger, Tune: kv.ForOverlappingWrites, OnDamage: func(err error) { onDamage(NameDamage(err)) },
	})
	if kv.ShowsDamage(err) || durable.IsFull(err) {
		return nil, fmt.Errorf("opening %s: %w", dir, NameDamage(err))
	} else if err != nil {
		return nil, fmt.Errorf("opening %s (is another validator using it?): %w", dir, err)
	}
	return &database{kv: store, onDamage: onDamage}, nil
}

// NameDamage wraps ErrDamaged around an error that shows it.
func NameDamage(err error) error {
	if kv.ShowsDamage(err) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// use keeps the database open during a call. Pebble panics if it is closed.
func (db *database) use(call func() error) error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closed {
		return errDatabaseClosed
	}
	return NameDamage(call())
}

// Get returns nil if the key is absent.
func (db *database) Get(key []byte) (value []byte, err error) {
	err = db.use(func() error {
		value, err = db.kv.Get(key)
		return err
	})
	if errors.Is(err, errDatabaseClosed) {
		return nil, nil
	}
	if errors.Is(err, ErrDamaged) {
		db.onDamage(err)
	}
	return value, err
}

func (db *database) Has(key []byte) (bool, error) {
	value, err := db.Get(key)
	return value != nil, err
}

func (db *database) Set(key, value []byte) error     { return db.set(key, value, pebble.NoSync) }
func (db *database) SetSync(key, value []byte) error { return db.set(key, value, pebble.Sync) }
func (db *database) Delete(key []byte) error         { return db.delete(key, pebble.NoSync) }
func (db *database) DeleteSync(key []byte) error     { return db.delete(key, pebble.Sync) }
func (db *database) NewBatch() dbm.Batch             { return &batch{db: db, writes: db.kv.NewBatch()} }

func (db *database) set(key, value []byte, o *pebble.WriteOptions) error {
	return db.use(func() error { return db.kv.Set(key, value, o) })
}

func (db *database) delete(key []byte, o *pebble.WriteOptions) error {
	b := &batch{db: db, writes: db.kv.NewBatch()}
	defer b.Close()
	if err := b.Delete(key); err != nil {
		return err
	}
	return b.commit(o)
}

func (db *database) Iterator(start, end []byte) (dbm.Iterator, error) {
	return db.newCursor(start, end, (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

func (db *database) ReverseIterator(start, end []byte) (dbm.Iterator, error) {
	return db.newCursor(start, end, (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

func (db *database) newCursor(start, end []byte, begin, step func(*pebble.Iterator) bool) (dbm.Iterator, error) {
	c := &cursor{start: start, end: end, step: step}
	err := db.use(func() (err error) {
		c.Iterator, err = db.kv.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		return err
	})
	if err != nil {
		return nil, err
	}
	begin(c.Iterator)
	return c, nil
}

// Compact is only a hint, and Pebble compacts by itself.
func (db *database) Compact(start, end []byte) error { return nil }

func (db *database) Stats() map[string]string {
	stats := map[string]string{}
	_ = db.use(func() error { // A closed database has none.
		stats["pebble"] = db.kv.Metrics().String()
		return nil
	})
	return stats
}

func (db *database) Print() error {
	_, err := fmt.Println(db.Stats())
	return err
}

func (db *database) Close() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.closed {
		return errDatabaseClosed
	}
	db.closed = true
	return db.kv.Close()
}

// A batch is writes that take effect together.
type batch struct {
	db     *database
	writes *kv.Batch // nil once closed
}

func (b *batch) Set(key, value []byte) error { return b.writes.Set(key, value, nil) }
func (b *batch) Write() error                { return b.commit(pebble.NoSync) }
func (b *batch) WriteSync() error            { return b.commit(pebble.Sync) }

func (b *batch) Delete(key []byte) error { return b.writes.Delete(key, nil) }

func (b *batch) commit(o *pebble.WriteOptions) error {
	return b.db.use(func() error { return b.writes.Commit(o) })
}

// Close may be called twice, as CometBFT does when it prunes.
func (b *batch) Close() error {
	writes := b.writes
	if writes == nil {
		return nil
	}
	b.writes = nil
	return writes.Close()
}

// unsynced is a view of a database that makes no sync of its own. What it writes is durable with the next synced write.
type unsynced struct{ dbm.DB }

func (db unsynced) SetSync(key, value []byte) error { return db.Set(key, value) }
func (db unsynced) DeleteSync(key []byte) error     { return db.Delete(key) }
func (db unsynced) NewBatch() dbm.Batch             { return unsyncedBatch{db.DB.NewBatch()} }

type unsyncedBatch struct{ dbm.Batch }

func (b unsyncedBatch) WriteSync() error { return b.Write() }

// A cursor walks a range of keys in one direction. Its key and value last until the next step.
type cursor struct {
	*pebble.Iterator
	start, end []byte
	step       func(*pebble.Iterator) bool
}

func (c *cursor) Domain() (start, end []byte) { return c.start, c.end }
func (c *cursor) Next()                       { c.step(c.Iterator) }
