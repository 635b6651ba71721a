package conduct

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// loseTurns has the proposers ask for witnesses and miss their deadlines, after which validator 59 gives a fresh cut.
func loseTurns(s *Standing, at time.Time, proposers ...unit.Validator) {
	height := s.decided + 1
	for _, v := range proposers {
		s.Asked(v, height)
		s.Awaiting(v, height, leastDeadline, at)
		s.Overdue(v, at)
	}
	s.Awaiting(59, height, 0, at)
	s.Decided(Decision{Height: height, Maker: 59}, at)
}

func (s *Standing) isSuspect(v unit.Validator, at time.Time) bool {
	return s.suspects(at)[v/8]>>(v%8)&1 == 1
}

func TestASpoiledTurnDoesNotHaveItsProposerPassedOver(t *testing.T) {
	s := newStanding()
	if s.IsWary(everyone, now) {
		t.Error("gossip hurries while all is well")
	}
	// Its first cut can be spoiled again as soon as it has stopped being careful.
	for at := now; at.Before(now.Add(2 * probation)); at = at.Add(warningLife + warningMargin) {
		loseTurns(s, at, 7)
		if s.isSuspect(7, at) || !s.IsWarned(7, at) || !s.IsWary(everyone, at) {
			t.Fatalf("after %v, a spoiled turn is not just a warning", at.Sub(now))
		}
	}
}

func TestAWarningIsOnlyForACutThatLiarsCouldSpoil(t *testing.T) {
	s := newStanding()
	loseTurns(s, now, 1, 2, 3)
	if s.isSuspect(1, now) || s.isSuspect(2, now) || !s.isSuspect(3, now) {
		t.Error("the warnings of a row are not for exactly its first two turns")
	}
	loseTurns(s, now, 1)
	if !s.isSuspect(1, now) {
		t.Error("a proposer that has been warned wastes another turn for nothing")
	}
	loseTurns(s, now, 4, 5, 4)
	if !s.isSuspect(4, now) {
		t.Error("a proposer wastes two turns of one row for nothing")
	}

	height := s.decided + 1
	s.Awaiting(6, height, leastDeadline, now)
	s.Decided(Decision{Height: height, Maker: 59}, now)
	if !s.isSuspect(6, now) {
		t.Error("a proposer that named no cut is only warned")
	}
}

// A liar can keep a batch from a few validators. Their suspicions and the liars' would then be enough.
func TestAProposerWhoseBlockCommitsIsNotBlamedByThoseWhoLackedIt(t *testing.T) {
	s := newStanding()
	s.Asked(7, 1)
	s.Awaiting(7, 1, leastDeadline, now)
	s.Overdue(7, now)
	s.Decided(Decision{Height: 1, Maker: 7}, now)
	if s.isSuspect(7, now) || s.IsWarned(7, now) {
		t.Error("it is suspected, or has used up its warning without knowing")
	}
}

// Liars that neither vote nor witness make every honest block wait for the farthest validator.
func TestLiarsCannotLengthenARowBySlowingHonestBlocks(t *testing.T) {
	s := newStanding()
	giveBlocks(s, 1, 60, func(unit.Validator) time.Duration { return 3 * journey })
	s.Awaiting(1, 61, leastDeadline, now)
	s.Awaiting(2, 61, 0, now)
	if got := s.Deadline(0, 0); got != leastDeadline {
		t.Errorf("the second liar of a row gets %v", got)
	}
}

func TestACutThatIsTooOldToBlameDoesNotEndARow(t *testing.T) {
	s := newStanding()
	s.Awaiting(1, 1, leastDeadline, now)
	s.Awaiting(2, 1, 0, now)
	s.Decided(Decision{Height: 1, Maker: 2, LeftWaiting: staleAfter * 3 / 2}, now)
	if s.isSuspect(2, now) || !s.IsInARow() || !s.hasJustWasted(2, now) {
		t.Error("its proposer is blamed, or has begun the count afresh, or has the next turn too")
	}
}

// Liars choose how many empty blocks there are, and so whose turn it is to renew the credit.
func TestAProposerIsNotBlamedForRenewingTheCredit(t *testing.T) {
	for _, renews := range []bool{false, true} {
		s := newStanding()
		s.Awaiting(1, 1, 0, now)
		s.Decided(Decision{Height: 1, Maker: 1, LeftWaiting: time.Minute, Renews: renews}, now)
		if s.isSuspect(1, now) == renews {
			t.Errorf("whether a cut renews the credit is %v, and so is whether its proposer is suspected", renews)
		}
	}
}

// A careful cut leaves out 750 ms of batches unless gossip hurries, and is taken before its turn begins.
func TestTheOthersAllowForACarefulCutForAsLongAsItsProposerTakesThem(t *testing.T) {
	const careful = 7
	for name, rows := range map[string][][]unit.Validator{
		"after a warning":                   {{careful}},
		"after the third turn of a row":     {{1, 2, careful}},
		"after a wasted turn while warned":  {{careful}, {careful}},
		"after a wasted turn of no warning": {{careful}, {1, 2, careful}},
	} {
		t.Run(name, func(t *testing.T) {
			own, other := newStanding(), newStanding()
			at := now
			for _, row := range rows {
				at = at.Add(time.Minute)
				own.Proposing(careful, own.decided+1)
				loseTurns(own, at)
				loseTurns(other, at, row...)
			}
			for own.IsWarned(careful, at.Add(time.Second)) {
				at = at.Add(time.Second)
			}
			if !other.IsWary(everyone, at) {
				t.Error("gossip has stopped hurrying")
			}
			height := other.decided + 1
			other.Awaiting(careful, height, 0, at)
			other.Decided(Decision{Height: height, Maker: careful, LeftWaiting: 1100 * time.Millisecond}, at)
			if other.isSuspect(careful, at) {
				t.Error("its proposer is blamed for its care")
			}
		})
	}
}

// A liar can have its block locked and not committed. The next proposer must then offer that block again.
func TestAProposerIsNotBlamedForOfferingAnEarlierRoundsBlock(t *testing.T) {
	const liar, next = 1, 2
	for name, isEmpty := range map[string]bool{"with a cut": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			s := newStanding()
			s.Awaiting(liar, 1, leastDeadline, now)
			s.Asked(next, 1)
			s.Awaiting(next, 1, 0, now)
			committed := now.Add(3 * journey)
			s.Decided(Decision{Height: 1, Maker: liar, Empty: isEmpty, IsFromEarlierRound: true}, committed)
			if isEmpty && !s.isSuspect(next, committed) {
				t.Error("a liar in its place would have the next turn too, and so two of one row")
			}
			loseTurns(s, committed)
			if s.isSuspect(next, committed) || s.IsWarned(next, committed) {
				t.Error("it is suspected, or has used up its warning without knowing")
			}
			if !s.isSuspect(liar, committed) {
				t.Error("the liar is not suspected")
			}
		})
	}
}

func TestAnEarlierRoundsBlockDoesNotExcuseAnOverdueProposer(t *testing.T) {
	s := newStanding()
	s.Awaiting(1, 1, leastDeadline, now)
	s.Awaiting(2, 1, leastDeadline, now)
	s.Overdue(2, now)
	s.Decided(Decision{Height: 1, Maker: 1, IsFromEarlierRound: true}, now)
	if !s.isSuspect(2, now) {
		t.Error("it is not suspected")
	}
}

// Otherwise liars could spoil its next cut too, and it would be passed over.
func TestAProposerWhoseBlockNeedsAnotherRoundKnowsOfItsWarning(t *testing.T) {
	own, other := newStanding(), newStanding()
	own.Proposing(7, 1)
	other.Asked(7, 1)
	other.Awaiting(7, 1, leastDeadline, now)
	for _, s := range []*Standing{own, other} {
		s.Awaiting(8, 1, 0, now)
		s.Decided(Decision{Height: 1, Maker: 7, IsFromEarlierRound: true}, now)
	}
	if !other.IsWarned(7, now) || !own.IsWarned(7, now) {
		t.Errorf("it is warned by the others: %v, and by itself: %v", other.IsWarned(7, now), own.IsWarned(7, now))
	}
}

// A proposer takes its cut while the block before it is still being voted on. That block may then end the row.
func TestACarefulCutFromTheEndOfARowIsNotBlamed(t *testing.T) {
	s := newStanding()
	loseTurns(s, now, 1)
	for i, isBlamed := range []bool{false, true} {
		maker := unit.Validator(7 + i)
		height := s.decided + 1
		s.Awaiting(maker, height, 0, now)
		s.Decided(Decision{Height: height, Maker: maker, LeftWaiting: 1100 * time.Millisecond}, now)
		if s.isSuspect(maker, now) != isBlamed {
			t.Errorf("for an old cut %d fresh blocks after a row, being blamed is %v", 1+i, !isBlamed)
		}
		loseTurns(s, now) // This block ends the row that the old cut began.
		loseTurns(s, now)
	}
}
