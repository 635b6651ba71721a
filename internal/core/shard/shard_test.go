package shard

import (
	"slices"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestShardsAreRangesOfAddresses(t *testing.T) {
	var shards []int
	for first := range 256 {
		shards = append(shards, Of(unit.Address{byte(first), byte(255 - first)}))
	}
	if !slices.IsSorted(shards) || shards[255] != Count-1 || len(slices.Compact(shards)) != Count {
		t.Errorf("the shards are %v", shards)
	}
}

func TestEachTaskIsDoneOnce(t *testing.T) {
	for crew := range Crew(6) {
		for _, n := range []int{0, 1, 3, 1000} {
			done := make([]int, n)
			crew.Each(n, func(task int) { done[task]++ })
			if !slices.Equal(done, slices.Repeat([]int{1}, n)) {
				t.Errorf("a crew of %d did %v", crew, done)
			}
		}
	}
}

// It would hang if they ran in turn.
func TestTasksRunSideBySide(t *testing.T) {
	var started sync.WaitGroup
	started.Add(3)
	Crew(3).Each(3, func(int) {
		started.Done()
		started.Wait()
	})
}
