package engine

import (
	"context"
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
