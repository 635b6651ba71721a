package thief

import "testing"

// In the first two games an order once rested on margin that only a later order would free.
// In the third, an impact price counted a bid so far below the index that no taker may reach it.
// In the fourth, an order was tested without the price of an approved one whose turn came after it.
func TestGamesThatOnceShowedFalseDepth(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1307341, 1308105, 3530258, 9100124} {
		report, err := Play(seed)
		if err != nil || len(report.Breaches) > 0 {
			t.Errorf("seed %d: %v, %v", seed, err, report.Breaches)
		}
	}
}
