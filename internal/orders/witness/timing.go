package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The time of the next commit is guessed from the last timedTurns of its proposer, or else from the last timedBlocks of all.
const timedTurns, timedBlocks = 3, 15

// timing decides when an early cut is taken.
//
// A block cannot be proposed before its parent has committed. One that is ready sooner only grows stale, and every
// order in the next cut waits that much longer. So the cut is taken just in time for the block to be ready then.
//
// How long a block takes from its proposal to its commit here is set by the distances, so it differs much from one proposer
// to another, and little from one turn to the next. The age of its cut says less, since that includes any wait for its own parent.
type timing struct {
	mu                sync.Mutex
	lastMatched, open voting                             // open is the last whose proposal has come
	votes             map[unit.Validator][]time.Duration // by proposer: from its recent proposals to their commits here
	toCommit          []time.Duration                    // from each recent block's cut to its commit here, oldest first
	match             time.Duration                      // how long the last match took here
	overhead          time.Duration                      // how much longer than its match this validator's last block took to make
}

// A voting is a block that this validator has matched.
type voting struct {
	height   unit.Height
	proposer unit.Validator
	began    time.Time // when its proposal came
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
			t.committed(head.Height, head.State.Time().Clock(), time.Now())
		}
	}
}

func (t *timing) committed(height unit.Height, cut, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.toCommit = withNewest(t.toCommit, now.Sub(cut), timedBlocks)
	if v := t.open; v.height == height {
		if t.votes == nil {
			t.votes = map[unit.Validator][]time.Duration{}
		}
		t.votes[v.proposer] = withNewest(t.votes[v.proposer], now.Sub(v.began), timedTurns)
	}
}

func withNewest(recent []time.Duration, newest time.Duration, most int) []time.Duration {
	recent = append(recent, newest)
	return recent[max(len(recent)-most, 0):]
}

// median takes the lower of two middles, since a delay is likelier than a haste.
func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[(len(times)-1)/2]
}

func (t *timing) matched(height unit.Height, proposer unit.Validator, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.match = took
	t.lastMatched = voting{height: height, proposer: proposer}
}

func (t *timing) proposed(height unit.Height, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lastMatched.height == height {
		t.open = t.lastMatched
		t.open.began = now
	}
}

func (t *timing) roundEnded(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overhead = max(took-t.match, 0)
}

// nextCut is when to take the cut that follows the block of that height and cut, which has not yet committed.
func (t *timing) nextCut(parent unit.Height, parentCut time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	making := t.match + t.overhead
	if votes := t.votes[t.open.proposer]; t.open.height == parent && len(votes) > 0 {
		return t.open.began.Add(median(votes) - making)
	}
	if len(t.toCommit) == 0 {
		return parentCut
	}
	return parentCut.Add(median(t.toCommit) - making)
}

// NoteProposal says that the votes on a block of that height are beginning.
func (s *Service) NoteProposal(height unit.Height) { s.timing.proposed(height, time.Now()) }

// awaitCutTime waits until it is time for the cut after parent, or until parent's height has been decided.
func (s *Service) awaitCutTime(ctx context.Context, parent voter.Head) {
	ctx, cancel := context.WithDeadline(ctx, s.timing.nextCut(parent.Height, parent.State.Time().Clock()))
	defer cancel()
	_, _ = s.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= parent.Height })
}
