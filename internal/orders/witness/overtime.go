package witness

// A match cannot be interrupted, and some blocks are slow whatever their cut. If a turn had a fixed length, one such
// block would fail in every turn, for good. So a turn gets overtime while its cut is being matched. The proposer, the
// deadline and the engine's timeout all allow for it.
//
// Only real work earns overtime. A validator counts its own match, and believes others only as far as over a third of
// the power agrees. So a turn in which nothing is matched is as short as ever, however many blocks have been empty.
// Those only raise the limit, which keeps blocks coming even if a match never ends.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A match of up to ordinaryMatch fits in any turn. A witness reports a longer one every progressInterval.
	ordinaryMatch    = 750 * time.Millisecond
	progressInterval = 250 * time.Millisecond
	// The overtime is overtimeFactor times the rest of the match, since the slowest witness that is needed may take that much longer.
	overtimeFactor = 2

	// A proposer takes at most firstOvertimeLimit before it offers an empty block. Each of those in a row doubles the limit.
	firstOvertimeLimit   = 8 * time.Second
	maxOvertimeDoublings = 8
)

// matchTimes holds what each witness has last reported of one proposer's cuts. It is safe for concurrent use.
type matchTimes struct {
	mu      sync.Mutex
	reports map[unit.Validator]progress
}

func (m *matchTimes) note(witness unit.Validator, p *progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.reports == nil {
		m.reports = map[unit.Validator]progress{}
	}
	m.reports[witness] = *p
}

// credible is the longest that an honest validator is known to have spent on the proposer's cut for that height.
func (m *matchTimes) credible(validators genesis.Validators, self unit.Validator, height unit.Height) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	var witnesses []unit.Validator
	for v, report := range m.reports {
		if report.Height == height {
			witnesses = append(witnesses, v)
		}
	}
	slices.SortFunc(witnesses, func(a, b unit.Validator) int { return cmp.Compare(m.reports[b].Took, m.reports[a].Took) })
	var power int64
	for _, v := range witnesses {
		power += validators[v].Power
		if v == self || power >= validators.OneHonest() {
			return m.reports[v].Took.Duration()
		}
	}
	return 0
}

func (s *Service) onProgress(from unit.Validator, p *progress) {
	const longest = 24 * 3600 * unit.Second // so that no product overflows
	if int(p.Proposer) < len(s.desks) && p.Took >= 0 && p.Took <= longest {
		s.desks[p.Proposer].matchTimes.note(from, p)
	}
}

// reportProgress tells every validator of a match that begins now, for as long as it is slow. The caller calls ended when it ends.
func (d *desk) reportProgress(height unit.Height) (ended func()) {
	began := time.Now()
	matching, ended := context.WithCancel(context.Background())
	go func() {
		for wait := ordinaryMatch; watch.Sleep(matching, wait) == nil; wait = progressInterval {
			p := &progress{Height: height, Proposer: d.proposer, Took: unit.Time(time.Since(began).Microseconds())}
			d.onProgress(d.Self, p)
			d.Control.Broadcast(mesh.KindProgress, p.Append(nil))
		}
	}()
	return ended
}

// Overtime is how much longer than usual a proposer's block of that height is worth waiting for. Its limit is twice
// the proposer's own, so that the others are still waiting when the proposer gives up and offers an empty block.
func (s *Service) Overtime(proposer unit.Validator, height unit.Height) time.Duration {
	took := s.desks[proposer].matchTimes.credible(s.Genesis.Validators, s.Self, height)
	return min(overtimeFactor*max(took-ordinaryMatch, 0), 2*s.overtimeLimit())
}

func (s *Service) overtimeLimit() time.Duration {
	return firstOvertimeLimit << min(s.Head.Load().Idle, maxOvertimeDoublings)
}

// timeLeftKey finds the function by which a context of withOvertime says how long it has left.
type timeLeftKey struct{}

// withOvertime returns a context for this validator's own turn at that height. It ends when ctx is cancelled, or when
// both the deadline of ctx and the overtime have passed.
func (s *Service) withOvertime(ctx context.Context, height unit.Height) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	live := s.serving.Load()
	if !hasDeadline || live == nil {
		return context.WithCancel(ctx)
	}
	timeLeft := func() time.Duration {
		left := time.Until(deadline) + s.Overtime(s.Self, height)
		if s.desks[s.Self].matchingFirst.Load() {
			left = max(left, progressInterval) // A match that began late has yet to earn its overtime.
		}
		return min(left, time.Until(deadline)+s.overtimeLimit())
	}
	turn, end := context.WithCancelCause(context.WithValue(live.ctx, timeLeftKey{}, timeLeft))
	go func() {
		select {
		case <-ctx.Done():
		case <-turn.Done():
		}
		for errors.Is(ctx.Err(), context.DeadlineExceeded) && turn.Err() == nil && timeLeft() > 0 {
			_ = watch.Sleep(turn, timeLeft())
		}
		end(ctx.Err())
	}()
	return turn, func() { end(nil) }
}

// hasTimeToRetry reports whether a turn has time left for another attempt.
func hasTimeToRetry(ctx context.Context) bool {
	timeLeft, isLimited := ctx.Value(timeLeftKey{}).(func() time.Duration)
	return !isLimited || timeLeft() >= retryTime
}
