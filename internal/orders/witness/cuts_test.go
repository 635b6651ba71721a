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
		"it shows its votes only to us":      {Outlook{Voters: all, FailedRounds: doubtVotersAfter}, false},
		"it votes, and one round has failed": {Outlook{Voters: all, FailedRounds: 1}, true},
	} {
		v.outlook.Store(c.outlook)
		head := v.Head.Load()
		if isFresh := !slices.Equal(v.cutAfter(head), head.State.Cut()); isFresh != c.isFresh {
			t.Errorf("if %s, that the cut is fresh is %v", name, isFresh)
		}
	}
}
