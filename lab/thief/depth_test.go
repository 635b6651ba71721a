package thief

import "testing"

// In these games an order once rested on margin that only a later order would free.
func TestGamesThatOnceShowedFalseDepth(t *testing.T) {
	for _, seed := range []uint64{1307341, 1308105} {
		report, err := Play(seed)
		if err != nil || len(report.Breaches) > 0 {
			t.Errorf("seed %d: %v, %v", seed, err, report.Breaches)
		}
	}
}
