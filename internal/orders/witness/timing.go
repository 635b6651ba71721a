package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/voter"
)

// timedBlocks is how many recent blocks the time of the next commit is guessed from.
const timedBlocks = 15

// timing decides when an early cut is taken.
//
// A block cannot be proposed before its parent has committed. One that is ready sooner only grows stale, and every
// order in the next cut waits that much longer. So the cut is taken just in time for the block to be ready then.
type timing struct {
	mu         sync.Mutex
	voting     []time.Duration // for each recent block, from when it could be proposed to its commit here; oldest first
	lastCommit time.Time
	match      time.Duration // how long the last match took here
}

func (t *timing) committed(cut, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.voting = append(t.voting, now.Sub(t.votingBegins(cut)))
	t.voting = t.voting[max(len(t.voting)-timedBlocks, 0):]
	t.lastCommit = now
}

// votingBegins is when the next block to commit can be proposed. Its wait for its parent must not count as voting, or
// one cut that came too early would make all later ones as early.
func (t *timing) votingBegins(cut time.Time) time.Time {
	if matched := cut.Add(t.match); matched.After(t.lastCommit) {
		return matched
	}
	return t.lastCommit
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

// nextCut is when to take the cut that follows one which was taken at that time and has not yet committed.
//
// It goes by the quickest quarter of recent votes. The others waited for slow witnesses, who need the cut that much sooner.
func (t *timing) nextCut(parentCut time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.voting) == 0 {
		return parentCut
	}
	quickVote := slices.Sorted(slices.Values(t.voting))[len(t.voting)/4]
	return t.votingBegins(parentCut).Add(quickVote - t.match)
}

// awaitCutTime waits until it is time for the cut after parent, or until parent's height has been decided.
func (s *Service) awaitCutTime(ctx context.Context, parent voter.Head) {
	ctx, cancel := context.WithDeadline(ctx, s.timing.nextCut(parent.State.Time().Clock()))
	defer cancel()
	_, _ = s.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= parent.Height })
}
