// Package coldstore is the place, off a node's own disk, to which it moves its old volumes: a folder or an S3 bucket.
//
// Nothing that a store says is believed. A file counts as stored only once it has been read back whole from the
// store that the node has adopted, and whoever reads a part of one checks that part against a hash that the node has kept.
// Nothing is ever deleted from a store.
//
// A store may be slow or down, so every call has a deadline, and reads fail at once while it is known to be down.
package coldstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

const (
	// readWait is how long a read may take, its wait for a turn included. It has a second more for each readBytesPerSecond.
	readWait           = 3 * time.Second
	readBytesPerSecond = 4 << 20
	// maxReads bounds the reads in progress, and so what clients can make a node spend on its store.
	maxReads = 16
	// restAfterTimeout is how long reads are refused untried once one has run out of time.
	restAfterTimeout = 2 * time.Second
	// retryEvery is how often Persist tries again.
	retryEvery = time.Second
)

// ErrUnavailable says that something is kept in the store, and cannot be had from it now. It is no sign of damage to the
// node's own disk. Clients are shown it, so it leaves the cause to Status and the log.
var ErrUnavailable = refusal.Errorf(refusal.CatchingUp, "that is in this node's cold store, which cannot give it now; ask another")

// ErrLost is the ErrUnavailable of a store that gives other things. So waiting will not help.
var ErrLost = fmt.Errorf("%w", ErrUnavailable)

// ErrBusy is the ErrUnavailable of a read that was throttled, cut off or out of time, which says nothing of the file.
var ErrBusy = fmt.Errorf("%w", ErrUnavailable)

// busy marks a Backend's error for which Try returns ErrBusy.
type busy struct{ error }

func (b busy) Unwrap() error { return b.error }

// IsDown reports whether err says that the store may give it later.
func IsDown(err error) bool { return errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrLost) }

// A Backend holds files by name. Its methods are called concurrently.
type Backend interface {
	// Put stores a whole file, or leaves none.
	Put(ctx context.Context, name string, content *io.SectionReader) error
	// Get reads a range of a file. Its error, or that of the first read, wraps fs.ErrNotExist if there is no such file.
	Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
}

// A Store is a Backend that is not trusted. It is safe for concurrent use.
type Store struct {
	backend Backend
	logger  *slog.Logger
	reads   chan struct{}
	hung    hungReads
	saving  chan struct{}
	uploads map[string]upload // belongs to whoever holds the place in saving
	id      atomic.Pointer[ID]

	mu         sync.Mutex
	status     Status
	restsUntil time.Time
}

// Status is how a store has been doing since the start.
type Status struct {
	Failures              uint64
	SaveError, ReadError  error // of the last such call
	SavedBytes, ReadBytes uint64
}

// New makes no call to the backend, so a node starts whether or not that is up.
func New(backend Backend, logger *slog.Logger) *Store {
	return &Store{
		backend: backend, logger: logger,
		reads: make(chan struct{}, maxReads), saving: make(chan struct{}, 1), uploads: map[string]upload{},
	}
}

// Status never waits for the backend.
func (s *Store) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status
}

// Read returns a range of a file if isTrue accepts it, and otherwise ErrUnavailable.
func (s *Store) Read(ctx context.Context, name string, offset, length int64, isTrue func([]byte) bool) ([]byte, error) {
	part, err := s.Try(ctx, name, offset, length, isTrue)
	if err != nil {
		return nil, ErrUnavailable
	}
	return part, nil
}

// Try is Read for a caller that judges the file by the result. Its error may be ErrBusy.
func (s *Store) Try(ctx context.Context, name string, offset, length int64, isTrue func([]byte) bool) ([]byte, error) {
	if s.isResting() {
		return nil, ErrBusy
	}
	part := make([]byte, length)
	err := within(ctx, readWait+time.Duration(length/readBytesPerSecond)*time.Second, s.reads, func(ctx context.Context) error {
		return s.hung.read(ctx, name, func() error { return s.fill(ctx, part, name, offset, isTrue) })
	})
	if ctx.Err() != nil {
		return nil, ErrBusy
	}
	if errors.Is(err, context.DeadlineExceeded) {
		s.rest()
		err = busy{err}
	}
	_, isBusy := errors.AsType[busy](err)
	if err := s.note("read", name, err, &s.status.ReadError, &s.status.ReadBytes, length); isBusy {
		return nil, ErrBusy
	} else if err != nil {
		return nil, err
	}
	return part, nil
}

func (s *Store) fill(ctx context.Context, part []byte, name string, offset int64, isTrue func([]byte) bool) error {
	stored, err := s.backend.Get(ctx, name, offset, int64(len(part)))
	if err != nil {
		return err
	}
	defer stored.Close()
	if _, err = io.ReadFull(stored, part); err == nil && !isTrue(part) {
		return errWrongBytes
	}
	return err
}

func (s *Store) isResting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.restsUntil)
}

func (s *Store) rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.restsUntil = time.Now().Add(restAfterTimeout)
}

// note records the result of a call in two fields of the status, and logs the first of a run of failures.
func (s *Store) note(verb, name string, err error, last *error, total *uint64, size int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		*last = nil
		*total += uint64(size)
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("it is not there: %w", err)
	}
	if *last == nil {
		s.logger.Warn("the cold store has failed", "to", verb, "file", name, "err", err)
	}
	*last = fmt.Errorf("%s %s: %w", verb, name, err)
	s.status.Failures++
	return ErrUnavailable
}

// within makes a call once there is a place for it, and gives it up after a time. A call into a mounted folder can hang
// whatever its context says. It then keeps its place, so that such calls cannot pile up.
func within(ctx context.Context, wait time.Duration, places chan struct{}, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	select {
	case places <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		defer func() { <-places }()
		done <- call(ctx)
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Persist repeats background work for as long as it fails with ErrUnavailable, so that a store never stops a node.
func Persist(ctx context.Context, work func() error) error {
	for {
		if err := work(); !errors.Is(err, ErrUnavailable) {
			return err
		}
		if err := watch.Sleep(ctx, retryEvery); err != nil {
			return err
		}
	}
}
