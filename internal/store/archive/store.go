package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// memTableBytes holds several peak blocks. Pebble starts smaller and grows to it.
const memTableBytes = 16 << 20

// fullDiskPause is how long Pebble is made to wait before it tries again to write to a full disk.
const fullDiskPause = time.Second

// store is a Pebble database that answers ErrClosed once closed, where Pebble
// would panic. A client's request may well outlive the node.
type store struct {
	mu sync.RWMutex
	db *pebble.DB // nil once closed

	found atomic.Pointer[error] // damage, perhaps by a compaction or a client's read
}

func openStore(dir string, disk vfs.FS, logger *slog.Logger, tunings ...func(*pebble.Options)) (s *store, err error) {
	s = new(store)
	options := PebbleOptions(disk, logger, func(damage error) { s.found.Store(&damage) })
	for _, tune := range tunings {
		tune(options)
	}
	s.db, err = OpenPebble(dir, options)
	if err != nil {
		return nil, fmt.Errorf("archive: open %s: %w", dir, nameDamage(err))
	}
	return s, nil
}

// OpenPebble is pebble.Open for PebbleOptions. It takes no damaged store for a new one, and does not wait for room on a full disk.
func OpenPebble(dir string, options *pebble.Options) (*pebble.DB, error) {
	if err := checkMarkers(options.FS, dir); err != nil {
		return nil, err
	}
	// Pebble tries a failed flush again at once and for ever, and its Open waits for one.
	full := make(chan error, 1)
	options.EventListener.BackgroundError = func(err error) {
		options.Logger.Errorf("background error: %s", err)
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			select {
			case full <- err:
			default:
			}
			time.Sleep(fullDiskPause)
		}
	}
	type opening struct {
		db  *pebble.DB
		err error
	}
	opened := make(chan opening, 1)
	go func() {
		db, err := pebble.Open(dir, options)
		opened <- opening{db, err}
	}()
	select {
	case o := <-opened:
		return o.db, o.err
	case err := <-full:
		go func() {
			if o := <-opened; o.err == nil {
				_ = o.db.Close() // Nobody has used it.
			}
		}()
		return nil, err
	}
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

// PebbleOptions suit a store that is mostly appended to. Damage is reported to
// found; by default Pebble would end the process, and meet the same in the next.
func PebbleOptions(disk vfs.FS, logger *slog.Logger, found func(damage error)) *pebble.Options {
	return &pebble.Options{
		FS:                 pebbleDisk{cmp.Or(disk, vfs.Default)},
		Logger:             pebbleLogger{logger},
		MemTableSize:       memTableBytes,
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		EventListener:      &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { found(info.Details) }},
	}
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
	return pebble.IsCorruptionError(err) || missing || truncated
}

// nameDamage wraps ErrDamaged around an error of Pebble that shows it.
func nameDamage(err error) error {
	if ShowsDamage(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// damage is any that Pebble has met since it was opened.
func (s *store) damage() error {
	if found := s.found.Load(); found != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, *found)
	}
	return nil
}

func (s *store) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	db := s.db
	s.db = nil
	return db.Close()
}

func (s *store) use(f func(*pebble.DB) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db == nil {
		return ErrClosed
	}
	return nameDamage(f(s.db))
}

// get returns nil if the key is absent.
func (s *store) get(key []byte) (value []byte, err error) {
	err = s.use(func(db *pebble.DB) error {
		borrowed, closer, err := db.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		value = bytes.Clone(borrowed)
		return closer.Close()
	})
	return value, err
}

// write applies all that fill asks for, atomically and durably.
func (s *store) write(fill func(*batch)) error {
	return s.use(func(db *pebble.DB) error {
		b := &batch{Batch: db.NewBatch()}
		if fill(b); b.err == nil {
			b.err = b.Commit(pebble.Sync)
		}
		return errors.Join(b.err, b.Close())
	})
}

// scan lends f an iterator over one key space.
func (s *store) scan(space byte, f func(*pebble.Iterator)) error {
	return s.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}})
		if err != nil {
			return err
		}
		f(it)
		return it.Close()
	})
}

// lastHeight is the greatest height in a key space, or 0.
func (s *store) lastHeight(space byte) (last unit.Height, err error) {
	err = s.scan(space, func(it *pebble.Iterator) {
		if it.Last() {
			last = heightOf(it.Key())
		}
	})
	return last, err
}

// nextHeight is the least height above h in a key space, or 0.
func (s *store) nextHeight(space byte, h unit.Height) (next unit.Height, err error) {
	err = s.scan(space, func(it *pebble.Iterator) {
		if it.SeekGE(numbered(space, h+1)) {
			next = heightOf(it.Key())
		}
	})
	return next, err
}

// batch remembers its errors, so that it can be filled without checks.
type batch struct {
	*pebble.Batch
	err error
}

// put sets a key, or deletes it if value is nil.
func (b *batch) put(key, value []byte) {
	if value == nil {
		b.err = errors.Join(b.err, b.Delete(key, nil))
	} else {
		b.err = errors.Join(b.err, b.Set(key, value, nil))
	}
}

func (b *batch) deleteRange(from, to []byte) {
	b.err = errors.Join(b.err, b.DeleteRange(from, to, nil))
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return: Pebble calls it when the disk has failed a commit.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	panic("archive: " + fmt.Sprintf(format, args...))
}
