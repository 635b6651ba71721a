package engine

import (
	"context"
	"testing"
	"time"
)

// Every validator backs every block. Validator 0 saves nothing, and validator 1 only what is not validator 3's.
// So that one's blocks are on two disks of four, which may be a liar's and one that is then lost.
func TestABlockCommitsOnlyIfTwoHonestValidatorsHaveSavedIt(t *testing.T) {
	const withheldBytes, heights = 7, 9
	w := newNetwork(t, 4)
	w.apps[3].blockBytes = withheldBytes
	for v := range w.configs {
		w.configs[v].ProposeTimeout = 500 * time.Millisecond
		w.configs[v].TwoHonest = 3 * w.configs[v].Validators[0].Power
		w.configs[v].Saves = func(ctx context.Context, txs [][]byte) bool {
			isWithheld := len(txs[1]) == withheldBytes
			if v >= 2 || v == 1 && !isWithheld {
				return true
			}
			<-ctx.Done()
			return false
		}
	}
	w.start(w.all()...)
	w.reach(heights, w.all()...)
	for height := 1; height <= heights; height++ {
		if d, _ := w.apps[0].block(height); d.Proposer == 3 {
			t.Errorf("block %d is validator 3's, which only one other has saved", height)
		}
	}
}
