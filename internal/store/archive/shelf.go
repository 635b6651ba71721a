package archive

import (
	"cmp"
	"context"
	"maps"
	"strconv"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rereadFor is how long a record stays decoded once it has been read back. At the peak a Book takes 6 MB.
const rereadFor = 5 * time.Second

// shelf holds one record a height, so that all its readers share one copy and
// the trees built on it. The newest records are held apart from those read
// back from disk: a client that walks through history cannot push them out.
type shelf[R any] struct {
	keep  unit.Height
	read  func(unit.Height) (R, error)
	older *lru.Cache[unit.Height, R]
	reads singleflight.Group

	mu      sync.RWMutex
	head    unit.Height
	recent  map[unit.Height]R
	written []unit.Height // those of recent that storedOne has heard of
	raised  chan struct{} // closed when head rises
}

func newShelf[R any](head, keep unit.Height, reread int, read func(unit.Height) (R, error)) *shelf[R] {
	older, _ := lru.New[unit.Height, R](reread) // fails only for a size below 1
	return &shelf[R]{keep: keep, read: read, older: older, head: head, recent: map[unit.Height]R{}, raised: make(chan struct{})}
}

// put adds a record, which stays in memory at least until it is stored.
func (s *shelf[R]) put(h unit.Height, record R) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent[h] = record
	if h > s.head {
		s.head = h
		close(s.raised)
		s.raised = make(chan struct{})
	}
}

// lower forgets the records above a height. None of them may have been put since the start.
func (s *shelf[R]) lower(head unit.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head = min(s.head, head)
	s.older.Purge()
}

// stored says that every record put up to h is on disk.
func (s *shelf[R]) stored(h unit.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.recent, func(held unit.Height, _ R) bool { return held+s.keep <= h })
}

// storedOne is stored for a shelf whose records come in any order. It keeps
// those that were stored last.
func (s *shelf[R]) storedOne(h unit.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.written = append(s.written, h); len(s.written) > int(s.keep) {
		delete(s.recent, s.written[0])
		s.written = s.written[1:]
	}
}

// held returns a record if it is among the newest.
func (s *shelf[R]) held(h unit.Height) (R, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	record, ok := s.recent[h]
	return record, ok
}

// has reports whether a record is here, without reading it. key is a small part of it.
func (s *shelf[R]) has(h unit.Height, disk *store, key []byte) bool {
	if head, _ := s.top(); h > head {
		return false
	} else if _, ok := s.held(h); ok {
		return true
	}
	value, _ := disk.get(key) // whoever reads the record meets the error
	return value != nil
}

func (s *shelf[R]) top() (unit.Height, <-chan struct{}) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.head, s.raised
}

// atHand returns a record if it is in memory, or ErrNotYet.
func (s *shelf[R]) atHand(h unit.Height) (record R, isHere bool, err error) {
	s.mu.RLock()
	record, isHere = s.recent[h]
	head := s.head
	s.mu.RUnlock()
	if h > head {
		return record, false, ErrNotYet
	}
	if !isHere {
		record, isHere = s.older.Get(h)
	}
	return record, isHere, nil
}

func (s *shelf[R]) get(h unit.Height) (R, error) {
	if record, isHere, err := s.atHand(h); isHere || err != nil {
		return record, err
	}
	shared, err, _ := s.reads.Do(strconv.FormatUint(uint64(h), 10), func() (any, error) {
		record, err := s.read(h)
		if err == nil {
			s.older.Add(h, record)
			time.AfterFunc(rereadFor, func() { s.older.Remove(h) })
		}
		return record, err
	})
	return shared.(R), err
}

// await returns once the head has reached h.
func (s *shelf[R]) await(ctx context.Context, h unit.Height, closing <-chan struct{}) error {
	for {
		head, raised := s.top()
		if head >= h {
			return ctx.Err()
		}
		select {
		case <-raised:
		case <-closing:
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// notKept is the error for a height that is on neither the shelf nor the disk.
func (s *shelf[R]) notKept(h unit.Height, disk *store, space byte) error {
	// Memory first: a record leaves it only for the disk.
	s.mu.RLock()
	next := s.head + 1
	for held := range s.recent {
		if held > h {
			next = min(next, held)
		}
	}
	s.mu.RUnlock()
	stored, err := disk.nextHeight(space, h)
	if err != nil {
		return err
	}
	return &NotKeptError{Height: h, KeptFrom: min(next, cmp.Or(stored, next))}
}
