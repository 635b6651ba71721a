package archive

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// store is a Pebble database that answers ErrClosed once closed, where Pebble
// would panic. A client's request may well outlive the node.
type store struct {
	db          *kv.DB
	classes     []*class     // see volumes.go
	isCopy      bool         // see OpenCopy
	keepsSpares bool         // see spare.go
	writes      sync.RWMutex // Each write holds it for reading.

	mu     sync.RWMutex
	closed bool

	found atomic.Pointer[error] // damage, perhaps by a compaction or a client's read
}

func openStore(dir string, options kv.Options) (s *store, err error) {
	s = new(store)
	options.OnDamage = func(damage error) { s.found.Store(&damage) }
	s.db, err = kv.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("archive: open %s: %w", dir, nameDamage(err))
	}
	return s, nil
}

// nameDamage wraps ErrDamaged around an error of Pebble that shows it.
func nameDamage(err error) error {
	if kv.ShowsDamage(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// fault is any damage that has been met since the store was opened, or else any failure of its disk.
func (s *store) fault() error {
	if found := s.found.Load(); found != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, *found)
	}
	return s.db.Err()
}

func (s *store) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	var err error
	for _, c := range s.classes {
		err = errors.Join(err, c.volumes.Close())
	}
	return errors.Join(err, s.db.Close())
}

func (s *store) use(f func(*kv.DB) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return ErrClosed
	}
	return nameDamage(f(s.db))
}

// get returns nil if the key is absent.
func (s *store) get(key []byte) ([]byte, error) {
	stowed, err := s.getStowed(key)
	if err != nil {
		return nil, err
	}
	return s.resolve(key, stowed)
}

// getStowed returns what the database holds for a key, which may be a reference to its value.
func (s *store) getStowed(key []byte) (value []byte, err error) {
	err = s.use(func(db *kv.DB) error {
		value, err = db.Get(key)
		return err
	})
	return value, err
}

// write applies all that fill asks for, atomically and durably.
func (s *store) write(fill func(*batch)) error {
	return s.withBatch(fill, func(b *batch) error {
		if err := b.syncVolumes(); err != nil { // first, so that no reference outlives its value
			return err
		}
		return b.Commit(pebble.Sync)
	})
}

// writeAtOnce is write in the time of one sync. A crash before it returns may keep a reference and lose its value.
func (s *store) writeAtOnce(fill func(*batch)) error {
	return s.withBatch(fill, func(b *batch) error {
		var syncing errgroup.Group
		syncing.Go(b.syncVolumes)
		return errors.Join(b.Commit(pebble.Sync), syncing.Wait())
	})
}

func (s *store) withBatch(fill func(*batch), commit func(*batch) error) error {
	s.writes.RLock()
	defer s.writes.RUnlock()
	return s.use(func(db *kv.DB) error {
		b := &batch{Batch: db.NewBatch(), store: s}
		if fill(b); b.err == nil {
			b.err = commit(b)
		}
		return errors.Join(b.err, b.Close())
	})
}

// scan lends f an iterator over one key space.
func (s *store) scan(space byte, f func(*pebble.Iterator)) error {
	return s.use(func(db *kv.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}})
		if err != nil {
			return err
		}
		f(it)
		return it.Close()
	})
}

// lastHeight is the greatest height in a key space, or 0.
func (s *store) lastHeight(space byte) (unit.Height, error) {
	last, err := s.lastIn(space, math.MaxInt64)
	return unit.Height(last), err
}

// lastIn is the greatest number in a key space, up to top, or 0. If a copy's damage hides
// that, it is top, so that the numbers below the damage are still tried.
func (s *store) lastIn(space byte, top uint64) (number uint64, err error) {
	const aboveEveryPart = 0xff
	err = s.scan(space, func(it *pebble.Iterator) {
		if it.SeekLT(append(numbered(space, top), aboveEveryPart)) {
			number = uint64(heightOf(it.Key()))
		}
	})
	if err != nil && s.isCopy {
		return top, nil
	}
	return number, err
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
	*kv.Batch
	store       *store
	appendedTo  []*class
	copiesSmall bool // Values that stay in the database get a copy in a volume too: see offload.go.
	err         error
}

// put sets a key, or deletes it if value is nil.
func (b *batch) put(key, value []byte) { b.putStowed(key, b.stow(key, value)) }

// putStowed is put for what stow has returned.
func (b *batch) putStowed(key, value []byte) {
	if value == nil {
		b.err = errors.Join(b.err, b.Delete(key, nil))
	} else {
		b.err = errors.Join(b.err, b.Set(key, value, nil))
	}
}

func (b *batch) deleteRange(from, to []byte) {
	b.err = errors.Join(b.err, b.DeleteRange(from, to, nil))
}
