package checker

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestALiarThatIsFirstInBlockAfterBlockIsCaught(t *testing.T) {
	const previousBlock = 1000
	liar := []bool{true, false, false, false}
	older := &order{id: previousBlock - 1, sentTo: 1}
	late := &order{id: previousBlock + 1, sentTo: 1}
	backdated := &order{id: previousBlock + 2, sentTo: 0}

	for name, c := range map[string]struct {
		honest              *order
		liarsWon            int // of 40 blocks
		checked, violations int
	}{
		"it wins every block":                     {older, 40, 1, 1},
		"it wins nine in ten":                     {older, 36, 1, 1},
		"it is a little lucky":                    {older, 26, 1, 0},
		"the honest order may be in a later slot": {late, 40, 0, 0},
	} {
		var l lots
		for i := range 40 {
			takers := []*order{c.honest, backdated}
			if i < c.liarsWon {
				takers = []*order{backdated, c.honest}
			}
			l.note(takers, liar, unit.Time(previousBlock))
		}
		var v Verdict
		l.check(&v, 40)
		if found := v.Findings[Priority]; found.Checked != c.checked || found.Violations != c.violations {
			t.Errorf("%s: the checker finds %+v", name, found)
		}
	}
}
