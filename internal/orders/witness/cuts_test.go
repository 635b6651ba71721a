package witness

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// A laggardsView is gossip by which validator 3 lags, and holds nothing that has not committed.
type laggardsView struct{ Lanes }

func (laggardsView) OnlyHeld(from block.Cut, credits lane.Credits, voters []bool, _ time.Duration) lane.Credits {
	if voters != nil && !slices.Contains(voters[:3], false) {
		return credits
	}
	return make(lane.Credits, len(from))
}

// Validator 2 may lie, and 3 lags. Without the help of 2, no block can commit whose batches the laggard lacks.
func TestWhenOnlyFPlusOneKeepUpCutsGoAtTheLaggardsPace(t *testing.T) {
	v := newNetwork(t).validators[0]
	v.Lanes = laggardsView{v.Lanes}
	all := []bool{true, true, true, true}
	for name, c := range map[string]struct {
		outlook Outlook
		isFresh bool
	}{
		"it votes":                           {Outlook{Voters: all}, true},
		"it does not vote":                   {Outlook{Voters: []bool{true, true, false, true}}, false},
		"it shows its votes only to us":      {Outlook{Voters: all, FailedRounds: doubtVotersAfter, Unexplained: doubtVotersAfter}, false},
		"it votes, and one round has failed": {Outlook{Voters: all, FailedRounds: 1}, true},
	} {
		v.outlook.Store(c.outlook)
		head := v.Head.Load()
		if isFresh := !slices.Equal(v.cutAfter(head), head.State.Cut()); isFresh != c.isFresh {
			t.Errorf("if %s, that the cut is fresh is %v", name, isFresh)
		}
	}
}

// A cut at a laggard's pace reads no fresh reports, so a slow block that has one counts as a halt.
func TestTurnsThatCaughtLiarsWasteCastNoDoubtOnTheVoters(t *testing.T) {
	v := newNetwork(t).validators[0]
	v.Lanes = laggardsView{allHasSpread{v.Lanes}}
	all := []bool{true, true, true, true}
	for name, c := range map[string]struct {
		liars, others, emptyBlocks int
		isFresh                    bool
	}{
		"three liars' rounds":                    {liars: 3, isFresh: true},
		"four, which call for a fallback":        {liars: 4, isFresh: true},
		"three, and two others":                  {liars: 3, others: 2, isFresh: true},
		"three, and three others":                {liars: 3, others: 3},
		"three, one other, and two empty blocks": {liars: 3, others: 1, emptyBlocks: 2},
	} {
		v.outlook.Store(Outlook{Voters: all, FailedRounds: c.liars + c.others, Unexplained: c.others})
		head := v.Head.Load()
		head.Idle = c.emptyBlocks
		if isFresh := !slices.Equal(v.cutAfter(head), head.State.Cut()); isFresh != c.isFresh {
			t.Errorf("after %s, that the cut is fresh is %v", name, isFresh)
		}
	}
}

func TestOnlyUnexplainedFailuresCallForAnEmptyBlock(t *testing.T) {
	for name, c := range map[string]struct {
		outlook Outlook
		after   time.Duration
		want    bool
	}{
		"caught liars have failed three slow rounds": {Outlook{FailedRounds: 3}, 9 * time.Second, false},
		"and so has one other":                       {Outlook{FailedRounds: 4, Unexplained: 1}, 5 * time.Second, false},
		"one round has failed very slowly":           {Outlook{FailedRounds: 1, Unexplained: 1}, 6 * time.Second, true},
		"two have failed quickly":                    {Outlook{FailedRounds: 2, Unexplained: 2}, 2 * time.Second, false},
		"two have failed slowly":                     {Outlook{FailedRounds: 2, Unexplained: 2}, 3 * time.Second, true},
		"liars may be all that is wrong":             {Outlook{FailedRounds: 9, Unexplained: 9, MayBeUnderAttack: true}, time.Minute, false},
	} {
		if got := c.outlook.CutsSeemToFail(c.after); got != c.want {
			t.Errorf("if %s, that cuts seem to fail is %v", name, got)
		}
	}
}
