// Package conduct remembers how the other validators have behaved: the evidence
// of their lies, and whose turn to propose is not worth waiting for.
//
// Passing over a proposer costs two nil votes, where waiting for it costs a
// timeout. So a wrong judgement here costs a little time and nothing
// else. Nobody is ever removed from the validator set, or loses its vote.
package conduct

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A proposer that has wasted a turn is passed over for firstPenalty. That is short, since it may only have been
	// restarting. The penalty grows by penaltyGrowth, up to longestPenalty, if it wastes another within probation of
	// its return.
	firstPenalty   = 15 * time.Second
	penaltyGrowth  = 8
	longestPenalty = 32 * time.Minute
	probation      = 10 * time.Minute
	// liePenalty is how long a validator is passed over after a proven lie.
	liePenalty = 10 * time.Minute
)

// Standing is this validator's own opinion of proposers. It reads no clock, and is safe for concurrent use.
type Standing struct {
	// IsStarved, if set, reports whether this validator's host is so short of processors that it loses turns with no
	// liar's help; see gossip/starved.go. Set it before any other use.
	IsStarved func() bool

	validators genesis.Validators

	mu        sync.Mutex
	records   []record
	turn      turn
	own       ownTurn
	decided   unit.Height
	decidedAt time.Time
	lastMaker unit.Validator

	row                 row
	wasInARow           bool  // when the last block was decided, by when the next cut may have been taken
	wastedInARow        int   // turns, since the last block with a cut
	wastedPower         int64 // of their proposers
	doublings           int   // of the deadline
	blocksSinceDoubling int
	lastPenalty         time.Time
}

type record struct {
	wait    sample        // for its last block, leaving out what was excused
	reading sample        // of its last cut
	work    sample        // to read and match its last cut
	wasted  time.Duration // on its turns that gave no block with a cut, since its last useful one
	asked   unit.Height   // the last height for which it asked for witnesses
	silent  bool          // it let its last turn pass without asking

	isUnfit bool // when Shortfall was last called, it was down or said that its book trails
	isInRow bool // its turn is one of those of the row
	// helpedToDouble says that it was unfit when the deadline doubled, and that the deadline is still doubled.
	helpedToDouble bool

	// These are about the time since the last block with a cut.
	hasWasted bool // it has been penalised for a wasted turn
	wasUnfit  bool // it has been unfit

	sentence
	earlier     sentence // the one before
	isPardoned  bool     // the earlier sentence returns when trading resumes; see warning.go
	warnedUntil time.Time
	// carefulUntil is when it is sure to have stopped taking careful cuts of its own accord.
	carefulUntil time.Time
	liarUntil    time.Time
}

// A sentence is a validator's last penalty.
type sentence struct {
	penalty      time.Duration // its length
	overdueUntil time.Time     // its end
	forgiven     bool          // it was cut short
}

// NewStanding trusts everyone.
func NewStanding(validators genesis.Validators) *Standing {
	return &Standing{validators: validators, records: make([]record, len(validators))}
}

// Asked notes that v has begun a witness round in its turn. A proposer does so
// even in a turn that is passed over, which is how a silent one gets back in.
func (s *Standing) Asked(v unit.Validator, height unit.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[v].asked, s.records[v].silent = height, false
}

// Lied notes a proven lie.
func (s *Standing) Lied(v unit.Validator, when time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := &s.records[v]; when.Add(liePenalty).After(r.liarUntil) {
		r.liarUntil = when.Add(liePenalty)
	}
}

// IsLiar reports whether v has lately been caught in a lie.
func (s *Standing) IsLiar(v unit.Validator, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.records[v].liarUntil)
}

// Overdue notes that v's block did not come in time.
func (s *Standing) Overdue(v unit.Validator, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.penalize(v, now)
}

func (s *Standing) penalize(v unit.Validator, now time.Time) {
	r := &s.records[v]
	sameTurn := false // One turn can be found wanting twice, and its penalty must not grow for that.
	if s.turn.height != 0 && s.turn.proposer == v {
		sameTurn = s.turn.penalized
		s.turn.penalized = true
	}
	if !sameTurn {
		r.earlier = r.sentence
		r.isPardoned = false
	}
	switch {
	case sameTurn, now.Before(r.overdueUntil):
	case now.Before(r.overdueUntil.Add(probation)):
		r.penalty = min(penaltyGrowth*r.penalty, longestPenalty)
	default:
		r.penalty = firstPenalty
	}
	r.overdueUntil = now.Add(r.penalty)
	r.forgiven = false
	r.wasted = 0
	s.lastPenalty = now
	s.forgiveExcess(now)
}

// forgiveExcess keeps the power that is under a penalty below a third, since any more must include an honest
// validator. It forgives those whose penalties end soonest. To forgive all would give every liar another turn.
//
// Whoever is forgiven stays on probation. Otherwise a liar's penalty would always be the shortest,
// and so be forgiven at once, for as long as a third of the others had longer ones.
func (s *Standing) forgiveExcess(now time.Time) {
	for {
		var power int64
		var soonest *record
		for v := range s.records {
			r := &s.records[v]
			if !now.Before(r.overdueUntil) {
				continue
			}
			power += s.validators[v].Power
			if soonest == nil || r.overdueUntil.Before(soonest.overdueUntil) {
				soonest = r
			}
		}
		if power < s.validators.OneHonest() {
			return
		}
		soonest.overdueUntil = now
		soonest.forgiven = true
	}
}

// suspects has a bit set for each validator that this one would pass over.
func (s *Standing) suspects(now time.Time) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	bits := make([]byte, (len(s.records)+7)/8)
	for v, r := range s.records {
		if r.silent || now.Before(r.overdueUntil) || now.Before(r.liarUntil) {
			bits[v/8] |= 1 << (v % 8)
		}
	}
	return bits
}
