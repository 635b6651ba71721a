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
// Its data lies in tables that hold no pointers, and is laid out so that a change waits for few cache lines, each of which can be asked for ahead:
//
//   - An order is a record, which its account's shard owns, and a place in a queue, which its ladder owns (orders.go).
//     Its proof of signature is in an arena (evidence.go). No index lists it by expiry (expiry.go).
//   - A ladder has a hash table of levels by price, and a tree of bitmaps that puts them in order (ladder.go, ranks.go).
//     It learns of changes as edits, which whole racks of ladders make side by side (rack.go).
//   - An account has its open orders and its used IDs in two sorted lists (ids.go, list.go), its client IDs in a hash table (names.go), its totals by market, and its busiest marks (ownmarks.go).
//   - What few accounts have is in B-trees: marks, deadlines and deferred work (notes.go), and ties between orders.
//
// A Book is not safe for concurrent use, except that those three may run beside
// each other, that a [Checkpoint] may be written out at any time, and as
// [Book.ByShard] says.
//
// A large Book keeps its orders outside the heap, and that memory goes when the
// Book and its checkpoints are unreachable. So a caller whose last use of a Book
// is a call on it must follow that with [runtime.KeepAlive].
package book

import (
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Book holds resting orders.
type Book struct {
	// Crew does the work that is split by shard or by ladder. Where the book finds that there is much of it,
	// it takes on helpers up to LargestCrew. They affect nothing but speed.
	Crew, LargestCrew shard.Crew

	orders    store
	evidence  arena
	ladders   []*ladder // by ladderIndex
	racks     [rackCount]rack
	sections  [shard.Count]section
	postponed int // orders that have arrived and are not yet linked

	busiestFirst [shard.Count]int // the shards
	sharded      bool             // within ByShard
	lower        *boundary        // where the first speculation ends, if there is a second
	captures     []*Checkpoint    // not yet seen to be released
	moved        []block.Level    // room for Changes

	head
	committed head

	storageMu sync.Mutex // guards taking from orders and evidence, and giving back
}

// sums describe all orders and all history. A section counts its changes to them apart within ByShard.
type sums struct {
	count   int
	digest  uint64 // sums the resting orders
	history uint64 // sums every ID ever used and every mark and deadline ever set
}

// head is the part of a book that is cheap to copy, so that an undo restores it
// by assignment.
type head struct {
	sums
	protocol genesis.Protocol // of the latest block, which decides the version of a checkpoint

	arrivals uint64  // orders that ever arrived
	begun    uint64  // arrivals when the latest block's takers began, or in protocol 1 when that block did
	horizon  unit.ID // IDs below it count as used, and are forgotten

	impacts  []block.Impact // see SwapImpacts
	dueTimes []DueTime      // by arrival

	marks, deadlines timetable
	memos            timetable // see memos.go
	deferred, sweeps worklist  // see deferred.go

	// Orders with expiries below these are marked as dead. A checkpoint leaves them out: they only save work.
	markedHeight, markedDeadline unit.Height
}

func (h *head) clone() head {
	c := *h
	c.marks, c.deadlines = h.marks.clone(), h.deadlines.clone()
	c.memos = h.memos.clone()
	c.deferred, c.sweeps = h.deferred.clone(), h.sweeps.clone()
	return c
}

func (h *head) summary() block.BookSummary {
	return block.BookSummary{Orders: uint64(h.count), Digest: h.digest + h.history}
}

// New returns an empty book.
func New() *Book {
	b := new(Book)
	b.protocol = genesis.Protocol2
	b.ExpectLoads([shard.Count]int{})
	b.marks, b.deadlines = newTimetable(), newTimetable()
	b.memos = newTimetable()
	b.deferred, b.sweeps = newWorklist(), newWorklist()
	b.committed = b.clone()
	return b
}

// Summary describes the book with its outstanding changes.
func (b *Book) Summary() block.BookSummary { return b.summary() }

// EnterProtocol puts the book under the protocol of the block at hand. Undo takes that back.
func (b *Book) EnterProtocol(p genesis.Protocol) { b.protocol = p }

// Committed describes the committed book.
func (b *Book) Committed() block.BookSummary { return b.committed.summary() }

// Mapped is how many bytes the book occupies outside the heap.
func (b *Book) Mapped() int {
	return b.orders.pool.Mapped() + b.evidence.pool.Mapped()
}

// Order is an order as it rests.
type Order struct {
	ID     unit.ID
	Price  unit.Ticks // its place on the ladder
	Size   unit.Lots  // as signed, less any cuts
	Left   unit.Lots
	Expiry unit.Height
	Market unit.Market
	Tag    uint16 // means nothing to the book
	Ladder Ladder
	TiedTo Position // see Account.TiedToPosition
	Bulk   uint8    // see Account.Weight

	Visibility Visibility
}

// Visibility says which answers show an order. It has no bearing on the order's place.
type Visibility uint8

// The visibilities.
const (
	Shown  Visibility = iota
	Dead              // in no answer: see Book.MarkDead
	Hidden            // open, but not in the depth: see Book.SetHidden
)

// inDepth is 1 if the depth shows orders of that visibility, and otherwise 0.
func (v Visibility) inDepth() int8 {
	if v == Shown {
		return 1
	}
	return 0
}

// Filled is how much of the order has traded.
func (o Order) Filled() unit.Lots { return o.Size - o.Left }

// Handle names a resting order until it is removed. The zero Handle names none.
type Handle ref

// Order returns a resting order and its owner.
func (b *Book) Order(h Handle) (Order, *Account) {
	rec := b.orders.at(ref(h))
	return rec.Order, b.owner(rec.account)
}

// Peek is Order without the owner, and without a copy. The caller must not write through it. It lasts until the next commit.
func (b *Book) Peek(h Handle) *Order { return &b.orders.at(ref(h)).Order }

// Offer is the price of a resting order, and what is left of it. Unlike Order, it does not look for the owner.
func (b *Book) Offer(h Handle) (unit.Ticks, unit.Lots) {
	rec := b.orders.at(ref(h))
	return rec.Price, rec.Left
}

// Add rests an order behind all others at its price. It is Stage and then Arrive.
func (b *Book) Add(a *Account, o Order, evidence Evidence) {
	var staged Staged
	b.Stage(&staged, a, &o, evidence)
	b.Arrive(&staged)
}

// A Staged order is open in its account and counts in the account's totals, but is on no ladder yet.
type Staged struct {
	Price    unit.Ticks
	left     unit.Lots
	identity uint64
	Handle   Handle
	Market   unit.Market
	Ladder   Ladder
	inDepth  int8
}

// Stage does the part of adding an order that concerns only its account, and sets s. The account must have
// used its ID, and have no other order under it. The evidence must have been kept
// for this account, and now belongs to the order.
//
// Before the speculation ends, the caller must let the order Arrive, or Unstage it.
func (b *Book) Stage(s *Staged, a *Account, o *Order, evidence Evidence) {
	if o.Left <= 0 || o.Price < 0 {
		panic("book: an order has no size, or a negative price")
	}
	rec := b.store(s, a, o, evidence)
	b.log(a, ref(s.Handle), rec, added)
}

// store makes an order's record, and gives it to its account.
func (b *Book) store(s *Staged, a *Account, o *Order, e Evidence) *record {
	r := b.newRef(b.sectionOf(a.index))
	rec := b.orders.at(r)
	rec.Order, rec.account = *o, a.index
	rec.own, rec.common, rec.ownLength, rec.labels = e.own, e.common, e.ownLength, e.labels
	b.orders.place(r).arrival = notArrived
	b.attach(a, r, rec)
	sums := b.sumsOf(a)
	sums.count++
	sums.digest += rec.mix(a)
	s.Handle, s.Market, s.Ladder, s.Price = Handle(r), o.Market, o.Ladder, o.Price
	s.left, s.identity, s.inDepth = o.Left, rec.identity(a), o.Visibility.inDepth()
	return rec
}

// Arrive puts a staged order behind all others at its price. It touches neither the order nor its account,
// which are in another core's cache.
func (b *Book) Arrive(s *Staged) {
	b.arrivals++
	b.digest += mix(s.identity, b.arrivals)
	e := b.postpone(indexOf(s.Market, s.Ladder), s.Ladder.rank(s.Price), ref(s.Handle))
	e.lots, e.sign, e.number = s.left, s.inDepth, b.arrivals
}

// Unstage removes a staged order that has not arrived. Its ID stays used.
func (b *Book) Unstage(h Handle) {
	rec := b.orders.at(ref(h))
	b.discard(b.owner(rec.account), ref(h), rec)
}

// Reduce takes lots that have filled off an order, which keeps its place. Some must be left.
func (b *Book) Reduce(h Handle, by unit.Lots) { b.shrink(ref(h), by, reduced) }

// Cut is Reduce for lots that have not filled: the order's Size falls too.
func (b *Book) Cut(h Handle, by unit.Lots) { b.shrink(ref(h), by, cut) }

func (b *Book) shrink(r ref, by unit.Lots, kind changeKind) {
	rec := b.orders.at(r)
	if by <= 0 || by >= rec.Left {
		panic("book: a reduction is out of range")
	}
	after := rec.sizes()
	after.left -= by
	if kind == cut {
		after.size -= by
	}
	b.editLadder(b.owner(rec.account), r, rec, kind, by, -rec.Visibility.inDepth())
	b.alter(r, kind, after)
}

// alter changes the record of an order that keeps its place.
func (b *Book) alter(r ref, kind changeKind, to sizes) {
	rec := b.orders.at(r)
	a := b.owner(rec.account)
	b.log(a, r, rec, kind)
	sums := b.sumsOf(a)
	sums.digest -= rec.mix(a)
	b.setSizes(a, r, to)
	sums.digest += rec.mix(a)
}

// setSizes changes an open order's record and its account's totals, out of sight of any checkpoint.
func (b *Book) setSizes(a *Account, r ref, to sizes) {
	b.saveSizes(r)
	rec := b.orders.at(r)
	a.tally(rec, to.left-rec.Left)
	rec.Size, rec.Left, rec.Visibility = to.size, to.left, to.visibility
}

// MarkDead takes an order out of the depth, because it can never fill. It keeps its place
// until it is removed, which costs the caller far more than this does.
func (b *Book) MarkDead(h Handle) { b.changeVisibility(ref(h), Dead) }

// MarkAllDead is MarkDead for some orders of each shard. A million may die at once.
func (b *Book) MarkAllDead(ofShard [shard.Count][]Handle) {
	const perRound = 1024 // of each shard, so that the lists of edits stay short
	dying, longest := 0, 0
	for _, orders := range ofShard {
		dying, longest = dying+len(orders), max(longest, len(orders))
	}
	for done := 0; done < longest; done += perRound {
		b.byShard(b.crewFor(dying), func(i int) {
			rest := ofShard[i][min(done, len(ofShard[i])):]
			b.sections[i].changes = slices.Grow(b.sections[i].changes, len(rest))
			for some := range slices.Chunk(rest[:min(perRound, len(rest))], ordersAhead) {
				b.PrefetchOwners(some)
				for _, h := range some {
					b.MarkDead(h)
				}
			}
		})
	}
}

// SetHidden takes an open order out of the depth, or puts it back. A dead order stays dead.
func (b *Book) SetHidden(h Handle, hidden bool) {
	if hidden {
		b.changeVisibility(ref(h), Hidden)
	} else {
		b.changeVisibility(ref(h), Shown)
	}
}

func (b *Book) changeVisibility(r ref, to Visibility) {
	if rec := b.orders.at(r); rec.Visibility != to && rec.Visibility != Dead {
		b.editLadder(b.owner(rec.account), r, rec, marked, rec.Left, to.inDepth()-rec.Visibility.inDepth())
		b.alter(r, marked, sizes{rec.Size, rec.Left, to})
	}
}

// Arrival is an order's number among all that were ever added. For one that is only staged, it is above Arrivals.
func (b *Book) Arrival(h Handle) uint64 {
	at := b.orders.place(ref(h))
	if at.arrival == notArrived {
		rec := b.orders.at(ref(h))
		if d := b.findLadder(rec.Market, rec.Ladder); d != nil {
			b.linkUpTo(d, rec.Ladder.rank(rec.Price))
		}
	}
	return at.arrival
}

// Arrivals is the Arrival of the order that was added last.
func (b *Book) Arrivals() uint64 { return b.arrivals }

// ShardOf is the shard of an order's account.
func (b *Book) ShardOf(h Handle) int { return b.orders.at(ref(h)).account.shard() }

// Remove takes an order that has arrived out of the book. Its ID stays used.
func (b *Book) Remove(h Handle) {
	rec := b.orders.at(ref(h))
	a := b.owner(rec.account)
	b.editLadder(a, ref(h), rec, removed, rec.Left, -rec.Visibility.inDepth())
	b.discard(a, ref(h), rec)
}

// discard reverses store, but keeps the record for an undo.
func (b *Book) discard(a *Account, r ref, rec *record) {
	b.log(a, r, rec, removed)
	b.detach(a, r, rec)
	b.unlist(a, r, rec.ID)
	sums := b.sumsOf(a)
	sums.count--
	sums.digest -= rec.mix(a)
}
