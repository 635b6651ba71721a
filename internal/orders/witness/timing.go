package witness

// This file decides when an early cut is taken.
//
// A block cannot be proposed before its parent has committed. One that is ready sooner only grows stale, and every
// order in the next cut waits that much longer. So the cut is taken just in time for the block to be ready then.
// The votes on a block take much the same time after its proposal has come here, for all proposers of one region.
// While every vote is needed they wait for whichever host is slow just then, and only the last step can be foretold.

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
	// stepPoll is how often a proposer looks for the step of the vote that its cut waits for.
	stepPoll = 3 * time.Millisecond
)

// timing is safe for concurrent use.
type timing struct {
	mu        sync.Mutex
	sketch    sketchTime
	proposal  proposalTime
	votes     []voteTime      // newest first
	lastSteps []voteTime      // from the polka to the commit; newest first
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
	height unit.Height
	cut    unit.Time
	region string // its proposer's
	came   time.Time
	polka  time.Time // when this validator saw a quorum's prevotes for it, or zero
}

// A voteTime is the time from a proposal's coming, or its polka, to its commit here.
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
	t.proposal = proposalTime{height: header.Height, cut: header.Time, region: region, came: now}
	if t.sketch.body == header.Body {
		t.proposal.came = t.sketch.came
	}
}

// NotePolka says that a quorum has prevoted for a block at that height.
func (s *Service) NotePolka(height unit.Height) { s.timing.sawPolka(height, time.Now()) }

func (t *timing) sawPolka(height unit.Height, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.proposal.height == height {
		t.proposal.polka = now
	}
}

func (t *timing) committed(cut unit.Time, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.proposal.cut != cut {
		return
	}
	t.votes = withLatest(t.votes, voteTime{t.proposal.region, now.Sub(t.proposal.came)}, timedBlocks)
	if !t.proposal.polka.IsZero() {
		t.lastSteps = withLatest(t.lastSteps, voteTime{t.proposal.region, now.Sub(t.proposal.polka)}, timedBlocks)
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

// nextCut is when to take the cut that follows one which was taken at that time and has not yet committed. While that
// depends on a step which has yet to come, it is after now.
//
// It goes by the last step of the vote that leaves about enough time for the match. It errs early, since the vote waits for
// witnesses that are slower than this one. So it allows a quarter more than the usual match.
func (t *timing) nextCut(parentCut unit.Time, now time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.votes) == 0 || len(t.witnessed) == 0 {
		return now
	}
	parent := proposalTime{came: now} // It may have yet to be proposed.
	if t.proposal.cut == parentCut {
		parent = t.proposal
	}
	match := medianOf(t.witnessed)
	lead := match * 5 / 4
	if steps := timesAlike(t.lastSteps, parent); len(steps) > 0 && medianOf(steps) >= match*3/4 {
		if parent.polka.IsZero() {
			return now.Add(stepPoll)
		}
		return parent.polka.Add(medianOf(steps) - lead)
	}
	if !parent.polka.IsZero() {
		return now
	}
	return parent.came.Add(slices.Min(timesAlike(t.votes, parent)) - lead)
}

// timesAlike lists the newest times of blocks from a proposal's region, or else of any.
func timesAlike(votes []voteTime, p proposalTime) (times []time.Duration) {
	isAlike := func(v voteTime) bool { return p.cut != 0 && v.region == p.region }
	anyWillDo := !slices.ContainsFunc(votes, isAlike)
	for _, v := range votes {
		if len(times) < timedAlike && (anyWillDo || isAlike(v)) {
			times = append(times, v.took)
		}
	}
	return times
}

func medianOf(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

// awaitCutTime waits until it is time for the cut after parent, or until parent's height has been decided, or ctx ends.
func (s *Service) awaitCutTime(ctx context.Context, parent voter.Head) {
	isDecided := func(h voter.Head) bool { return h.Height >= parent.Height }
	for ctx.Err() == nil && !isDecided(s.Head.Load()) {
		now := time.Now()
		left := s.timing.nextCut(parent.State.Time(), now).Sub(now)
		if left <= 0 {
			return
		}
		briefly, cancel := context.WithTimeout(ctx, min(left, stepPoll))
		_, _ = s.Head.Await(briefly, isDecided)
		cancel()
	}
}
