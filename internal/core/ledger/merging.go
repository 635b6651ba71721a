package ledger

import (
	"iter"
	"slices"
)

// inOrder yields the items of some lists, each of which is in order, as one such list. No two items may compare equal.
func inOrder[T any](lists [][]T, compare func(a, b *T) int) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		heap := slices.DeleteFunc(slices.Clone(lists), func(list []T) bool { return len(list) == 0 }) // by their first items
		sink := func(parent int) {
			for child := 2*parent + 1; child < len(heap); parent, child = child, 2*child+1 {
				if child+1 < len(heap) && compare(&heap[child+1][0], &heap[child][0]) < 0 {
					child++
				}
				if compare(&heap[child][0], &heap[parent][0]) >= 0 {
					return
				}
				heap[child], heap[parent] = heap[parent], heap[child]
			}
		}
		for parent := len(heap)/2 - 1; parent >= 0; parent-- {
			sink(parent)
		}
		for len(heap) > 0 && yield(&heap[0][0]) {
			if heap[0] = heap[0][1:]; len(heap[0]) == 0 {
				heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
			}
			sink(0)
		}
	}
}
