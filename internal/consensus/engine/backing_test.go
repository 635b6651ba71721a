package engine

import (
	"context"
	"slices"
	"testing"
	"time"
)

// Validators 1 and 2 back nothing, so every quorum needs one of them to vote on the others' word. Validator 3 makes
// blocks that it alone backs, and it is one validator short of a third.
func TestABlockCommitsOnlyIfOverAThirdBackIt(t *testing.T) {
	const falseBlockBytes = 7
	w := newNetwork(t, 4)
	w.apps[3].blockBytes = falseBlockBytes
	for v := range w.configs {
		w.configs[v].ProposeTimeout = 500 * time.Millisecond
		w.configs[v].Backs = func(ctx context.Context, txs [][]byte) bool {
			isFalse := len(txs[1]) == falseBlockBytes
			if v == 3 || v == 0 && !isFalse {
				return true
			}
			<-ctx.Done()
			return false
		}
	}
	w.start(w.all()...)
	const heights = 9
	w.reach(heights, w.all()...)
	for height := 1; height <= heights; height++ {
		if d, _ := w.apps[0].block(height); d.Proposer == 3 {
			t.Errorf("block %d is validator 3's, which no other backed", height)
		}
	}
}

// Among six, f+1 is exactly a third, as it is among sixty.
func TestAThirdIsEnoughToBackABlock(t *testing.T) {
	w := newNetwork(t, 6)
	backers := w.rotation()[:2]
	for v := range w.configs {
		w.configs[v].ProposeTimeout = time.Hour
		w.configs[v].Backs = func(ctx context.Context, _ [][]byte) bool {
			if slices.Contains(backers, v) {
				return true
			}
			<-ctx.Done()
			return false
		}
	}
	w.start(w.all()...)
	const secondTurn = 7 // The first may be lost as the network starts.
	w.reach(secondTurn, w.all()...)
	if d, _ := w.apps[0].block(secondTurn); d.Proposer != backers[0] {
		t.Errorf("validator %d made the block, and so was a third backer", d.Proposer)
	}
}

// Validator 3 makes blocks that are dated in the future. Validator 2's clock is as far ahead, so the two are over a third.
func TestABlockThatIsDatedAheadNeedsAQuorumOfClocks(t *testing.T) {
	for name, c := range map[string]struct {
		rightClocks int
		commits     bool
	}{"half of the clocks agree with it": {2, false}, "a quorum's do": {1, true}} {
		t.Run(name, func(t *testing.T) {
			const postdatedBytes, heights = 7, 9
			w := newNetwork(t, 4)
			w.apps[3].blockBytes = postdatedBytes
			for v := range w.configs {
				w.configs[v].ProposeTimeout = time.Second
				w.configs[v].Untimely = func(txs [][]byte) bool { return v < c.rightClocks && len(txs[1]) == postdatedBytes }
			}
			w.start(w.all()...)
			w.awaitTurnsForAll()
			top := w.apps[0].height() + heights
			w.reach(top, w.all()...)
			committed := false
			for height := 1; height <= top; height++ {
				d, _ := w.apps[0].block(height)
				committed = committed || d.Proposer == 3
			}
			if committed != c.commits {
				t.Errorf("that a block of validator 3's committed is %v", committed)
			}
		})
	}
}
