package conduct

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func everyone() (validators []int) {
	for v := range 60 {
		validators = append(validators, v)
	}
	return validators
}

func TestGossipHurriesOnlyBeforeACarefulProposersTurn(t *testing.T) {
	s := newStanding()
	loseTurns(s, now, 7)
	if !s.IsWary(func() []int { return []int{5, 6, 7} }, now) {
		t.Error("gossip does not hurry, though a warned proposer's turn is near")
	}
	others := func() []int { return []int{8, 9, 10} }
	if s.IsWary(others, now) {
		t.Error("gossip hurries for a proposer whose turn is far off")
	}
	s.Awaiting(8, s.decided+1, leastDeadline, now)
	s.Overdue(8, now)
	if !s.IsWary(func() []int { return nil }, now) {
		t.Error("gossip does not hurry in a row")
	}
}

// Careful cuts are old and hurried gossip is work, so on a starved host each lost turn would lose the next.
func TestAStarvedValidatorDoesNotPutLostTurnsDownToLiars(t *testing.T) {
	isStarved := false
	s := newStanding()
	s.IsStarved = func() bool { return isStarved }
	giveBlocks(s, 1, 60, func(unit.Validator) time.Duration { return 100 * time.Millisecond })
	loseTurns(s, now, 7)
	s.Awaiting(8, s.decided+1, leastDeadline, now)
	s.Awaiting(9, s.decided+1, 0, now)

	for _, isStarved = range []bool{true, false} {
		for what, got := range map[string]bool{
			"it is in a row":        s.IsInARow(),
			"it takes careful cuts": s.IsWarned(7, now),
			"its gossip hurries":    s.IsWary(everyone, now),
			"its deadline is short": s.Deadline(0, 0) <= leastDeadline,
		} {
			if got == isStarved {
				t.Errorf("being starved is %v, and that %s is %v", isStarved, what, got)
			}
		}
	}
}
