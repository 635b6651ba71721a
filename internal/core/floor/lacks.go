package floor

// This file finds the batches that another validator's floor may have reached, and that this one does not hold.

import (
	"cmp"
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Lack is such batches in one lane.
type Lack struct {
	// Held is the newest batch that is known to be on the right branch, or else the committed one.
	Committed, Held block.Tip
	// Limit is more work than an honest validator claims beyond Committed.
	Limit lane.Work
	// Sources are those to ask. There are none if nothing is lacking.
	Sources []Source
	// IsWide says that a third of the power claims more than Held. Floors need twice that, so a proposer that pulls
	// whatever is wide holds all that a voter can insist on. Otherwise the sources only say that their floors are
	// beyond Held. They may be liars, or the only holders that a power cut has left.
	IsWide bool
}

// A Source is a validator, with the first and the last of its claims that have not been found here.
type Source struct {
	Validator   unit.Validator
	First, Last block.Tip
}

// Lack is what has been awaited in a lane since before an instant.
func (t *Tally) Lack(origin unit.Validator, before Instant) Lack {
	c := &t.chains[origin]
	isAwaited := func(s *saying) bool { return len(s.awaited) > 0 && c.isBeyond(s.awaited[0].Tip) }
	isOverdue := func(s *saying) bool { return isAwaited(s) && s.awaited[0].since < before }
	anyIsOverdue := false
	for _, s := range t.sayings(origin) {
		anyIsOverdue = anyIsOverdue || isOverdue(s)
	}
	if !anyIsOverdue {
		return Lack{}
	}
	enough := ThresholdsOf(t.terms.Seats).Pull
	lack := Lack{
		Committed: c.committed, Held: cmp.Or(t.backedHere(origin, enough, claimedNumber), c.committed),
		Limit: min(2*Quota(t.terms.Budget, origin, t.terms.Seats.Sitting()), lane.MaxBlockWork),
	}
	isMore := func(claim Claim) bool { return c.isBeyond(claim.Tip) && lack.Held.Before(claim.Tip) }
	var ahead int64
	for v, s := range t.sayings(origin) {
		if isMore(s.known) || isOverdue(s) && isMore(s.newest) {
			ahead += t.terms.Seats[v].Power
		}
	}
	lack.IsWide = ahead >= enough
	for v, s := range t.sayings(origin) {
		insists := isOverdue(s) && s.newest.Floor > lack.Held.Number
		if isAwaited(s) && isMore(s.newest) && (lack.IsWide || insists) {
			lack.Sources = append(lack.Sources, Source{v, s.awaited[0].Tip, s.newest.Tip})
		}
	}
	return lack
}

// sayings yields what the sitting validators have said of a lane.
func (t *Tally) sayings(origin unit.Validator) iter.Seq2[unit.Validator, *saying] {
	return func(yield func(unit.Validator, *saying) bool) {
		for v := range unit.Validator(len(t.terms.Seats)) {
			if s := t.voices[v].about(origin); s != nil && t.terms.Seats[v].Power > 0 && !yield(v, s) {
				return
			}
		}
	}
}
