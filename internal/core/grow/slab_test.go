package grow

import (
	"slices"
	"testing"
)

func TestASlabsItemsAreZeroAndApart(t *testing.T) {
	var s Slab[int]
	for range 3 {
		var taken [][]int
		for n := range 40 {
			items := s.Take(n)
			for i := range items {
				if items[i] != 0 {
					t.Fatal("an item is not zero")
				}
				items[i] = n
			}
			_ = append(items, -1) // which must not reach the next
			taken = append(taken, items)
		}
		for n, items := range taken {
			if len(items) != n || slices.ContainsFunc(items, func(item int) bool { return item != n }) {
				t.Fatalf("the %d items are now %v", n, items)
			}
		}
		s.Reuse()
	}
}
