package ledger

import "github.com/halyard-exchange/halyard/internal/core/grow"

// A ranking gives up its items in order, without ever sorting them all: it is a binary heap.
// No two items may compare equal, so that the order in which they were added does not matter.
type ranking[T any] struct {
	compare func(a, b *T) int
	items   []T
}

func (r *ranking[T]) add(item T) {
	r.items = grow.Append(r.items, item)
	for child := len(r.items) - 1; child > 0; {
		parent := (child - 1) / 2
		if !r.swapIfAhead(child, parent) {
			return
		}
		child = parent
	}
}

// first is valid until the ranking changes.
func (r *ranking[T]) first() *T { return &r.items[0] }

// order must follow any change that is made to the items directly.
func (r *ranking[T]) order() {
	for parent := len(r.items)/2 - 1; parent >= 0; parent-- {
		r.sink(parent)
	}
}

func (r *ranking[T]) dropFirst() {
	last := len(r.items) - 1
	r.items[0] = r.items[last]
	r.items = r.items[:last]
	r.sink(0)
}

// sink moves an item down to its place.
func (r *ranking[T]) sink(parent int) {
	for child := 2*parent + 1; child < len(r.items); parent, child = child, 2*child+1 {
		if child+1 < len(r.items) && r.compare(&r.items[child+1], &r.items[child]) < 0 {
			child++
		}
		if !r.swapIfAhead(child, parent) {
			return
		}
	}
}

func (r *ranking[T]) swapIfAhead(child, parent int) bool {
	if r.compare(&r.items[child], &r.items[parent]) >= 0 {
		return false
	}
	r.items[child], r.items[parent] = r.items[parent], r.items[child]
	return true
}
