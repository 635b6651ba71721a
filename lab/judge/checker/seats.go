package checker

// This file checks changes of validators. A commit is counted by whichever of the workload's sets its header names.
// The replay then holds that set against the decrees, so this shares no code with the clients' handovers.

import (
	"slices"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A seating is one of the sets of validators that a run has.
type seating struct {
	terms   *genesis.Genesis // the genesis, with these validators
	set     *cmt.ValidatorSet
	hash    string
	members []unit.Validator // their seats, by place in the set
}

func newSeating(terms *genesis.Genesis) *seating {
	var sitting []*cmt.Validator
	for _, v := range terms.Validators {
		if v.Power > 0 {
			sitting = append(sitting, cmt.NewValidator(cmted25519.PubKey(v.Key[:]), v.Power))
		}
	}
	s := &seating{terms: terms, set: cmt.NewValidatorSet(sitting)}
	for _, member := range s.set.Validators {
		seat, _ := terms.Validators.Find(unit.Key(member.PubKey.Bytes()))
		s.members = append(s.members, seat)
	}
	s.hash = string(s.set.Hash())
	return s
}

// isLiar reports whether a seat is that of a node which lies.
func (c *chain) isLiar(seat int) bool {
	return seat < c.workload.Seats() && c.liar[c.workload.NodeOf(seat)]
}

// checkSeats requires each block to be signed by its charter's validators, and to name those of the next block.
func (l *accounts) checkSeats(last unit.Height) {
	if len(l.Workload.Replaced()) == 0 {
		return
	}
	isDue := func(s *seating, h unit.Height) bool {
		alike := func(a, b genesis.Validator) bool { return a.Key == b.Key && a.Power == b.Power }
		return s != nil && slices.EqualFunc(s.terms.Validators, l.charters.TermsAt(h).Validators, alike)
	}
	for h := unit.Height(1); h <= last; h++ {
		b := l.chain.at(h)
		l.expect(Committed, isDue(b.seating, h), h, "the block is signed by other validators than its charter's")
		l.expect(Committed, isDue(b.next, h+1), h, "the block names other validators than the next block's charter has")
	}
	var gaps []time.Duration
	for _, n := range l.charters.Seatings() {
		gaps = append(gaps, l.chain.longestGapNear(l.charters[n].Height).Duration().Round(10*time.Millisecond))
	}
	l.note("%d founders were replaced. The longest gap between cuts at each change of seats, whatever fault came with it: %v", len(l.Workload.Replaced()), gaps)
}

// longestGapNear is the longest time from one cut to the next, within a few blocks of a height.
func (c *chain) longestGapNear(height unit.Height) (longest unit.Time) {
	const reach = 4
	var previous unit.Time
	for h := height - reach; c.at(h) != nil; h++ {
		if header := c.at(h).header; header != nil {
			if previous != 0 {
				longest = max(longest, header.Time-previous)
			}
			if previous = header.Time; h >= height+reach {
				break
			}
		}
	}
	return longest
}
