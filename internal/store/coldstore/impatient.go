package coldstore

// This file gives up on a store that has stopped moving, for a command that an operator is waiting for.

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// stallWait is how long a call may go without a byte, or without a name in a list.
const stallWait = 10 * time.Second

// ErrStalled says that a store has given nothing for too long.
var ErrStalled = errors.New("it has stopped answering")

// Impatient returns a store whose lists and reads fail once they stop moving, however long they take while they move.
// After the first such failure all fail at once, so a store that hangs costs one wait.
func Impatient(store Lister) Lister { return &impatient{Lister: store} }

type impatient struct {
	Lister
	hasStalled atomic.Bool
}

// progressKey is that of a context's func(), which a List calls for each name.
type progressKey struct{}

func noteProgress(ctx context.Context) {
	if note, isWanted := ctx.Value(progressKey{}).(func()); isWanted {
		note()
	}
}

// whileMoving abandons a call that stalls, since one into a mounted folder can hang whatever its context says.
func whileMoving[T any](ctx context.Context, s *impatient, call func(context.Context) (T, error)) (none T, _ error) {
	if s.hasStalled.Load() {
		return none, ErrStalled
	}
	type result struct {
		value T
		err   error
	}
	done, stall := make(chan result, 1), time.NewTimer(stallWait)
	defer stall.Stop()
	go func() {
		value, err := call(context.WithValue(ctx, progressKey{}, func() { stall.Reset(stallWait) }))
		done <- result{value, err}
	}()
	select {
	case r := <-done:
		return r.value, r.err
	case <-ctx.Done():
		return none, ctx.Err()
	case <-stall.C:
		s.hasStalled.Store(true)
		return none, ErrStalled
	}
}

func (s *impatient) List(ctx context.Context, folder string) (map[string]int64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return whileMoving(ctx, s, func(ctx context.Context) (map[string]int64, error) { return s.Lister.List(ctx, folder) })
}

func (s *impatient) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	file, err := whileMoving(ctx, s, func(ctx context.Context) (io.ReadCloser, error) { return s.Lister.Get(ctx, name, offset, length) })
	if err != nil {
		cancel()
		return nil, err
	}
	return &impatientFile{ctx: ctx, cancel: cancel, store: s, file: file}, nil
}

type impatientFile struct {
	ctx    context.Context
	cancel context.CancelFunc
	store  *impatient
	file   io.ReadCloser
	buffer []byte // A read that has been abandoned may still write to it.
}

func (f *impatientFile) Read(p []byte) (int, error) {
	if len(f.buffer) < len(p) {
		f.buffer = make([]byte, len(p))
	}
	buffer := f.buffer[:len(p)]
	n, err := whileMoving(f.ctx, f.store, func(context.Context) (int, error) { return f.file.Read(buffer) })
	return copy(p, buffer[:n]), err
}

func (f *impatientFile) Close() error {
	f.cancel()
	go f.file.Close() // It may wait for a read that hangs.
	return nil
}
