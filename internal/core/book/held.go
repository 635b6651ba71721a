package book

// This file frees the storage of orders that have ended. A checkpoint reads the orders that were open when it was taken,
// so those are held until it is released. No others are: in an overload one checkpoint follows another without a break,
// and nearly every order comes and goes within one.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
)

// maxFreedAtOnce is how many held orders a commit frees in a section, beyond as many as it has begun to hold.
// So no one block pays for all that were held while a checkpoint was written.
const maxFreedAtOnce = 1 << 13

// A holdQueue is the orders of one section that have ended and are yet to be freed, oldest first.
type holdQueue struct {
	held  []garbage
	freed int // how many have left the queue
}

// end is how many have ever joined the queue.
func (q *holdQueue) end() int { return q.freed + len(q.held) }

// freeEnded takes the orders of a section that a commit has removed.
func (b *Book) freeEnded(section int, ended []garbage) {
	s := &b.sections[section]
	q := &s.holdQueue
	wereHeld := len(q.held)
	if len(b.captures) > 0 {
		ended = b.holdCaptured(q, ended)
	}
	b.free(s, ended)

	unread := len(q.held)
	if len(b.captures) > 0 { // An order that had ended before the oldest was taken is in none.
		unread = b.captures[0].heldBefore[section] - q.freed
	}
	n := min(unread, maxFreedAtOnce+len(q.held)-wereHeld)
	b.free(s, q.held[:n])
	if q.held, q.freed = q.held[n:], q.freed+n; len(q.held) == 0 {
		q.held = nil
	}
}

// holdCaptured queues the orders that had arrived when the newest checkpoint was taken. It returns the others, in the same memory.
func (b *Book) holdCaptured(q *holdQueue, ended []garbage) (others []garbage) {
	lastCaptured := b.captures[len(b.captures)-1].head.arrivals
	others = ended[:0]
	for some := range slices.Chunk(ended, ordersAhead) {
		for _, g := range some {
			prefetch.Line(b.orders.place(g.order))
		}
		for _, g := range some {
			if b.orders.place(g.order).arrival <= lastCaptured {
				q.held = append(q.held, g)
			} else {
				others = append(others, g)
			}
		}
	}
	return others
}

// free puts some of a section's garbage back in its stocks.
func (b *Book) free(s *section, freed []garbage) {
	for i := range freed {
		s.prefetchUsers(freed[min(i+editsAhead, len(freed)-1)].Evidence)
		s.spareOrders.refs = append(s.spareOrders.refs, freed[i].order)
		s.release(freed[i].Evidence)
	}
}
