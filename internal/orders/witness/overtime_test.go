package witness

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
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
		if v.IsOutdated(b.Header.Time, b.Header.Height, time.Second) {
			t.Errorf("validator %d finds the cut outdated", v.Self)
		}
	}
}

func TestLiarsCannotEarnOvertimeByTheirWord(t *testing.T) {
	const self, height = 59, 5
	validators := testkit.Genesis(60, 1).Validators
	var times matchTimes
	report := func(witness unit.Validator, h unit.Height, seconds unit.Time) time.Duration {
		times.note(witness, &progress{Height: h, Took: seconds * unit.Second})
		return times.credible(validators, self, height)
	}
	for liar := range unit.Validator(19) {
		if got := report(liar, height, 3600); got != 0 {
			t.Fatalf("%d liars were believed that a match took %v", liar+1, got)
		}
	}
	if got := report(19, height-1, 2); got != 0 {
		t.Errorf("a report of another height made it %v", got)
	}
	if got := report(19, height, 2); got != 2*time.Second {
		t.Errorf("with one honest report of 2 s it is %v", got)
	}
	if got := report(self, height, 3); got != 3*time.Second {
		t.Errorf("after 3 s of its own match it is %v", got)
	}
}

func TestEachEmptyBlockRaisesTheLimitOnOvertimeAndGivesNoneByItself(t *testing.T) {
	n := newNetwork(t)
	v := n.validators[1]
	for empty := range 4 {
		height := n.height() + 1
		if got := v.Overtime(0, height); got != 0 {
			t.Errorf("after %d empty blocks, an idle proposer has %v", empty, got)
		}
		v.onProgress(v.Self, &progress{Height: height, Took: 3600 * unit.Second})
		if got := v.Overtime(0, height); got != 2*firstOvertimeLimit<<empty {
			t.Errorf("after %d empty blocks, an endless match has %v", empty, got)
		}
		n.decide(0, nil)
	}
}

func TestALongRunOfEmptyBlocksBringsACutThatReadsNothing(t *testing.T) {
	n := newNetwork(t)
	n.send(2, "ana", envelope.Action{Kind: envelope.CancelAll}, 0)
	v := n.validators[0]
	for empty := range emptyBlocksPerRenewal + 1 {
		head := v.Head.Load()
		readsNothing := slices.Equal(v.firstCut(head), head.State.Cut())
		if readsNothing != (empty == emptyBlocksPerRenewal-1) {
			t.Errorf("after %d empty blocks, that the first cut reads nothing is %v", empty, readsNothing)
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
