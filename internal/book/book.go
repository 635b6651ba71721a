// Package book stores the resting orders of every market in price-time
// priority, and remembers which IDs have been used. It knows none of the
// trading rules: package match decides what to add and what to remove.
//
// A Book is a function of the calls made on it. Every change is speculative
// until [Book.Commit], and [Book.Undo] takes back all changes since the last
// commit. Both cost only what changed. [Book.Stack] starts a second speculation
// on top of the first. [Book.Depth], [Book.OpenOrders] and [Book.Committed] see
// the committed book even while changes are outstanding.
//
// A Book is not safe for concurrent use, except that those three may run beside
// each other, and that a [Checkpoint] may be written out at any time.
//
// A large Book keeps its orders outside the heap, and that memory goes when the
// Book and its checkpoints are unreachable. So a caller whose last use of a Book
// is a call on it must follow that with [runtime.KeepAlive].
package book

import (
	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Book holds resting orders.
type Book struct {
	orders   slab[record]
	evidence arena
	common   span // the latest string that orders may share, unless it is freed
	levels   slab[level]
	ladders  []*ladder // by market and kind
	expiries btree.Map[unit.Height, *queue]
	accounts accounts

	head
	committed head
	journal   journal
	captures  []*Checkpoint // not yet seen to be released
	held      []garbage     // kept from reuse while a capture may read it

	prefetched uint64 // see prefetch.go
}

// head is the part of a book that is cheap to copy, so that an undo restores it
// by assignment.
type head struct {
	count    int
	arrivals uint64  // orders ever added
	horizon  unit.ID // IDs below it count as used, and are forgotten
	digest   uint64  // sums the resting orders
	history  uint64  // sums every ID ever used and every mark and deadline ever set

	marks, deadlines timetable
}

func (h *head) clone() head {
	c := *h
	c.marks, c.deadlines = h.marks.clone(), h.deadlines.clone()
	return c
}

func (h *head) summary() block.BookSummary {
	return block.BookSummary{Orders: uint64(h.count), Digest: h.digest + h.history}
}

// New returns an empty book.
func New() *Book {
	b := &Book{accounts: accounts{byAddress: map[unit.Address]*Account{}}}
	b.marks, b.deadlines = newTimetable(), newTimetable()
	b.committed = b.clone()
	return b
}

// Summary describes the book with its outstanding changes.
func (b *Book) Summary() block.BookSummary { return b.summary() }

// Committed describes the committed book.
func (b *Book) Committed() block.BookSummary { return b.committed.summary() }

// Mapped is how many bytes the book occupies outside the heap.
func (b *Book) Mapped() int {
	return b.orders.pool.Mapped() + b.evidence.pool.Mapped() + b.levels.pool.Mapped()
}

// Order is an order as it rests.
type Order struct {
	ID     unit.ID
	Price  unit.Ticks // its place on the ladder
	Size   unit.Lots  // as signed
	Left   unit.Lots
	Expiry unit.Height
	Market unit.Market
	Ladder Ladder
	Tag    uint8 // means nothing to the book
}

// Filled is how much of the order has traded.
func (o Order) Filled() unit.Lots { return o.Size - o.Left }

// A record is the stored form of an order. From Add until it is freed, only
// Left and the links change: a checkpoint reads the rest without a lock.
type record struct {
	Order
	arrival  uint64
	links    [queueKinds]links
	account  uint32
	level    ref
	evidence stored
}

// Handle names a resting order until it is removed. The zero Handle names none.
type Handle ref

// Order returns a resting order and its owner.
func (b *Book) Order(h Handle) (Order, *Account) {
	rec := b.orders.at(ref(h))
	return rec.Order, b.accounts.slots[rec.account]
}

// Add rests an order behind all others at its price. The account must have
// used its ID, and have no other order under it. The evidence is opaque, but
// costs less if it starts with the signer's key.
func (b *Book) Add(a *Account, o Order, name unit.ClientID, evidence []byte, ends Ends) {
	if o.Left <= 0 || len(evidence) > MaxEvidence {
		panic("book: an order has no size or too much evidence")
	}
	b.arrivals++
	r := b.store(a, o, b.arrivals, name, evidence, ends)
	b.enqueue(r)
	b.journal.log(a, change{kind: added, order: r})
}

// store makes an order's record, and gives it to its account.
func (b *Book) store(a *Account, o Order, arrival uint64, name unit.ClientID, evidence []byte, ends Ends) ref {
	stored := b.putEvidence(a, name, evidence, ends)
	r, rec := b.orders.alloc()
	*rec = record{Order: o, arrival: arrival, account: a.slot, evidence: stored}
	b.attach(r)
	b.count++
	b.digest += rec.mix(a)
	return r
}

// enqueue puts a stored order at the back of its two queues.
func (b *Book) enqueue(r ref) {
	rec := b.orders.at(r)
	rec.level = b.levelAt(rec.Market, rec.Ladder, rec.Price)
	b.ladder(rec.Market, rec.Ladder).orders++
	b.push(&b.resize(rec, rec.Left).queue, byPrice, r)
	b.push(b.expiring(rec.Expiry), byExpiry, r)
}

// dequeue takes an order out of its two queues, and returns its level if that is now empty.
func (b *Book) dequeue(r ref) (emptied ref) {
	rec := b.orders.at(r)
	l := b.resize(rec, -rec.Left)
	b.unlink(&l.queue, byPrice, r)
	d := b.ladder(rec.Market, rec.Ladder)
	if d.orders--; l.head == 0 {
		d.levels.delete(d.rank(rec.Price))
		emptied = rec.level
	}
	b.unlinkExpiry(r)
	return emptied
}

// requeue reverses the latest dequeue not yet reversed.
func (b *Book) requeue(r ref) {
	rec := b.orders.at(r)
	l := b.resize(rec, rec.Left)
	d := b.ladder(rec.Market, rec.Ladder)
	if d.orders++; l.head == 0 {
		*d.levels.make(d.rank(rec.Price)) = rec.level
	}
	b.link(&l.queue, byPrice, r)
	b.link(b.expiring(rec.Expiry), byExpiry, r)
}

// Reduce takes size off an order, which keeps its place. Some must be left.
func (b *Book) Reduce(h Handle, by unit.Lots) {
	rec := b.orders.at(ref(h))
	if by <= 0 || by >= rec.Left {
		panic("book: a reduction is out of range")
	}
	a := b.accounts.slots[rec.account]
	b.journal.log(a, change{kind: reduced, order: ref(h), left: rec.Left})
	b.digest -= rec.mix(a)
	b.setLeft(ref(h), rec.Left-by)
	b.digest += rec.mix(a)
}

// Remove takes an order out of the book. Its ID stays used.
func (b *Book) Remove(h Handle) {
	rec := b.orders.at(ref(h))
	a := b.accounts.slots[rec.account]
	emptied := b.dequeue(ref(h))
	b.journal.log(a, change{kind: removed, order: ref(h), left: rec.Left, evidence: rec.evidence, emptied: emptied})
	b.detach(ref(h))
	b.count--
	b.digest -= rec.mix(a)
}
