package conduct

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// giveBlocks has the validators in turn give useful blocks at the heights from first to last.
func giveBlocks(s *Standing, first, last unit.Height, wait func(unit.Validator) time.Duration) {
	for height := first; height <= last; height++ {
		v := unit.Validator(height % 60)
		s.Asked(v, height)
		s.Awaiting(v, height, wait(v), now)
		s.Decided(Decision{Height: height, Maker: v}, now)
	}
}

func atOnce(unit.Validator) time.Duration { return 0 }

func TestTheDeadlineFollowsTheMedianProposerAndNotTheLiars(t *testing.T) {
	s := newStanding()
	giveBlocks(s, 1, 60, func(v unit.Validator) time.Duration {
		if v < 19 {
			return leastDeadline
		}
		return 50 * time.Millisecond
	})
	if got := s.Deadline(0, 0); got != leastDeadline {
		t.Errorf("19 slow proposers moved the deadline to %v", got)
	}
	if got := s.Deadline(20, 0); got != 2*leastDeadline {
		t.Errorf("with a third down the deadline is %v", got)
	}
	giveBlocks(s, 61, 120, func(unit.Validator) time.Duration { return 400 * time.Millisecond })
	if got := s.Deadline(0, 0); got != 1200*time.Millisecond {
		t.Errorf("in a slow network the deadline is %v", got)
	}
}

func TestTheDeadlineAllowsForCutsThatAreSlowToWitness(t *testing.T) {
	s := newStanding()
	giveBlocks(s, 1, 60, atOnce)
	for v := range unit.Validator(60) {
		s.Witnessed(v, 60, 0, 0)
	}
	for v := range unit.Validator(31) {
		if got := s.Deadline(0, 0); got != leastDeadline || !s.IsCalm(now) {
			t.Fatalf("%d slow cuts ended the calm, or moved the deadline to %v", v, got)
		}
		s.Witnessed(v, 60, 200*time.Millisecond, 50*time.Millisecond)
	}
	if s.IsCalm(now) {
		t.Error("the network is calm, though most cuts must wait for their batches")
	}
	if got := s.Deadline(0, 0); got != 800*time.Millisecond {
		t.Errorf("when most cuts take 250 ms, the deadline is %v", got)
	}
}

func TestTheDeadlineGrowsWhileTurnsFailAndShrinksAgain(t *testing.T) {
	s := newStanding()
	giveBlocks(s, 1, 60, atOnce)
	for failed, doublings := range append(make([]int, 20), 1, 2, 3) {
		s.Awaiting(unit.Validator(failed), 61, 0, now)
		if got := s.Deadline(0, 0); got != leastDeadline<<doublings {
			t.Fatalf("after %d failed turns the deadline is %v", failed, got)
		}
		s.Awaiting(unit.Validator(failed), 61, leastDeadline, now)
	}
	s.Decided(Decision{Height: 61, Maker: 22}, now)
	giveBlocks(s, 62, 70, atOnce)
	if got := s.Deadline(0, 0); got != 8*leastDeadline {
		t.Errorf("a few blocks took the deadline back to %v", got)
	}
	giveBlocks(s, 71, 60+3*blocksToHalve, atOnce)
	if got := s.Deadline(0, 0); got != leastDeadline {
		t.Errorf("after many blocks the deadline is still %v", got)
	}
}

func TestTheDeadlineGrowsAtOnceWhenThoseThatCouldLieAreDown(t *testing.T) {
	s := newStanding()
	s.Awaiting(0, 1, 2*leastDeadline, now)
	s.Awaiting(1, 1, 0, now)
	if got := s.Deadline(20, 20); got != 4*leastDeadline {
		t.Errorf("after one failed turn with a third down, the deadline is %v", got)
	}
	if got := s.Deadline(0, 20); got != 2*leastDeadline {
		t.Errorf("after one failed turn with a third trailing, the deadline is %v", got)
	}
}

func TestAValidatorsOwnWorkDoesNotCountAgainstTheProposer(t *testing.T) {
	s := newStanding()
	s.Awaiting(1, 1, 100*time.Millisecond, now)
	s.Awaiting(1, 1, 400*time.Millisecond, now)
	s.Excuse()
	if got := s.Deadline(0, 0); got != leastDeadline+300*time.Millisecond {
		t.Errorf("after 300 ms of work the deadline is %v", got)
	}
	s.Awaiting(1, 1, time.Minute, now)
	s.Excuse()
	if got := s.Deadline(0, 0); got != leastDeadline+maxExcused {
		t.Errorf("after a minute of work the deadline is %v", got)
	}
}

func TestAPromptBlockCanStillWasteItsTurn(t *testing.T) {
	const wait = 100 * time.Millisecond
	for name, c := range map[string]struct {
		decision  Decision
		suspected bool
	}{
		"a fresh cut":                            {Decision{LeftWaiting: wait + staleAfter, CutTime: now}, false},
		"a stale cut":                            {Decision{LeftWaiting: wait + staleAfter + 1}, true},
		"a fresh cut that waited for its parent": {Decision{LeftWaiting: 2*wait + staleAfter, Asked: now.Add(-2 * wait)}, false},
		"a cut that was stale when witnessed":    {Decision{LeftWaiting: 2*wait + staleAfter + 1, Asked: now.Add(-2 * wait)}, true},
		"a postdated cut":                        {Decision{CutTime: now.Add(1)}, true},
	} {
		s := newStanding()
		s.Awaiting(0, 1, wait, now)
		c.decision.Height = 1
		s.Decided(c.decision, now)
		if got := s.Suspects(0, 61, 0, now); got != c.suspected {
			t.Errorf("%s: suspected is %v", name, got)
		}
	}
}

func TestPenaltiesGrowAndTheShortestIsForgivenFirst(t *testing.T) {
	s := newStanding()
	later := now.Add(firstPenalty)
	for _, when := range []time.Time{now, later} {
		for liar := range unit.Validator(19) {
			s.Overdue(liar, when)
			s.Overdue(liar, when) // for the same turn
		}
	}
	s.Overdue(30, later)
	if s.Suspects(30, 1, 0, later) {
		t.Error("a twentieth validator is passed over")
	}
	end := later.Add(2 * time.Minute)
	for liar := range unit.Validator(19) {
		height := 2 + unit.Height(liar)
		if !s.Suspects(liar, height, 0, end.Add(-1)) || s.Suspects(liar, height, 0, end) {
			t.Errorf("validator %d is not passed over for exactly two minutes", liar)
		}
	}
}

// Liars can make honest proposers late, until those fill the third that may be passed over.
func TestALiarCannotHideBehindTheLongPenaltiesOfOthers(t *testing.T) {
	s := newStanding()
	clock := now
	height := unit.Height(0)
	wasteTurn := func(v unit.Validator) {
		height++
		s.Asked(v, height)
		s.Awaiting(v, height, leastDeadline, clock)
		s.Overdue(v, clock)
		s.Decided(Decision{Height: height, Maker: 59, CutTime: clock}, clock)
	}
	for _, pause := range []time.Duration{firstPenalty, 2 * time.Minute, 0} {
		for honest := range unit.Validator(19) {
			wasteTurn(honest) // which earns only a warning
			wasteTurn(honest)
		}
		clock = clock.Add(pause)
	}

	const liar = 30
	passedOver := func() bool { return s.suspects(clock)[liar/8]>>(liar%8)&1 == 1 }
	wasted, warnings := 0, 0
	for range 30 {
		clock = clock.Add(16 * time.Second) // about one turn of every validator's
		if passedOver() {
			continue
		}
		if s.IsWarned(liar, clock) {
			wasted++
		} else {
			warnings++
		}
		wasteTurn(liar)
	}
	if warnings != 1 {
		t.Errorf("the liar was warned %d times, and not once", warnings)
	}
	if wasted != 3 {
		t.Errorf("the liar wasted %d turns of 30, where its penalty should have grown in 3", wasted)
	}
}

// Each liar holds its turn for as long as it is waited for, and the others do what they can to lengthen that.
func TestNineteenLiarsInARowCannotEarnEachOtherTime(t *testing.T) {
	const liars = 19
	for name, pretends := range map[string]func(liar, proposer int) bool{
		"they only wait":                  func(int, int) bool { return false },
		"those whose turn is over go":     func(liar, proposer int) bool { return liar < proposer },
		"all but the proposer are down":   func(liar, proposer int) bool { return liar != proposer },
		"all are down, the proposer too":  func(int, int) bool { return true },
		"half are down until their turns": func(liar, proposer int) bool { return liar > max(proposer, liars/2) },
	} {
		s := newStanding()
		giveBlocks(s, 1, 60, atOnce)
		clock := now
		for proposer := range liars {
			isDown := make([]bool, 60)
			for liar := range liars {
				isDown[liar] = pretends(liar, proposer)
			}
			s.Awaiting(unit.Validator(proposer), 61, 0, clock)
			deadline := s.Deadline(s.Shortfall(isDown, make([]bool, 60)))
			clock = clock.Add(deadline)
			s.Awaiting(unit.Validator(proposer), 61, deadline, clock)
		}
		if stall := clock.Sub(now); stall > 11*time.Second {
			t.Errorf("if %s, they hold a height for %v", name, stall)
		}
	}
}

func TestAPenaltyRunsFromTheEndOfTheStall(t *testing.T) {
	s := newStanding()
	s.Awaiting(0, 1, leastDeadline, now)
	s.Awaiting(1, 1, 0, now)
	resumed := now.Add(2 * firstPenalty)
	s.Asked(1, 1)
	s.Decided(Decision{Height: 1, Maker: 1}, resumed)
	if !s.Suspects(0, 2, 0, resumed.Add(firstPenalty-1)) || s.Suspects(0, 2, 0, resumed.Add(firstPenalty)) {
		t.Error("the proposer that wasted its turn is not passed over for exactly one penalty of trading")
	}
}

// With no witness to spare, honest proposers do need longer, and more than f are faulty whoever is wasting turns.
func TestTheDeadlineGrowsSoonWhileAThirdOfTheBooksTrail(t *testing.T) {
	s := newStanding()
	giveBlocks(s, 1, 60, atOnce)
	isDown, trails := make([]bool, 60), make([]bool, 60)
	for v := 40; v < 60; v++ {
		trails[v] = true
	}
	for failed, doublings := range []int{0, 0, 0, 0, 0, 1, 2} {
		s.Awaiting(unit.Validator(failed), 61, 0, now)
		if got := s.Deadline(s.Shortfall(isDown, trails)); got != 2*leastDeadline<<doublings {
			t.Fatalf("after %d failed turns the deadline is %v", failed, got)
		}
		s.Awaiting(unit.Validator(failed), 61, leastDeadline, now)
	}
	s.Decided(Decision{Height: 61, Maker: 6}, now)
	if got := s.Deadline(s.Shortfall(isDown, trails)); got != 8*leastDeadline {
		t.Errorf("one block took the deadline back to %v", got)
	}
}
