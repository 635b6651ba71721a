package conduct

// While all is well, a proposer reads every batch as soon as it has it. A liar can spoil such a cut, with a batch that it
// gives to that proposer alone. Nobody else can tell whose fault that was, so the proposer gets only a *warning*: its
// penalty is taken back when trading resumes. For as long as the warning lasts it reads only what has spread, as every
// proposer does in a row, and so has no such excuse again.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// warningLife is how long a warning lasts, and so how often a liar can waste a turn without a penalty.
	warningLife = 2 * time.Minute
	// A proposer keeps to its own warning for warningMargin longer, since the others learn of each block at their own times.
	warningMargin = 5 * time.Second
	// The first unwaryTurns of a row may have had their cuts taken before the row was known, or before gossip had hurried.
	unwaryTurns = 2
)

// An ownTurn is the last height for which this validator has tried to make a block.
type ownTurn struct {
	self   unit.Validator
	height unit.Height
}

// Proposing notes that it is this validator's turn at that height.
func (s *Standing) Proposing(self unit.Validator, height unit.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.own = ownTurn{self, height}
}

// judgeOwnTurn gives this validator the warning that the others give it if a decided height had no use for its turn.
func (s *Standing) judgeOwnTurn(d Decision, now time.Time) {
	if s.own.height == d.Height && !d.endsTheTurnOf(s.own.self) {
		s.records[s.own.self].warnedUntil = now.Add(warningLife + warningMargin)
	}
}

// expectCare notes who else has just warned itself. It cannot know whether the others have warned it, so it may take
// careful cuts without their warning, and for longer.
func (s *Standing) expectCare(d Decision, now time.Time) {
	for v := range unit.Validator(len(s.records)) {
		r := &s.records[v]
		hasTried := r.wait.height == d.Height && r.asked >= d.Height
		if hasTried && !d.endsTheTurnOf(v) {
			r.carefulUntil = now.Add(warningLife + 2*warningMargin)
		}
	}
}

// endsTheTurnOf reports whether v's turn brought a block with a cut, and no other turn had to follow.
func (d Decision) endsTheTurnOf(v unit.Validator) bool {
	return d.Maker == v && !d.Empty && !d.IsFromEarlierRound
}

// mayBeCareful reports whether the validator's cuts may read only what has spread, also outside a row.
func (r *record) mayBeCareful(now time.Time) bool {
	return now.Before(r.warnedUntil) || now.Before(r.carefulUntil)
}

// excuseRepeater ends a turn that an earlier round's block has overtaken. Its proposer may have had to offer that block
// again. A liar in its place must still not have another turn of the row, so it is blamed until trading resumes.
func (s *Standing) excuseRepeater(now time.Time) {
	r := &s.records[s.turn.proposer]
	warnedUntil := r.warnedUntil
	s.wasteTurn(now)
	r.warnedUntil = warnedUntil
	r.isPardoned = r.isPardoned || s.turn.penalized
}

// warnIfSpoiled follows the penalty for a wasted turn, and makes it a warning if a liar may have spoiled the cut.
func (s *Standing) warnIfSpoiled(now time.Time) {
	r := &s.records[s.turn.proposer]
	hadACut := r.asked >= s.turn.height
	if hadACut && s.row.turns < unwaryTurns && !now.Before(r.warnedUntil) {
		r.warnedUntil = now.Add(warningLife)
		r.isPardoned = true
	}
}

// grantPardons takes back the last penalty of each validator that is not to blame for it.
func (s *Standing) grantPardons() {
	for v := range s.records {
		r := &s.records[v]
		if r.isPardoned {
			r.sentence = r.earlier
		}
		r.isPardoned = false
	}
}

// IsWarned reports whether v has lately wasted a turn that a liar may have spoiled.
func (s *Standing) IsWarned(v unit.Validator, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.records[v].warnedUntil) && !s.isStarved()
}

// IsWary reports whether some proposer reads only what has spread, and so needs to know soon what the others hold.
// Outside a row that is only one of those whose turns are upcoming. Otherwise one lost turn would have every validator
// hurry for minutes, and on busy hosts that work loses the next.
func (s *Standing) IsWary(upcoming func() []int, now time.Time) bool {
	if s.IsInARow() {
		return true
	}
	careful := s.careful(now)
	return len(careful) > 0 && slices.ContainsFunc(upcoming(), func(v int) bool { return slices.Contains(careful, v) })
}

// careful lists the validators for whose cuts this one would hurry.
func (s *Standing) careful(now time.Time) (validators []int) {
	if s.isStarved() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for v := range s.records {
		if s.records[v].mayBeCareful(now) {
			validators = append(validators, v)
		}
	}
	return validators
}
