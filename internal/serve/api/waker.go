package api

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A waker wakes the sessions of the accounts that a block concerns. Most blocks do not concern
// most accounts, and their sessions sleep on.
//
// It only decides when a session looks at the archive. What the session then sends follows from its own
// cursors, so a wake-up that is missed delays news until the session's quiet time is over, and loses none.
type waker struct {
	archive *archive.Archive

	mu       sync.Mutex
	sleepers map[unit.Address]map[chan struct{}]bool
	stop     context.CancelFunc // ends the goroutines, which run only while there are sleepers
	closed   chan struct{}      // is closed when the archive is
	onClose  sync.Once
}

func newWaker(a *archive.Archive) *waker {
	return &waker{archive: a, sleepers: map[unit.Address]map[chan struct{}]bool{}, closed: make(chan struct{})}
}

// join returns a channel that receives whenever the archive has new fills or outcomes of an account.
func (w *waker) join(account unit.Address) (news <-chan struct{}, leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.sleepers) == 0 {
		ctx, stop := context.WithCancel(context.Background())
		w.stop = stop
		height := max(w.archive.Height(), 1)
		go w.follow(ctx, height, w.wakeForFills)
		go w.follow(ctx, height, w.wakeForOutcomes)
	}
	if w.sleepers[account] == nil {
		w.sleepers[account] = map[chan struct{}]bool{}
	}
	channel := make(chan struct{}, 1)
	w.sleepers[account][channel] = true
	return channel, func() { w.leave(account, channel) }
}

func (w *waker) leave(account unit.Address, channel chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sleepers[account], channel)
	if len(w.sleepers[account]) == 0 {
		delete(w.sleepers, account)
	}
	if len(w.sleepers) == 0 {
		w.stop()
	}
}

// follow calls wakeFor with each block in turn. If that fails, it goes on from the next block to be committed.
func (w *waker) follow(ctx context.Context, height unit.Height, wakeFor func(context.Context, *archive.Record) error) {
	for ctx.Err() == nil {
		err := contain.Panics(func() error {
			record, err := w.awaitBlock(ctx, height)
			if err != nil {
				return err
			}
			return wakeFor(ctx, record)
		})
		if errors.Is(err, contain.ErrPanicked) {
			slog.Error("waking sessions", "height", height, "err", err)
		}
		switch {
		case errors.Is(err, archive.ErrClosed):
			w.onClose.Do(func() { close(w.closed) })
			return
		case err != nil:
			height = w.archive.Height() + 1
		default:
			height++
		}
	}
}

func (w *waker) awaitBlock(ctx context.Context, height unit.Height) (*archive.Record, error) {
	if err := w.archive.AwaitBlock(ctx, height); err != nil {
		return nil, err
	}
	return w.archive.Block(height)
}

func (w *waker) wakeForFills(_ context.Context, record *archive.Record) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Takers go first, since they are the ones who wait for an answer.
	for i := range record.Fills {
		w.wake(record.Fills[i].Taker.Account)
	}
	for i := range record.Fills {
		w.wake(record.Fills[i].Maker.Account)
	}
	return nil
}

func (w *waker) wakeForOutcomes(ctx context.Context, record *archive.Record) error {
	patience, cancel := context.WithTimeout(ctx, maxBookLag)
	defer cancel()
	if err := w.archive.AwaitOutcomes(patience, record.Height); err != nil {
		return err
	}
	outcomes, err := w.archive.Outcomes(record)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range outcomes.Statements {
		w.wake(outcomes.Statements[i].Account)
	}
	return nil
}

// wake needs w.mu.
func (w *waker) wake(account unit.Address) {
	for channel := range w.sleepers[account] {
		select {
		case channel <- struct{}{}:
		default:
		}
	}
}
