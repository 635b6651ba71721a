package ideal

import (
	"container/heap"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// A queue holds one side of a market's book, by price and then by time.
//
// Nearly all orders are cancelled without ever being the best. So removing an order only marks it,
// and marked orders are dropped when they reach the top or become the majority.
type queue struct {
	entries entryHeap
	removed int // how many of the entries
}

type entry struct {
	rank   workload.Ticks // the price, negated for a buy
	number uint64
	order  *order
}

func (q *queue) add(o *order) {
	e := entry{rank: o.Price, number: o.Order, order: o}
	if o.Side == workload.Buy {
		e.rank = -o.Price
	}
	q.entries = append(q.entries, e)
	heap.Fix(&q.entries, len(q.entries)-1) // heap.Push would allocate
}

func (q *queue) remove(o *order) {
	o.removed = true
	q.removed++
	if 2*q.removed > len(q.entries) {
		q.entries = slices.DeleteFunc(q.entries, func(e entry) bool { return e.order.removed })
		q.removed = 0
		heap.Init(&q.entries)
	}
}

// best returns nil if the queue is empty.
func (q *queue) best() *order {
	for len(q.entries) > 0 {
		if o := q.entries[0].order; !o.removed {
			return o
		}
		heap.Pop(&q.entries)
		q.removed--
	}
	return nil
}

type entryHeap []entry

func (h entryHeap) Len() int      { return len(h) }
func (h entryHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *entryHeap) Push(e any)   { *h = append(*h, e.(entry)) }

func (h entryHeap) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].number < h[j].number
}

// Pop returns nothing, since no caller needs the entry.
func (h *entryHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
