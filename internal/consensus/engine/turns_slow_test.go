package engine

import (
	"slices"
	"testing"
	"time"
)

// A liar can have some give it up while the rest, with the next proposer, wait for it.
// The test needs quiet cores, since a proposer that is starved of them is rightly blamed.
func TestProposerIsNotTimedWhileAQuorumIsStillInTheRoundBefore(t *testing.T) {
	const height = 4
	w := newNetwork(t, 4)
	order := w.rotation()
	next, hasty, liar := order[0], order[1:3], order[3]
	for i := range w.configs {
		w.configs[i].ProposeTimeout = 4 * time.Second
		w.configs[i].Absent = func(v int) bool { return slices.Contains(hasty, i) && v == liar }
	}
	w.start(order[:3]...)
	w.reach(1, order[:3]...)
	w.reach(height, order[:3]...)
	if d, _ := w.apps[next].block(height); d.Proposer != next || d.Round != 1 {
		t.Errorf("the honest proposer lost its turn to validator %d, in round %d", d.Proposer, d.Round)
	}
}
