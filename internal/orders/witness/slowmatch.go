package witness

// A match cannot be interrupted, and some blocks are slow whatever their cut. If a turn had a fixed length, one such
// block would fail in every turn, for good. So a validator's clocks stop while it matches the turn's first cut. Later
// cuts do not count, or a liar could buy time by asking again. A limit keeps blocks coming even if a match never ends.

import (
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A proposer allows its own match at most firstMatchLimit before it offers an empty block. Each of those in a row doubles the limit.
	firstMatchLimit   = 8 * time.Second
	maxMatchDoublings = 8
)

// A timedMatch is this validator's match of the first cut of a turn. It is immutable.
type timedMatch struct {
	height       unit.Height
	began, ended time.Time // ended is zero while the match runs
	request      *Request
}

// timeMatch notes a match that begins now. The caller calls ended when it ends.
func (d *desk) timeMatch(q *Request) (ended func()) {
	began := time.Now()
	d.of(q.Height).firstMatch.Store(&timedMatch{height: q.Height, began: began, request: q})
	return func() { d.of(q.Height).firstMatch.Store(&timedMatch{q.Height, began, time.Now(), q}) }
}

// matchTime is how long this validator has spent on the proposer's cut for that height.
func (d *desk) matchTime(height unit.Height) time.Duration {
	switch m := d.of(height).firstMatch.Load(); {
	case m == nil || m.height != height:
		return 0
	case m.ended.IsZero():
		return time.Since(m.began)
	default:
		return m.ended.Sub(m.began)
	}
}

// MatchTime is how long this validator has spent on a proposer's first cut for that height, up to the proposer's own limit.
// That includes its match for another who named the cut before, since the block is no quicker to make and send.
func (s *Service) MatchTime(proposer unit.Validator, height unit.Height) time.Duration {
	took, own := s.desks[proposer].matchTime(height), s.desks[proposer].of(height).firstMatch.Load()
	for _, d := range s.seatedDesks() {
		if other := d.of(height).firstMatch.Load(); own != nil && other != nil && own.request.isSameAs(other.request) {
			took = max(took, d.matchTime(height))
		}
	}
	return min(took, s.matchLimit())
}

// IsMatching reports whether this validator is matching a proposer's first cut for the open height. Its limit is twice the
// proposer's own, so that the others are still waiting when the proposer gives up and offers an empty block.
func (s *Service) IsMatching(proposer unit.Validator) bool {
	open := s.Head.Load().Height + 1
	m := s.desks[proposer].of(open).firstMatch.Load()
	return m != nil && m.height == open && m.ended.IsZero() && time.Since(m.began) < 2*s.matchLimit()
}

func (s *Service) matchLimit() time.Duration {
	return firstMatchLimit << min(s.Head.Load().Idle, maxMatchDoublings)
}

// queueTime is how long the match of this validator's own cut has waited for that of an earlier round's. That must not
// use up its allowance, or a proposer that crashed after a heavy cut would cost the next one its turn too.
func (s *Service) queueTime(height unit.Height) (waited time.Duration) {
	own := s.desks[s.Self].of(height).firstMatch.Load()
	for _, d := range s.desks {
		other := d.of(height).firstMatch.Load()
		if own != nil && other != nil && other.height == height && other.began.Before(own.began) && !other.ended.IsZero() {
			waited = max(waited, other.ended.Sub(own.began))
		}
	}
	return min(waited, s.matchLimit()/2) // so that the others are still waiting
}

// withMatchTime returns a context for this validator's own turn at that height. It ends when ctx is cancelled, or when
// both the deadline of ctx and the allowance for its match have passed.
func (s *Service) withMatchTime(ctx context.Context, height unit.Height) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	live := s.serving.Load()
	if !hasDeadline || live == nil {
		return context.WithCancel(ctx)
	}
	timeLeft := func() time.Duration {
		return time.Until(deadline) + min(s.desks[s.Self].matchTime(height), s.matchLimit()+s.queueTime(height))
	}
	turn, end := context.WithCancelCause(live.ctx)
	go func() {
		select {
		case <-ctx.Done():
		case <-turn.Done():
		}
		for errors.Is(ctx.Err(), context.DeadlineExceeded) && turn.Err() == nil && timeLeft() > 0 {
			_ = watch.Sleep(turn, max(timeLeft(), turnPoll))
		}
		end(ctx.Err())
	}()
	return turn, func() { end(nil) }
}
