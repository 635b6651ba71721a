package witness

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
)

func TestCutsFollowHowFastMatchingReallyIs(t *testing.T) {
	var p pace
	expect := func(when string, empty int, want lane.Work) {
		t.Helper()
		if got := p.room(empty); got != want {
			t.Errorf("%s: room for %d, want %d", when, got, want)
		}
	}
	const full = lane.MaxBlockWork
	expect("at first", 0, full)
	p.observe(10, time.Second)
	expect("after a small block that was slow", 0, full)
	p.observe(full, 3*matchBudget)
	expect("after a full block that was too slow", 0, full/3)
	p.observe(full/4, 3*matchBudget/4)
	expect("after a smaller one succeeded", 0, full/3)
	for range 50 {
		p.observe(full/4, matchBudget/8)
	}
	expect("once matching is fast again", 0, full)
	expect("after one empty block", 1, full)
	expect("after three", 3, full/4)
	expect("after many", 1000, full>>maxShrink)
	p.observe(full, time.Hour)
	expect("after a pause in the middle of a match", 0, full>>maxShrink)
}
