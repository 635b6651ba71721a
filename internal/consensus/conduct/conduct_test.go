package conduct

import (
	"log/slog"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/skip"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var now = testkit.Start

// Suspects is the validator's own opinion, once v's block has been due for so long.
func (s *Standing) Suspects(v unit.Validator, height unit.Height, due time.Duration, now time.Time) bool {
	s.Awaiting(v, height, due, now)
	return s.suspects(now)[v/8]>>(v%8)&1 == 1
}

func TestOnlyAMajorityPassesAProposerOver(t *testing.T) {
	own := newStanding()
	own.Lied(59, now)
	j := &Jury{standing: own, opinions: make([]opinion, 60)}
	for juror := range unit.Validator(30) { // this validator, 19 liars and ten more
		j.hear(juror, own.suspects(now), now)
	}
	if j.hear(30, []byte{0xff}, now); j.Skipped(59, now) {
		t.Fatal("half the validators, and a malformed opinion, were enough")
	}
	if j.hear(30, own.suspects(now), now); !j.Skipped(59, now) || j.Skipped(58, now) {
		t.Fatal("31 validators were not heard, or were heard about another")
	}
	if j.Skipped(59, now.Add(opinionLife)) {
		t.Fatal("the opinions of the departed still count")
	}
}

func TestAValidatorWhoseBookTrailsStandsAside(t *testing.T) {
	var lag time.Duration
	j := &Jury{standing: newStanding(), self: 59, opinions: make([]opinion, 60), bookLag: func() time.Duration { return lag }}
	passedOver := func(after, trailing time.Duration, fit unit.Validator) bool {
		lag = trailing
		at := now.Add(after)
		for juror := range fit {
			j.hear(juror, j.standing.suspects(at), at)
		}
		j.hear(59, j.ownOpinion(at), at)
		return j.Skipped(59, at)
	}
	switch {
	case passedOver(0, 2*asideLag, 19):
		t.Error("it stood aside though too few others could witness")
	case !passedOver(time.Second, 2*asideLag, 20):
		t.Error("it did not stand aside")
	case !passedOver(3*time.Second, asideLag*3/4, 20), !passedOver(5*time.Second, 0, 20):
		t.Error("it came back before its book had stayed current")
	case passedOver(7*time.Second, 0, 20), passedOver(8*time.Second, asideLag*3/4, 20):
		t.Error("it did not come back")
	}
}

// With f down and a third trailing, two that took themselves for unfit would have all the laggards waited for.
func TestAValidatorInDisgraceStillCountsAsAWitness(t *testing.T) {
	disgraced := &Jury{standing: newStanding(), self: 0, bookLag: func() time.Duration { return 0 }}
	disgraced.standing.Lied(0, now)
	disgraced.standing.Overdue(0, now)
	j := &Jury{standing: newStanding(), self: 59, opinions: make([]opinion, 60), bookLag: func() time.Duration { return time.Hour }}
	for juror := range unit.Validator(20) {
		j.hear(juror, j.standing.suspects(now), now)
	}
	j.hear(0, disgraced.ownOpinion(now), now)
	if j.hear(59, j.ownOpinion(now), now); !j.Skipped(59, now) {
		t.Error("a validator with no book was waited for, though twenty others have one")
	}
}

func newStanding() *Standing { return NewStanding(testkit.Genesis(60, 1).Validators) }

func TestASilentProposerIsPassedOverUntilItAsksAgain(t *testing.T) {
	s := newStanding()
	s.Asked(1, 10)
	if s.Suspects(1, 10, 2*askWithin, now) || s.Suspects(2, 11, askWithin, now) {
		t.Fatal("passed over a proposer that has asked, or still has time to")
	}
	if !s.Suspects(2, 11, askWithin+1, now) || !s.Suspects(2, 71, 0, now) {
		t.Fatal("waited for a silent proposer")
	}
	if s.Asked(2, 71); s.Suspects(2, 131, 0, now) {
		t.Fatal("a proposer that recovered was not let back in")
	}
}

func TestAProposerCannotWasteItsTurnsAndThenGiveThemUp(t *testing.T) {
	for _, held := range []time.Duration{2900 * time.Millisecond, askWithin + 1, wasteAllowance / 2} {
		s, wasted := newStanding(), time.Duration(0)
		for h := unit.Height(1); !s.Suspects(1, h, 0, now); h++ {
			if wasted > wasteAllowance {
				t.Fatalf("still waited for, after wasting %v in turns of %v", wasted, held)
			}
			s.Awaiting(1, h, held, now)
			s.Awaiting(2, h, 0, now)
			s.Asked(1, h)
			s.Decided(Decision{Height: h, Maker: 2}, now)
			wasted += held
		}
	}
}

func TestABlockMakesUpForATurnThatWasLost(t *testing.T) {
	s := newStanding()
	for h := unit.Height(1); h < 20; h += 2 {
		s.Asked(1, h)
		s.Awaiting(1, h, wasteAllowance, now)
		s.Awaiting(2, h, 0, now)
		s.Decided(Decision{Height: h, Maker: 2}, now)
		if s.Suspects(1, h+1, 0, now) {
			t.Fatalf("suspected at height %d", h)
		}
		s.Decided(Decision{Height: h + 1, Maker: 1}, now)
	}
}

func TestSuspicionAndNilVotesAddUpToAMajority(t *testing.T) {
	j := &Jury{standing: newStanding(), opinions: make([]opinion, 60)}
	j.standing.Overdue(59, now)
	for juror := range unit.Validator(20) {
		j.hear(juror, j.standing.suspects(now), now)
	}
	deserted := func(left func(int) bool) bool {
		return skip.Decide(skip.Facts{Tally: j.Tally(59, left, now)}) == skip.Deserted
	}
	below := func(n int) func(int) bool { return func(v int) bool { return v < n } }
	if j.Skipped(59, now) || deserted(below(30)) || !deserted(below(31)) {
		t.Error("a proposer is not deserted by exactly a majority")
	}
	if !deserted(func(v int) bool { return v >= 20 && v < 31 }) {
		t.Error("those who suspect it and those who have left were not added up")
	}
}

func TestPenaltiesEndAndAskingDoesNotLiftThem(t *testing.T) {
	s := newStanding()
	s.Overdue(1, now)
	s.Lied(2, now)
	s.Lied(2, now.Add(-time.Hour)) // met while catching up
	for v, penalty := range map[unit.Validator]time.Duration{1: firstPenalty, 2: liePenalty} {
		s.Asked(v, 5)
		if !s.Suspects(v, 5, 0, now.Add(penalty-1)) || s.Suspects(v, 5, 0, now.Add(penalty)) {
			t.Errorf("validator %d is not passed over for exactly %v", v, penalty)
		}
	}
}

func TestWhenTwentyAreOverdueTheFaultIsNotTheirs(t *testing.T) {
	s := newStanding()
	for v := range unit.Validator(19) {
		s.Overdue(v, now)
	}
	if !s.Suspects(0, 1, 0, now) {
		t.Fatal("19 overdue proposers were forgiven")
	}
	if s.Overdue(19, now); s.Suspects(0, 1, 0, now) {
		t.Fatal("20 proposers are passed over")
	}
}

func TestEvidenceIsBoundedAndSurvivesARestart(t *testing.T) {
	dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
	e, err := OpenEvidence(dir, 4, quiet)
	if err != nil {
		t.Fatal(err)
	}
	go e.Run(t.Context())
	first := Lie{Validator: 3, Kind: ForkedLane, Time: 7, Detail: "at batch 2", Proof: [][]byte{[]byte("a"), []byte("b")}}
	e.Add(first)
	for range 1000 {
		e.Add(Lie{Validator: 3, Kind: ForkedLane})
	}
	meshtest.Eventually(t, "the proof is saved", func() bool { _, err := e.Proof(3, ForkedLane); return err == nil })
	if got := e.Charges(); len(got) != 1 || got[0].Count != 1001 {
		t.Fatalf("charges %+v", got)
	}
	if err := os.WriteFile(e.path(1, VoidBatch), []byte("torn"), 0o600); err != nil {
		t.Fatal(err)
	}
	if e, err = OpenEvidence(dir, 4, quiet); err != nil {
		t.Fatal(err)
	}
	if got, err := e.Proof(3, ForkedLane); err != nil || !reflect.DeepEqual(*got, first) || len(e.Charges()) != 1 {
		t.Fatalf("after a restart: %+v, %v, and %d charges", got, err, len(e.Charges()))
	}
}

func TestAWastedTurnIsAsBadAsAMissedOne(t *testing.T) {
	const quick, slow = 300 * time.Millisecond, 2 * time.Second
	for name, c := range map[string]struct {
		others, own   time.Duration
		empty, passed bool
	}{
		"on time":                {quick, quick, false, false},
		"empty":                  {quick, wasteAllowance, true, false},
		"empty, and not at once": {quick, quick, true, true},
		"late":                   {quick, slow, false, true},
		"as slow as others":      {slow, slow, false, false},
	} {
		s := newStanding()
		for v := range unit.Validator(60) {
			height := 1 + unit.Height(v)
			s.Asked(v, height)
			s.Suspects(v, height, c.others, now)
		}
		s.Asked(1, 10)
		s.Suspects(1, 10, c.own, now)
		s.Decided(Decision{Height: 10, Maker: 1, Empty: c.empty}, now)
		s.Asked(1, 70)
		if got := s.Suspects(1, 70, 0, now); got != c.passed || s.Suspects(2, 71, 0, now) {
			t.Errorf("%s: passed over is %v", name, got)
		}
	}
}
