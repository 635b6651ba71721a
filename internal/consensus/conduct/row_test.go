package conduct

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// journey is how long any message takes. The adversary's rows, on whole validators, have the same.
const journey = 100 * time.Millisecond

// A plan is what 19 liars of 60 do with their adjacent turns, beyond holding each for as long as it is waited for.
type plan struct {
	honestTurns unit.Height                   // that have been had since the validator started
	spoiledTurn bool                          // the honest turn before the row is wasted too
	staleCuts   bool                          // each commits a cut that reads nothing
	staggered   bool                          // each commits an empty block, in a height that begins by skipping the one before
	playsDead   func(liar, proposer int) bool // or nil
}

// stall is how long the turns of a plan last.
func (p plan) stall() time.Duration {
	const liars, firstLiar = 19, 41
	s := newStanding()
	giveBlocks(s, 1, p.honestTurns, atOnce)
	clock, height := now, p.honestTurns+1
	first := 0
	if p.spoiledTurn {
		first = -1
	}
	for proposer := first; proposer < liars; proposer++ {
		isDown := make([]bool, 60)
		for liar := range liars {
			isDown[firstLiar+liar] = p.playsDead != nil && p.playsDead(liar, proposer)
		}
		v := unit.Validator(firstLiar + proposer)
		s.Awaiting(v, height, 0, clock)
		deadline := s.Deadline(s.Shortfall(isDown, make([]bool, 60)))
		clock = clock.Add(deadline)
		s.Awaiting(v, height, deadline, clock)
		// The prevotes disagree, and then the precommits have to arrive.
		clock = clock.Add(max(s.VoteGrace(), journey) + journey)
		if p.staleCuts {
			s.Decided(Decision{Height: height, Maker: v, LeftWaiting: clock.Sub(now)}, clock)
			height++
		}
		if p.staggered {
			s.Decided(Decision{Height: height, Maker: v, Empty: true}, clock)
			height++
			jury := &Jury{standing: s, opinions: make([]opinion, 60)}
			if !jury.Skipped(v, clock) {
				clock = clock.Add(tellWithin + journey) // for the others' suspicions
			}
			clock = clock.Add(journey) // for their votes to skip it
		}
	}
	return clock.Sub(now)
}

func TestNineteenLiarsInARowStopTradingForUnderFifteenSeconds(t *testing.T) {
	const honestTurn = 4 * journey // The next proposer has had its cut witnessed meanwhile.
	untilTheirTurns := func(liar, proposer int) bool { return liar > max(proposer, 1) }
	for name, p := range map[string]plan{
		"they only wait":                           {honestTurns: 60},
		"the validators have just started":         {honestTurns: 10},
		"they play dead until their turns":         {honestTurns: 60, playsDead: untilTheirTurns},
		"the later half plays dead":                {honestTurns: 60, playsDead: func(liar, proposer int) bool { return liar > max(proposer, 9) }},
		"they commit cuts that read nothing":       {honestTurns: 60, staleCuts: true},
		"they commit such cuts, and play dead":     {honestTurns: 60, staleCuts: true, playsDead: func(liar, proposer int) bool { return liar != proposer }},
		"each height begins with a skip":           {honestTurns: 60, staggered: true},
		"it does, and they play dead":              {honestTurns: 60, staggered: true, playsDead: untilTheirTurns},
		"they spoil an honest turn first":          {honestTurns: 60, spoiledTurn: true},
		"they spoil an honest turn, and play dead": {honestTurns: 60, spoiledTurn: true, playsDead: func(liar, proposer int) bool { return liar > max(proposer, 3) }},
	} {
		stall := p.stall() + honestTurn
		t.Logf("if %s: %v", name, stall)
		if stall > 15*time.Second {
			t.Errorf("if %s, nothing trades for %v", name, stall)
		}
	}
}

// After a start, the liars may have had most of the turns that there have been.
func TestLiarsCannotSetTheDeadlineInTheFirstLap(t *testing.T) {
	s := newStanding()
	giveBlocks(s, 1, 29, func(v unit.Validator) time.Duration {
		if v <= 19 {
			return leastDeadline
		}
		return 50 * time.Millisecond
	})
	if got := s.Deadline(0, 0); got != leastDeadline {
		t.Errorf("19 slow proposers of the first 29 moved the deadline to %v", got)
	}
}

func TestARowEndsWithAFreshCutOrWhenItOutgrowsTheLiars(t *testing.T) {
	s := newStanding()
	s.Awaiting(0, 1, leastDeadline, now)
	if s.IsInARow() {
		t.Error("a turn that is still awaited makes a row")
	}
	s.Overdue(0, now)
	for v := range unit.Validator(21) {
		if !s.IsInARow() {
			t.Fatalf("there is no row after %d wasted turns", v)
		}
		s.Awaiting(v+1, 1, leastDeadline, now)
	}
	if s.IsInARow() || s.VoteGrace() != voteGrace {
		t.Error("21 wasted turns are put down to 19 liars")
	}
	s.Decided(Decision{Height: 1, Maker: 21}, now)
	s.Awaiting(22, 2, leastDeadline, now)
	s.Awaiting(23, 2, 0, now)
	if !s.IsInARow() {
		t.Error("the next row is not counted afresh")
	}
	s.Decided(Decision{Height: 2, Maker: 23}, now)
	if s.IsInARow() {
		t.Error("a row outlasts a fresh cut")
	}
}

// The first blocks of a new network are slow. With the liars' own turns, they would be enough for a median.
func TestTheTurnsOfARowDoNotLengthenItsDeadline(t *testing.T) {
	s := newStanding()
	giveBlocks(s, 1, 3, func(unit.Validator) time.Duration { return leastDeadline })
	for liar := range unit.Validator(19) {
		s.Awaiting(10+liar, 4, leastDeadline, now.Add(time.Minute))
		if got := s.Deadline(0, 0); got != leastDeadline {
			t.Fatalf("after %d wasted turns the deadline is %v", liar, got)
		}
	}
}
