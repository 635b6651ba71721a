package engine

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// A liar can have some pass it over while the rest, with the next proposer, wait for it.
// The test needs quiet cores, since a proposer that is starved of them is rightly blamed.
func TestProposerIsNotTimedWhileAQuorumIsStillInTheRoundBefore(t *testing.T) {
	const height = 4
	w, blamed := newNetwork(t, 4), new(atomic.Int32)
	order := w.rotation()
	next, hasty, liar := order[0], order[1:3], order[3]
	for i := range w.configs {
		w.configs[i].ProposeTimeout = 4 * time.Second
		w.configs[i].Absent = func(v int) bool { return slices.Contains(hasty, i) && v == liar }
		w.configs[i].Monitor = blaming{proposer: next, times: blamed}
	}
	w.start(order[:3]...)
	w.reach(1, order[:3]...)
	blamed.Store(0)
	w.reach(height, order[:3]...)
	if d, _ := w.apps[next].block(height); d.Proposer != next || blamed.Load() > 0 {
		t.Errorf("the honest proposer lost its turn to validator %d, and was blamed %d times", d.Proposer, blamed.Load())
	}
}
