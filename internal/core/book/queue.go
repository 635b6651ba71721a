package book

// An order waits in two queues at once, both in order of arrival.
const (
	byPrice  = iota // the orders at one price level
	byExpiry        // the orders that expire at one height
	queueKinds
)

type links struct{ prev, next ref }

// A queue is a doubly linked list threaded through the orders' records.
type queue struct{ head, tail ref }

// push adds an order at the back of q.
func (b *Book) push(q *queue, kind int, r ref) {
	b.orders.at(r).links[kind] = links{prev: q.tail}
	b.link(q, kind, r)
}

// link puts an order between the neighbours that its record names. Since unlink
// leaves those names alone, linking in reverse order of unlinking restores a
// queue exactly (Knuth's dancing links).
func (b *Book) link(q *queue, kind int, r ref) {
	at := b.orders.at(r).links[kind]
	b.setNext(q, kind, at.prev, r)
	b.setPrev(q, kind, at.next, r)
}

// unlink takes an order out of q. It uses q only if the order is at an end.
func (b *Book) unlink(q *queue, kind int, r ref) {
	at := b.orders.at(r).links[kind]
	b.setNext(q, kind, at.prev, at.next)
	b.setPrev(q, kind, at.next, at.prev)
}

func (b *Book) setNext(q *queue, kind int, of, to ref) {
	if of == 0 {
		q.head = to
	} else {
		b.orders.at(of).links[kind].next = to
	}
}

func (b *Book) setPrev(q *queue, kind int, of, to ref) {
	if of == 0 {
		q.tail = to
	} else {
		b.orders.at(of).links[kind].prev = to
	}
}
