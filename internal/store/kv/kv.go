// Package kv opens every database of a node in one way. It is Pebble, with two guarantees added.
//
// Damage is not mistaken for a crash. Pebble takes a bad record near the end of a log for a write that a power cut
// tore, and drops it with all that follows. Here Open fails if that record had been synced (synced.go).
//
// A write that the disk refuses is an error, where Pebble would panic, deadlock or try again for ever. The database
// then changes no file any more, so it is left just as a kill would leave it (disk.go).
package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
)

// memTableBytes holds several peak blocks. Pebble starts smaller and grows to it.
const memTableBytes = 16 << 20

// Options say how a database is opened. The zero value suits one that is mostly appended to.
type Options struct {
	FS     vfs.FS // nil means the real disk
	Logger *slog.Logger
	// OnDamage is told of damage that a read or a compaction finds.
	OnDamage func(error)
	// ReadOnly changes no file, and does not look at the notes of what was synced.
	ReadOnly bool
	// Salvage, with ReadOnly, opens a damaged database without the writes that follow any damage to its logs.
	// It is for copies, which nothing writes, so it takes no lock and keeps no other reader out.
	Salvage bool
	// Tune adjusts Pebble's options.
	Tune func(*pebble.Options)
}

// A DB is an open database. It is safe for concurrent use until it is closed.
type DB struct {
	pebble *pebble.DB
	disk   *disk
	dir    string
}

// Open opens or creates the database in dir. ShowsDamage tells whether its error is due to damage.
func Open(dir string, o Options) (*DB, error) {
	files := cmp.Or(o.FS, vfs.Default)
	check := func() error {
		if err := checkMarkers(files, dir); err != nil || o.ReadOnly {
			return err
		}
		if err := files.RemoveAll(files.PathJoin(dir, checkpointDir)); err != nil { // A crash may have left one.
			return err
		}
		return checkSynced(files, dir)
	}
	var err error
	if o.Salvage {
		if files, err = upToDamage(unlocked{files}, dir); err != nil {
			return nil, err
		}
	} else if _, err := files.Stat(files.PathJoin(dir, "LOCK")); o.ReadOnly && errors.Is(err, fs.ErrNotExist) {
		files = unlocked{files} // Nobody has it open. A lock file that root made would keep the node's own user out.
	}
	db := &DB{disk: newDisk(files, check), dir: dir}
	options := o.forPebble(db.disk)
	raisedFormat := false
	options.EventListener.FormatUpgrade = func(pebble.FormatMajorVersion) { raisedFormat = true }
	err = db.disk.await(func() (err error) {
		db.pebble, err = pebble.Open(dir, options)
		if err == nil && raisedFormat {
			return db.pebble.Flush() // Pebble began its log in the older format, and this begins another.
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, db.disk.unlock())
	}
	return db, nil
}

func (o Options) forPebble(d *disk) *pebble.Options {
	log := logger{Logger: cmp.Or(o.Logger, slog.New(slog.DiscardHandler)), disk: d}
	options := &pebble.Options{
		FS:           d,
		Logger:       log,
		ReadOnly:     o.ReadOnly,
		MemTableSize: memTableBytes,
		// Tables are bulk files, which go to the disk in steps. A log that nobody syncs must not pile up either.
		BytesPerSync: math.MaxInt, WALBytesPerSync: background.StepBytes,
		// From this format on, a log's records say how much of it had been synced when they were written.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { log.Errorf("background error: %s", err) },
			// By default Pebble would end the process, and meet the same damage in the next.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if o.OnDamage != nil {
					o.OnDamage(info.Details)
				}
			},
		},
	}
	// That format also allows another layout of tables, whose cost has not been measured here.
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	if o.Tune != nil {
		o.Tune(options)
	}
	return options
}

// checkMarkers refuses a store that has lost the marker of its manifest. Pebble would delete its tables, and replay its
// log into an empty store. That marker is made before the format's and before any table, so a half-made store passes.
func checkMarkers(disk vfs.FS, dir string) error {
	names, _ := disk.List(dir) // If this fails, so will the opening, unless the store is new.
	has := func(part string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, part) })
	}
	wasWhole := has("marker.format-version.") || has(".sst")
	if wasWhole && !has("marker.manifest.") {
		return fmt.Errorf("the marker of its manifest: %w", fs.ErrNotExist)
	}
	return nil
}

// ForOverlappingWrites tunes options for a store in which each write spans much the same keys as the last.
// By default Pebble would merge every flush or two into the level below, and so rewrite that level each time.
// The price is that a read may look in up to six recent tables.
func ForOverlappingWrites(options *pebble.Options) {
	const tablesDeep = 6
	options.L0CompactionThreshold = 2 * tablesDeep // Pebble counts each twice
	options.L0StopWritesThreshold = 4 * tablesDeep
	// A flushed table is soon rewritten, so it is compressed only then.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[1].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
}

// ShowsDamage reports whether an error of Pebble says that stored bytes are wrong.
func ShowsDamage(err error) bool {
	missing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine)
	truncated := errors.Is(err, io.ErrUnexpectedEOF) || err != nil && strings.Contains(err.Error(), "object size mismatch")
	return pebble.IsCorruptionError(err) || errors.Is(err, errSyncedBytes) || missing || truncated
}

// Failed is closed once the disk has refused a write. Every later write fails, and the node must stop.
func (db *DB) Failed() <-chan struct{} { return db.disk.failed }

// Err says why the database has failed, or is nil.
func (db *DB) Err() error { return db.disk.err() }

// Close lets another open the database, even if this one has failed.
func (db *DB) Close() error {
	err := db.disk.await(func() error { return errors.Join(db.pebble.Close(), db.disk.sealNotes()) })
	return errors.Join(err, db.disk.unlock())
}

// Get returns a copy of a key's value, or nil if the key is absent.
func (db *DB) Get(key []byte) ([]byte, error) {
	value, closer, err := db.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// NewIter returns an iterator over the keys as they are now.
func (db *DB) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) { return db.pebble.NewIter(o) }

// Metrics describes the database's files and work.
func (db *DB) Metrics() *pebble.Metrics { return db.pebble.Metrics() }

// WrittenBytes counts all that the database has written since it was opened.
func (db *DB) WrittenBytes() uint64 { return db.disk.written.Load() }

// EstimateDiskUsage says about how many bytes of tables a range of keys takes.
func (db *DB) EstimateDiskUsage(start, end []byte) (uint64, error) {
	return db.pebble.EstimateDiskUsage(start, end)
}

type logger struct {
	*slog.Logger
	disk *disk
}

func (l logger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return: Pebble calls it when one of its invariants is broken.
func (l logger) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	l.disk.fail(err)
	panic(err)
}
