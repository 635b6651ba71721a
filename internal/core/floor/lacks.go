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
	First, Last Awaited
}

// Lack is what has been awaited in a lane since before an instant.
func (t *Tally) Lack(origin unit.Validator, before Instant) Lack {
	c := &t.chains[origin]
	if t.resolve(origin); !c.isAwaited {
		return Lack{}
	}
	isAwaited := func(s *saying) bool { return len(s.awaited) > 0 && c.isBeyond(s.awaited[0].Tip) }
	isOverdue := func(s *saying) bool { return isAwaited(s) && s.awaited[0].since < before }
	newest := func(s *saying) *Awaited { return &s.awaited[len(s.awaited)-1] }
	anyIsOverdue := false
	for _, s := range t.sayings(origin) {
		anyIsOverdue = anyIsOverdue || isOverdue(s)
	}
	if !anyIsOverdue {
		return Lack{}
	}
	lack := Lack{
		Committed: c.committed, Held: cmp.Or(t.backedHere(origin, t.seats.Pull, claimedNumber), c.committed),
		Limit: min(2*Quota(t.terms.Budget, origin, t.seats.sitting), lane.MaxBlockWork),
	}
	isMore := func(tip block.Tip) bool { return c.isBeyond(tip) && lack.Held.Before(tip) }
	var ahead int64
	for v, s := range t.sayings(origin) {
		if s.known != nil && isMore(s.known.Tip()) || isOverdue(s) && isMore(newest(s).Tip) {
			ahead += t.seats.powers[v]
		}
	}
	lack.IsWide = ahead >= t.seats.Pull
	for v, s := range t.sayings(origin) {
		insists := isOverdue(s) && newest(s).floor > lack.Held.Number
		if isAwaited(s) && isMore(newest(s).Tip) && (lack.IsWide || insists) {
			lack.Sources = append(lack.Sources, Source{v, s.awaited[0], *newest(s)})
		}
	}
	return lack
}

// Awaits reports whether a peer's claims in a lane have yet to be found here as far as a number, as of the last Lack.
func (t *Tally) Awaits(peer, origin unit.Validator, number uint64) bool {
	s := t.voices[peer].about(origin)
	return s != nil && len(s.awaited) > 0 && s.awaited[0].Tip.Number <= number
}

// sayings yields what the sitting validators have said of a lane.
func (t *Tally) sayings(origin unit.Validator) iter.Seq2[unit.Validator, *saying] {
	return func(yield func(unit.Validator, *saying) bool) {
		for v, power := range t.seats.powers {
			if s := t.voices[v].about(origin); s != nil && power > 0 && !yield(unit.Validator(v), s) {
				return
			}
		}
	}
}
