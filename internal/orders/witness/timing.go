package witness

// This file decides when an early cut is taken.
//
// A block cannot be proposed before its parent has committed. One that is ready sooner only grows stale, and every
// order in the next cut waits that much longer. So the cut is taken just in time for the block to be ready then.
// The votes on a block take much the same time after its proposal has come here, for all proposers of one region.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The next vote is guessed from the last timedBlocks, and from only the newest timedAlike of those whose proposers were
	// of the same region. The next match is guessed from the last timedAlike.
	timedBlocks = 24
	timedAlike  = 3
)

// timing is safe for concurrent use.
type timing struct {
	mu        sync.Mutex
	sketch    sketchTime
	proposal  proposalTime
	votes     []voteTime      // newest first
	witnessed []time.Duration // how long the matches took here, with their saving; newest first
	match     time.Duration   // the last of those, without it
}

// A sketchTime is when the newest sketch came, which may be long before its block is whole.
type sketchTime struct {
	body unit.Hash
	came time.Time
}

// A proposalTime is when the newest block, or its sketch, came.
type proposalTime struct {
	cut    unit.Time
	region string // its proposer's
	came   time.Time
}

// A voteTime is the time from a proposal's coming to its commit here.
type voteTime struct {
	region string
	took   time.Duration
}

func (t *timing) sketched(body unit.Hash, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sketch = sketchTime{body, now}
}

func (t *timing) proposed(header *block.Header, region string, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.proposal.cut == header.Time {
		return
	}
	t.proposal = proposalTime{header.Time, region, now}
	if t.sketch.body == header.Body {
		t.proposal.came = t.sketch.came
	}
}

func (t *timing) committed(cut unit.Time, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.proposal.cut == cut {
		t.votes = withLatest(t.votes, voteTime{t.proposal.region, now.Sub(t.proposal.came)}, timedBlocks)
	}
}

func (t *timing) matched(match, withSaving time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.match, t.witnessed = match, withLatest(t.witnessed, withSaving, timedAlike)
}

func withLatest[T any](newestFirst []T, item T, limit int) []T {
	return append([]T{item}, newestFirst[:min(len(newestFirst), limit-1)]...)
}

// LastMatch is how long this validator took to match the last cut that it witnessed.
func (s *Service) LastMatch() time.Duration {
	s.timing.mu.Lock()
	defer s.timing.mu.Unlock()
	return s.timing.match
}

// nextCut is when to take the cut that follows one which was taken at that time and has not yet committed.
//
// It errs early, since the vote waits for witnesses that are slower than this one. So it goes by the
// quickest of the recent votes, and allows a quarter more than the usual match.
func (t *timing) nextCut(parentCut unit.Time, now time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.votes) == 0 || len(t.witnessed) == 0 {
		return now
	}
	votingBegan, alike := now, t.votes // It may have yet to be proposed.
	if t.proposal.cut == parentCut {
		votingBegan = t.proposal.came
		isElsewhere := func(v voteTime) bool { return v.region != t.proposal.region }
		if ofRegion := slices.DeleteFunc(slices.Clone(t.votes), isElsewhere); len(ofRegion) > 0 {
			alike = ofRegion
		}
	}
	quickVote := alike[0].took
	for _, v := range alike[:min(len(alike), timedAlike)] {
		quickVote = min(quickVote, v.took)
	}
	usualMatch := slices.Sorted(slices.Values(t.witnessed))[len(t.witnessed)/2]
	return votingBegan.Add(quickVote - usualMatch*5/4)
}

// awaitCutTime waits until it is time for the cut after parent, or until parent's height has been decided.
func (s *Service) awaitCutTime(ctx context.Context, parent voter.Head) {
	ctx, cancel := context.WithDeadline(ctx, s.timing.nextCut(parent.State.Time(), time.Now()))
	defer cancel()
	_, _ = s.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= parent.Height })
}
