package engine

// This file is the LevelDB database under CometBFT's stores. CometBFT's own adapter gives no say in how its files are synced.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/syndtr/goleveldb/leveldb"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/iterator"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"
	"github.com/syndtr/goleveldb/leveldb/util"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// The database is a folder with this name and suffix.
const databaseName, databaseSuffix = "chain", ".db"

// journalBytes is about how much LevelDB writes to one journal before it begins the next.
// With its default of 4 MiB it would flush, and compact, every few blocks.
const journalBytes = 16 << 20

var (
	// The database is nearly all blocks. Those are signatures and hashes, which do not compress.
	databaseOptions = &opt.Options{Compression: opt.NoCompression, WriteBuffer: journalBytes}
	synced          = &opt.WriteOptions{Sync: true}
)

// A database is a dbm.DB in which a synced write makes every earlier write durable too. CometBFT counts on
// that: it writes the parts of a large block with no sync, and then the block's header with one.
//
// It reads as empty once it is closed. CometBFT does not wait for its gossip goroutines when it stops,
// and they panic if a read fails.
type database struct {
	level    *leveldb.DB
	files    storage.Storage
	onDamage func(error)

	mu     sync.RWMutex
	closed bool
}

// openDatabase opens or creates the database in dir. It calls onDamage when a read finds any, whoever is reading.
func openDatabase(dir string, onDamage func(error)) (*database, error) {
	path := filepath.Join(dir, databaseName+databaseSuffix)
	if err := createDatabase(path); err != nil {
		return nil, fmt.Errorf("creating the database in %s: %w", dir, err)
	}
	files, err := storage.OpenFile(path, false)
	if err != nil {
		return nil, fmt.Errorf("opening %s (is another validator using it?): %w", dir, err)
	}
	level, err := leveldb.Open(&orderedJournals{Storage: files, dir: path}, databaseOptions)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", dir, nameDamage(err)), files.Close())
	}
	return &database{level: level, files: files, onDamage: onDamage}, nil
}

// createDatabase makes an empty database if there is none. LevelDB does that in several steps, and reports one that
// a crash left half made as corrupted. So it is made under another name, and then moved into place.
func createDatabase(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	dir := filepath.Dir(path)
	draft := filepath.Join(dir, "new-"+filepath.Base(path))
	if err := errors.Join(durable.MkdirAll(dir, 0o700), os.RemoveAll(draft)); err != nil {
		return err
	}
	level, err := leveldb.OpenFile(draft, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(level.Close(), durable.SyncDir(draft)); err != nil {
		return err
	}
	return durable.Rename(draft, path)
}

// orderedJournals is LevelDB's folder, with the syncs that LevelDB leaves out when it begins a journal.
// Without them, a synced write to the new journal could outlive earlier writes to the old one.
type orderedJournals struct {
	storage.Storage
	dir     string
	current storage.Writer // LevelDB begins journals one at a time, and closes each only once the next exists
}

func (o *orderedJournals) Create(file storage.FileDesc) (storage.Writer, error) {
	if file.Type != storage.TypeJournal {
		return o.Storage.Create(file)
	}
	// The sync is made here, since LevelDB ignores an error in closing the old journal.
	if o.current != nil {
		if err := o.current.Sync(); err != nil {
			return nil, err
		}
	}
	next, err := o.Storage.Create(file)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(o.dir); err != nil {
		return nil, errors.Join(err, next.Close())
	}
	o.current = next
	return next, nil
}

// nameDamage wraps ErrDamaged around an error of LevelDB that shows it.
func nameDamage(err error) error {
	_, corrupted := errors.AsType[*leveldberrors.ErrCorrupted](err)
	_, unreadable := errors.AsType[*storage.ErrCorrupted](err)
	if (corrupted || unreadable || errors.Is(err, fs.ErrNotExist)) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Get returns nil if the key is absent.
func (db *database) Get(key []byte) ([]byte, error) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closed {
		return nil, nil
	}
	value, err := db.level.Get(key, nil)
	if errors.Is(err, leveldb.ErrNotFound) {
		return nil, nil
	}
	err = nameDamage(err)
	if errors.Is(err, ErrDamaged) {
		db.onDamage(err)
	}
	return value, err
}

func (db *database) Has(key []byte) (bool, error) {
	value, err := db.Get(key)
	return value != nil, err
}

func (db *database) Set(key, value []byte) error     { return db.level.Put(key, value, nil) }
func (db *database) SetSync(key, value []byte) error { return db.level.Put(key, value, synced) }
func (db *database) Delete(key []byte) error         { return db.level.Delete(key, nil) }
func (db *database) DeleteSync(key []byte) error     { return db.level.Delete(key, synced) }
func (db *database) NewBatch() dbm.Batch             { return &batch{level: db.level} }

func (db *database) Iterator(start, end []byte) (dbm.Iterator, error) {
	keys := db.level.NewIterator(&util.Range{Start: start, Limit: end}, nil)
	keys.First()
	return &cursor{Iterator: keys, start: start, end: end, step: keys.Next}, nil
}

func (db *database) ReverseIterator(start, end []byte) (dbm.Iterator, error) {
	keys := db.level.NewIterator(&util.Range{Start: start, Limit: end}, nil)
	keys.Last()
	return &cursor{Iterator: keys, start: start, end: end, step: keys.Prev}, nil
}

func (db *database) Compact(start, end []byte) error {
	return db.level.CompactRange(util.Range{Start: start, Limit: end})
}

func (db *database) Stats() map[string]string {
	const property = "leveldb.stats"
	stats, _ := db.level.GetProperty(property) // It is empty once the database is closed.
	return map[string]string{property: stats}
}

func (db *database) Print() error {
	_, err := fmt.Println(db.Stats())
	return err
}

func (db *database) Close() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.closed = true
	return errors.Join(db.level.Close(), db.files.Close())
}

// A batch is writes that take effect together.
type batch struct {
	level  *leveldb.DB
	writes leveldb.Batch
}

func (b *batch) Set(key, value []byte) error {
	b.writes.Put(key, value)
	return nil
}

func (b *batch) Delete(key []byte) error {
	b.writes.Delete(key)
	return nil
}

func (b *batch) Write() error     { return b.level.Write(&b.writes, nil) }
func (b *batch) WriteSync() error { return b.level.Write(&b.writes, synced) }

func (b *batch) Close() error {
	b.writes.Reset()
	return nil
}

// A cursor walks a range of keys in one direction. Its key and value last until the next step.
type cursor struct {
	iterator.Iterator
	start, end []byte
	step       func() bool
}

func (c *cursor) Domain() (start, end []byte) { return c.start, c.end }
func (c *cursor) Next()                       { c.step() }

func (c *cursor) Close() error {
	c.Release()
	return nil
}
