package conduct

// Liars whose turns are adjacent stop trading for as long as those turns last. A *row* is the turns since the last block
// that let trading go on, for as long as all of them may be liars'. In a row nobody gets time that an honest proposer
// can do without, and proposers choose cuts that liars cannot spoil. Once the row has outgrown the liars, or if a third of
// the power is unfit, or this host is starved, something else is wrong, and the usual allowances return.

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// voteGrace is how long after a round's deadline its votes are still waited for. In a row it is half as long.
	voteGrace = 200 * time.Millisecond
	// Validators that are unfit lengthen the deadline for only the first lengthenedTurns of a row. They may be liars that
	// will be back for their own turns.
	lengthenedTurns = 2
	// maxSkipTime is the most of a turn in a row that the skipping of the rounds before it can use up.
	maxSkipTime = 100 * time.Millisecond
)

// A row counts the turns since the last block with a fresh cut.
type row struct {
	turns int
	power int64 // of their proposers, each counted once
}

func (s *Standing) extendRow(v unit.Validator) {
	s.row.turns++
	if !s.records[v].isInRow {
		s.row.power += s.validators[v].Power
	}
	s.records[v].isInRow = true
}

func (s *Standing) endRow() {
	s.row = row{}
	for v := range s.records {
		s.records[v].isInRow = false
	}
}

// IsInARow reports whether the last turn was of no use or the open one is overdue, and liars may be all that is wrong.
func (s *Standing) IsInARow() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (s.row.turns > 0 || s.turn.penalized) && s.liarsMayBeToBlame()
}

func (s *Standing) liarsMayBeToBlame() bool {
	third := s.validators.OneHonest()
	unfit := s.powerOf(func(r *record) bool { return r.isUnfit })
	return s.row.power <= third && unfit < third && !s.isStarved()
}

func (s *Standing) isStarved() bool { return s.IsStarved != nil && s.IsStarved() }

// VoteGrace is how long after a round's deadline to wait for more votes, when those that have come disagree.
func (s *Standing) VoteGrace() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.row.turns > 0 && s.liarsMayBeToBlame() {
		return voteGrace / 2
	}
	return voteGrace
}

// allowedWait is the multiple of the median proposer's wait that a turn may take. In a row it is half as much. Liars
// can raise the median by not voting or witnessing, so that every honest block waits for the farthest validator.
func (s *Standing) allowedWait() time.Duration {
	wait := lateFactor * s.medianWait()
	if s.row.turns > 0 && s.liarsMayBeToBlame() {
		return wait / 2
	}
	return wait
}

// hasJustWasted reports whether v wasted its turn on the last block, and the others' suspicions may still be on their way.
// If that was not its height's first round, v may have the next turn too.
func (s *Standing) hasJustWasted(v unit.Validator, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.records[v]
	isNews := v == s.lastMaker && now.Sub(s.decidedAt) < leastDeadline
	return isNews && r.isInRow && s.liarsMayBeToBlame()
}

// skipTime is how much of the awaited turn went by while earlier rounds were skipped. In a row, each height may begin with
// the liar that made its parent, and to pass that one over takes a journey. The next proposer is at work meanwhile.
func (s *Standing) skipTime() time.Duration {
	sinceParent := s.turn.began.Sub(s.decidedAt)
	isFirstAwaited := s.turn.height != 0 && sinceParent < leastDeadline
	if !isFirstAwaited || s.row.turns == 0 || !s.liarsMayBeToBlame() {
		return 0
	}
	return min(max(sinceParent, 0), maxSkipTime)
}

// hasEarnedTheDoublings reports whether the awaited proposer helped to double the deadline by being unfit. If a third
// of the power did, the liars cannot be all of them.
func (s *Standing) hasEarnedTheDoublings() bool {
	helped := func(r *record) bool { return r.helpedToDouble }
	return s.turn.height != 0 && helped(&s.records[s.turn.proposer]) && s.powerOf(helped) < s.validators.OneHonest()
}

func (s *Standing) powerOf(counts func(*record) bool) (power int64) {
	for v := range s.records {
		if counts(&s.records[v]) {
			power += s.validators[v].Power
		}
	}
	return power
}
