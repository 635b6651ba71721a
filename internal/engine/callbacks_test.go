package engine

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/engine/comet"
)

// CometBFT sets no propose timeout if a height's block is already waiting when the height begins. That race is too
// rare to bring about here, so the test takes back what the timeout recorded. journal/adversary.md has a real case.
func TestAPeerIsToldOfAHeightWhoseProposeStepWasSkipped(t *testing.T) {
	w := newNetwork(t, 1)
	w.start(0)
	w.reach(3, 0)
	e := w.engines[0]
	e.Stop() // The test now stands in for the consensus goroutine.

	height := comet.RoundState(e.state).Height
	e.seen.open(height-1, nil)
	e.onIdle()

	var a answer
	e.seen.handBack(0, &a)
	if a.Open != height {
		t.Errorf("it says that height %d is open, but it is at %d", a.Open, height)
	}
}
