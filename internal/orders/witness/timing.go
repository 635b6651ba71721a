package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
)

// timedBlocks is how many recent blocks the time of the next commit is guessed from.
const timedBlocks = 15

// timing decides when an early cut is taken.
//
// A block cannot be proposed before its parent has committed. One that is ready sooner only grows stale, and every
// order in the next cut waits that much longer. So the cut is taken just in time for the block to be ready then.
type timing struct {
	mu       sync.Mutex
	toCommit []time.Duration // from each recent block's cut to its commit here, oldest first
	match    time.Duration   // how long the last match took here
	overhead time.Duration   // how much longer than its match this validator's last block took to make
}

// follow times each commit until ctx ends.
func (t *timing) follow(ctx context.Context, heads *watch.Value[voter.Head]) error {
	var last voter.Head
	for {
		head, err := heads.Await(ctx, func(h voter.Head) bool { return h.Height > last.Height })
		if err != nil {
			return err
		}
		last = head
		if head.Idle == 0 {
			t.committed(time.Since(head.State.Time().Clock()))
		}
	}
}

func (t *timing) committed(sinceCut time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.toCommit = withNewest(t.toCommit, sinceCut)
}

func withNewest(recent []time.Duration, newest time.Duration) []time.Duration {
	recent = append(recent, newest)
	return recent[max(len(recent)-timedBlocks, 0):]
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

func (t *timing) matched(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.match = took
}

// LastMatch is how long this validator took to match the last cut that it witnessed.
func (s *Service) LastMatch() time.Duration {
	s.timing.mu.Lock()
	defer s.timing.mu.Unlock()
	return s.timing.match
}

func (t *timing) roundEnded(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overhead = max(took-t.match, 0)
}

// nextCut is when to take the cut that follows one which was taken at that time and has not yet committed.
func (t *timing) nextCut(parentCut time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.toCommit) == 0 {
		return parentCut
	}
	return parentCut.Add(median(t.toCommit) - t.match - t.overhead)
}

// awaitCutTime waits until it is time for the cut after parent, or until parent's height has been decided.
func (s *Service) awaitCutTime(ctx context.Context, parent voter.Head) {
	ctx, cancel := context.WithDeadline(ctx, s.timing.nextCut(parent.State.Time().Clock()))
	defer cancel()
	_, _ = s.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= parent.Height })
}
