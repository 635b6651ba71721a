// Package conduct remembers how the other validators have behaved: the evidence
// of their lies, and whose turn to propose is not worth waiting for.
//
// Passing over a proposer costs two nil votes, where waiting for it costs a
// timeout. So a wrong judgement here costs a little time and nothing
// else. Nobody is ever removed from the validator set, or loses its vote.
package conduct

import (
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A proposer's first act is to ask for witnesses. One that has not, this
	// long after its block was due, is frozen, catching up or stalling.
	askWithin = time.Second
	// A block is late if it was due for this long, and for lateFactor times as
	// long as the median proposer's. So a slow network makes nobody late.
	lateAfter  = 1500 * time.Millisecond
	lateFactor = 3
	// An empty block is late much sooner. A prompt one costs no more than passing over.
	emptyLateAfter = 500 * time.Millisecond
	// How long a validator's turns are passed over, after it wasted one, and
	// after a proven lie.
	overduePenalty = 2 * time.Minute
	liePenalty     = 10 * time.Minute
)

// Standing is this validator's own opinion of proposers. It reads no clock, and is safe for concurrent use.
type Standing struct {
	validators genesis.Validators

	mu      sync.Mutex
	records []record
	awaited turn // the last that Awaiting was told of
}

type turn struct {
	proposer unit.Validator
	height   unit.Height
}

type record struct {
	took         time.Duration // how long its last block was due before it came
	wasted       time.Duration // on its turns that gave no block, since its last that traded
	asked        unit.Height   // the last height for which it asked for witnesses
	silent       bool          // it let its last turn pass without asking
	overdueUntil time.Time
	liarUntil    time.Time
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

// Overdue notes that v's block did not come in time. When a third of the power
// would be passed over, the trouble is the network's or ours, and all is forgiven.
func (s *Standing) Overdue(v unit.Validator, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overdue(v, now)
}

// Decided notes a committed block. If it was late, its proposer is treated as
// overdue, or a liar could waste every turn by stopping just short of the timeout. That
// proposer is the one that was awaited, since a header may name anyone.
func (s *Standing) Decided(height unit.Height, empty bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch v := s.awaited.proposer; {
	case s.awaited.height != height:
	case s.late(s.records[v].took, empty):
		s.overdue(v, now)
	case !empty:
		s.records[v].wasted = 0
	}
}

func (s *Standing) late(took time.Duration, empty bool) bool {
	if empty {
		return took > emptyLateAfter
	}
	var all []time.Duration
	for _, r := range s.records {
		all = append(all, r.took)
	}
	slices.Sort(all)
	return took > max(lateAfter, lateFactor*all[len(all)/2])
}

func (s *Standing) overdue(v unit.Validator, now time.Time) {
	s.records[v].overdueUntil, s.records[v].wasted = now.Add(overduePenalty), 0
	var power int64
	for i, r := range s.records {
		if now.Before(r.overdueUntil) {
			power += s.validators[i].Power
		}
	}
	if power >= s.validators.OneHonest() {
		for i := range s.records {
			s.records[i].overdueUntil = time.Time{}
		}
	}
}

// Awaiting notes that v's block of that height has been due for so long.
func (s *Standing) Awaiting(v unit.Validator, height unit.Height, due time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.awaited; last.height == height && last.proposer != v {
		s.lostTurn(last.proposer, now)
	}
	r := &s.records[v]
	if this := (turn{v, height}); s.awaited != this || due > r.took {
		s.awaited, r.took = this, due
	}
	if r.asked < height && due > askWithin {
		r.silent = true
	}
}

// lostTurn notes that v was awaited in vain. Such waits add up, or a liar could
// hold every turn until just short of the timeout, and then give it up.
func (s *Standing) lostTurn(v unit.Validator, now time.Time) {
	r := &s.records[v]
	if r.wasted += max(r.took, 0); r.wasted > lateAfter {
		s.overdue(v, now)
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
