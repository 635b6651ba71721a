package witness

import (
	"context"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// slowMatch makes every match last that long, whatever its cut. A witness waits for Save beside its match.
type slowMatch struct {
	Lanes
	takes time.Duration
}

func (s slowMatch) Save(height unit.Height, from, to block.Cut) func() error {
	matched := time.After(s.takes)
	saved := s.Lanes.Save(height, from, to)
	return func() error {
		<-matched
		return saved()
	}
}

// The match outlasts the proposer's turn, the witnesses' maxWork, and the age at which a cut is outdated.
func TestATurnLastsAsLongAsItsMatchNeeds(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, v := range n.validators {
		v.Lanes = slowMatch{v.Lanes, maxWork + time.Second}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	txs, err := n.validators[0].Propose(ctx)
	if err != nil {
		t.Fatal(err)
	}
	b, err := block.Decode(txs)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range n.validators {
		if !v.hasWitnessed(txs, time.Minute) || v.IsOutdated(b.Header.Time, b.Header.Height, time.Second) {
			t.Errorf("validator %d finds the cut outdated", v.Self)
		}
	}
}

// Bug 360. The cut was fresh when the turn began, and every book would have to match another for as long again.
func TestAnEarlyCutIsNotDroppedForTheTimeThatItsMatchTook(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	const takes = cutLife + time.Second
	for _, v := range n.validators {
		v.Lanes = slowMatch{v.Lanes, takes}
	}
	proposer, began := n.validators[0], time.Now()
	proposer.Prepare(proposer.Head.Load())
	b, err := block.Decode(n.propose(0))
	if err != nil {
		t.Fatal(err)
	}
	if late := b.Header.Time.Clock().Sub(began); late >= takes {
		t.Errorf("it took another cut after %v", late)
	}
}

func TestEachEmptyBlockRaisesTheLimitOnAMatchAndStopsNoClockByItself(t *testing.T) {
	n := newNetwork(t)
	v := n.validators[1]
	for empty := range 4 {
		if v.IsMatching(2) {
			t.Errorf("after %d empty blocks, the clock stops for an idle proposer", empty)
		}
		limit := 2 * firstMatchLimit << empty
		for lasted, stopsClock := range map[time.Duration]bool{limit * 3 / 5: true, limit: false} {
			v.desks[0].of(n.height() + 1).firstMatch.Store(&timedMatch{height: n.height() + 1, began: time.Now().Add(-lasted)})
			if v.IsMatching(0) != stopsClock {
				t.Errorf("after %d empty blocks, that a match of %v stops the clock is %v", empty, lasted, !stopsClock)
			}
		}
		n.decide(0, nil)
	}
}

func TestACutThatHasBeenKeptIsOutdated(t *testing.T) {
	v := newNetwork(t).validators[0]
	const deadline = 450 * time.Millisecond
	for age, outdated := range map[time.Duration]bool{0: false, 3 * time.Second: true} {
		if got := v.IsOutdated(unit.TimeOf(time.Now().Add(-age)), 1, deadline); got != outdated {
			t.Errorf("that a cut of %v ago is outdated is %v", age, got)
		}
	}
}

func TestACutThatIsStillBeingMatchedOutlivesItsProposer(t *testing.T) {
	n := newNetwork(t)
	v := n.validators[1]
	for name, c := range map[string]struct {
		age                      time.Duration
		outlook                  Outlook
		otherParent, ended, want bool
	}{
		"its proposer has crashed": {want: true},
		"its match is over":        {ended: true},
		"it follows another block": {otherParent: true},
		"it is old":                {age: orphanLife},
		"it is dated ahead":        {age: -time.Hour},
		"a round has failed":       {outlook: Outlook{FailedRounds: 1}},
		"liars may be at work":     {outlook: Outlook{MustBeCareful: true}},
	} {
		v.outlook.Store(c.outlook)
		next := n.first()
		q := &Request{slot: next, Time: unit.TimeOf(time.Now().Add(-c.age))}
		if c.otherParent {
			q.Parent[0]++
		}
		if end := v.desks[0].timeMatch(q); c.ended {
			end()
		}
		if got := v.orphanedRequest(next) == q; got != c.want {
			t.Errorf("if %s, that the cut is adopted is %v", name, got)
		}
	}
}

// Bug 4325. Both requests come in round 0, since the proposer of round 1 asks as soon as it has given that up.
func TestAProposersCutForTheNextHeightDoesNotUseUpTheTimeForItsMatchAtThisOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	v := n.validators[1]
	opened, err := v.voter.Check(1, n.propose(2))
	if err != nil {
		t.Fatal(err)
	}
	meshtest.Eventually(t, "the opener's cut is matched", func() bool { return v.Replica.Position.Load().Expects(1, opened.State.Root()) })
	n.proposer.Store(0)
	n.next.Store(0)
	for _, parent := range []voter.Head{{Height: 1, State: opened.State}, v.Head.Load()} {
		q := Request{slot: slotAfter(parent), Time: max(unit.TimeOf(time.Now()), parent.Earliest()), Cut: v.cutAfter(parent)}
		if err := n.ask(q, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	if open, next := v.MatchTime(0, 1), v.MatchTime(0, 2); open == 0 || next == 0 {
		t.Errorf("its matches earn %v at the open height, and %v at the next", open, next)
	}
}
