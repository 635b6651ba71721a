package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/serve/readindex"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// The source of blocks has indexWait to give a read index, and as long again to send the blocks up to it.
	indexWait = time.Second
	// A question waits for indexPatience, which leaves time to try a second upstream.
	indexPatience = 3 * indexWait
	// Calls begin at least indexGap apart, or indexRetry after one that has failed.
	// One that is slow holds the next up for at most indexOverlap.
	indexGap      = 4 * time.Millisecond
	indexRetry    = 50 * time.Millisecond
	indexOverlap  = 100 * time.Millisecond
	maxIndexBytes = 16
)

// An IndexAsker gets the observer's read index (see package readindex) from its upstreams.
//
// Nothing proves that an index is high enough, so the highest counts. An answer is as recent as a validator's if the
// source of blocks is honest, or another upstream is honest and prompt. Otherwise it can be as old as the observer's
// own evidence of being current allows. It is safe for concurrent use.
type IndexAsker struct {
	ups     *Upstreams
	head    *watch.Value[voter.Head]
	commits CommitChecker
	wake    chan struct{}

	mu     sync.Mutex
	next   *indexCall  // the one that has not been made yet
	proved unit.Height // the highest block whose commit an upstream has shown with its index
}

// An indexCall is shared by all the questions that arrived while the last was being made.
type indexCall struct {
	done  chan struct{} // the rest is set once this is closed
	from  *upstream
	index unit.Height
	err   error
}

// NewIndexAsker asks nothing until Run.
func NewIndexAsker(ups *Upstreams, head *watch.Value[voter.Head], commits CommitChecker) *IndexAsker {
	return &IndexAsker{
		ups: ups, head: head, commits: commits, wake: make(chan struct{}, 1), next: &indexCall{done: make(chan struct{})},
	}
}

// Confirm returns a read index that was taken after the call began, once the ledger has reached it.
func (a *IndexAsker) Confirm(ctx context.Context) (unit.Height, error) {
	patience, cancel := context.WithTimeout(ctx, indexPatience)
	defer cancel()
	for patience.Err() == nil {
		call := a.request()
		select {
		case <-call.done:
			if call.err == nil && a.reaches(patience, call) {
				return call.index, nil
			}
		case <-patience.Done():
		}
	}
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	return 0, readindex.ErrUnconfirmed
}

func (a *IndexAsker) request() *indexCall {
	a.mu.Lock()
	defer a.mu.Unlock()
	select {
	case a.wake <- struct{}{}:
	default:
	}
	return a.next
}

// reaches waits for the ledger to reach a call's index. A source that does not send that block is left.
func (a *IndexAsker) reaches(ctx context.Context, call *indexCall) bool {
	awhile, cancel := context.WithTimeout(ctx, indexWait)
	defer cancel()
	_, err := a.head.Await(awhile, func(head voter.Head) bool { return head.Height >= call.index })
	if err != nil && ctx.Err() == nil {
		a.leave(call.from, errors.New("it has not sent the newest block"))
	}
	return err == nil
}

func (a *IndexAsker) leave(u *upstream, why error) {
	if a.ups.hasOther(u) {
		a.ups.leave(u, why)
	}
}

// Run makes the calls that questions wait for, until ctx ends.
func (a *IndexAsker) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-a.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		a.mu.Lock()
		call := a.next
		a.next = &indexCall{done: make(chan struct{})}
		a.mu.Unlock()

		calls.Go(func() { a.ask(ctx, call) })
		pause := indexGap
		select {
		case <-call.done:
			if call.err != nil {
				pause = indexRetry
			}
		case <-time.After(indexOverlap):
		}
		if err := watch.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// ask makes a call, and then judges the source by how soon the ledger has reached the index that it named.
// Questions cannot be left to judge that, since they may give up first.
func (a *IndexAsker) ask(ctx context.Context, call *indexCall) {
	timely, cancel := context.WithTimeout(ctx, lateAfter)
	defer cancel()
	call.from = a.ups.source.Load()
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() { a.askOthers(ctx, call.from) })
	named, err := askIndex(ctx, call.from)
	if err != nil {
		call.err = err
		a.leave(call.from, fmt.Errorf("asked for the newest height: %w", err))
		close(call.done)
		return
	}
	others.Wait()
	call.index = max(named, a.knownHeight())
	close(call.done)
	_, _ = a.head.Await(timely, func(head voter.Head) bool { return head.Height >= named }) // timely tells how it ended
	if errors.Is(timely.Err(), context.DeadlineExceeded) && a.ups.hasRested(call.from) {
		a.leave(call.from, errors.New("it is slow to confirm the newest block"))
	}
}

func askIndex(ctx context.Context, u *upstream) (unit.Height, error) {
	answer, err := u.call(ctx, indexWait, "/index", nil, maxIndexBytes)
	if err != nil {
		return 0, err
	}
	index, err := wire.DecodeMessage[readIndex](answer)
	if err != nil {
		return 0, err
	}
	return unit.Height(*index), nil
}

// readIndex is the answer of /index.
type readIndex unit.Height

func (m *readIndex) Append(b []byte) []byte { return wire.AppendUint(b, unit.Height(*m)) }
func (m *readIndex) Read(r *wire.Reader)    { *m = readIndex(wire.Uint[unit.Height](r)) }

func (s *Server) serveIndex(c *call) error {
	height, err := s.Source.Confirm(c.ctx)
	if err != nil {
		return err
	}
	index := readIndex(height)
	return c.reply(index.Append(nil))
}
