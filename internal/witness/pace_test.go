package witness

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
)

func TestCutsFollowHowFastMatchingReallyIs(t *testing.T) {
	var p pace
	expect := func(when string, want int) {
		t.Helper()
		if got := p.shrink(); got != want {
			t.Errorf("%s: halved %d times, want %d", when, got, want)
		}
	}
	expect("at first", 0)
	p.observe(10, time.Second)
	expect("after a small block that was slow", 0)
	p.observe(lane.MaxBlockWork, 3*matchBudget)
	expect("after a full block that was too slow", 2)
	p.observe(lane.MaxBlockWork/4, 3*matchBudget/4)
	expect("after a smaller one succeeded", 2)
	for range 50 {
		p.observe(lane.MaxBlockWork/4, matchBudget/8)
	}
	expect("once matching is fast again", 0)
}
