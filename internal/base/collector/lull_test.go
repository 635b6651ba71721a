package collector

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

func TestACollectionIsDueInOneLullBeforeGoWouldBeginIt(t *testing.T) {
	// Each lull has the MiB allocated so far, the collections that have ended, and the pauses. There is room for 100 MiB.
	for name, c := range map[string]struct {
		lulls [][3]uint64
		due   []int
	}{
		"once, however long it takes to begin":   {[][3]uint64{{70, 0, 0}, {75, 0, 0}, {80, 0, 0}, {85, 0, 1}}, []int{1}},
		"and again after as much garbage":        {[][3]uint64{{75, 0, 0}, {80, 0, 1}, {85, 1, 2}, {150, 1, 2}, {155, 1, 2}}, []int{0, 4}},
		"not if a heavy block has begun one":     {[][3]uint64{{70, 0, 0}, {95, 0, 1}, {99, 0, 1}, {105, 1, 2}}, nil},
		"not while Go collects in every block":   {[][3]uint64{{100, 1, 3}, {200, 2, 5}, {300, 3, 7}}, nil},
		"a collection with a third pause is one": {[][3]uint64{{10, 1, 3}, {75, 1, 3}}, []int{1}},
	} {
		var s schedule
		var due []int
		for i, at := range c.lulls {
			if s.isDue(progress{allocated: at[0] * mib, room: 100 * mib, collections: at[1], pauses: at[2]}) {
				due = append(due, i)
			}
		}
		if !slices.Equal(due, c.due) {
			t.Errorf("%s: one is due in the lulls %v, want %v", name, due, c.due)
		}
	}
}

var garbage []byte

func TestProgressShowsGarbageAndCollections(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(10_000))
	runtime.GC()
	before := readProgress()
	garbage = make([]byte, mib)
	if now := readProgress(); now.allocated < before.allocated+mib || now.pauses != before.pauses || now.room < 100*mib {
		t.Errorf("a MiB of garbage led from %+v to %+v", before, now)
	}
	runtime.GC()
	if now := readProgress(); now.collections != before.collections+1 || now.pauses < before.pauses+2 {
		t.Errorf("a collection led from %+v to %+v", before, now)
	}
}
