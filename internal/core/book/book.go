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
// each other, that a [Checkpoint] may be written out at any time, and as
// [Book.ByShard], [Book.ExpectTakersUpTo] and [Book.FileExpiries] say.
//
// A large Book keeps its orders outside the heap, and that memory goes when the
// Book and its checkpoints are unreachable. So a caller whose last use of a Book
// is a call on it must follow that with [runtime.KeepAlive].
package book

import (
	"math"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Book holds resting orders.
type Book struct {
	// Crew does the work that is split by shard or by ladder. It affects nothing but speed.
	Crew shard.Crew

	orders   slab[record]
	evidence arena
	levels   slab[level]
	ladders  []*ladder // by market and kind
	sections [shard.Count]section

	sharded  bool          // within ByShard
	epoch    uint64        // numbers the newest speculation
	lower    *boundary     // where the first speculation ends, if there is a second
	captures []*Checkpoint // not yet seen to be released

	head
	committed head

	storageMu sync.Mutex // guards taking from orders, evidence and levels, and giving back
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
	dueTimes DueTimes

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
	for i := range b.sections {
		b.sections[i].byAddress = map[unit.Address]*Account{}
		b.sections[i].queues = map[unit.Height]*queue{}
	}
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
	return b.orders.pool.Mapped() + b.evidence.pool.Mapped() + b.levels.pool.Mapped()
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

// shown is what lots of the order add to the size of its level, and what it adds to that level's count of orders.
func (o *Order) shown(lots unit.Lots) (unit.Lots, int32) {
	if o.Visibility != Shown {
		return 0, 0
	}
	return lots, 1
}

// Filled is how much of the order has traded.
func (o Order) Filled() unit.Lots { return o.Size - o.Left }

// A record is the stored form of an order. From its commit until it is freed, only
// Size, Left, Visibility and the links change: a checkpoint reads the rest without a lock.
type record struct {
	Order
	arrival  uint64 // or notArrived
	links    [queueKinds]links
	account  uint32
	level    ref // zero until the order is linked to it
	evidence Evidence
}

// Handle names a resting order until it is removed. The zero Handle names none.
type Handle ref

// Order returns a resting order and its owner.
func (b *Book) Order(h Handle) (Order, *Account) {
	rec := b.orders.at(ref(h))
	return rec.Order, b.owner(rec.account)
}

// Offer is the price of a resting order, and what is left of it. Unlike Order, it does not look for the owner.
func (b *Book) Offer(h Handle) (unit.Ticks, unit.Lots) {
	rec := b.orders.at(ref(h))
	return rec.Price, rec.Left
}

// Add rests an order behind all others at its price. It is Stage and then Arrive.
func (b *Book) Add(a *Account, o Order, evidence Evidence) {
	staged := b.Stage(a, o, evidence)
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
}

// notArrived is the arrival number of an order that is not yet linked to its level.
const notArrived = math.MaxUint64

// Stage does the part of adding an order that concerns only its account. The account must have
// used its ID, and have no other order under it. The evidence must have been kept
// for this account, and now belongs to the order.
//
// Before the speculation ends, the caller must let the order Arrive, or Unstage it.
func (b *Book) Stage(a *Account, o Order, evidence Evidence) Staged {
	if o.Left <= 0 {
		panic("book: an order has no size")
	}
	r := b.store(a, o, evidence)
	b.sectionOf(a.slot).log(a, change{kind: added, order: r, left: o.Left, evidence: evidence})
	return Staged{
		Handle: Handle(r), Market: o.Market, Ladder: o.Ladder, Price: o.Price,
		left: o.Left, identity: b.orders.at(r).identity(a),
	}
}

// Arrive puts a staged order behind all others at its price. It seldom touches the order's record,
// and never its account, which are in another core's cache.
func (b *Book) Arrive(s *Staged) {
	b.arrivals++
	b.digest += mix(s.identity, b.arrivals)
	d := b.ladder(s.Market, s.Ladder)
	b.receive(d, newcomer{rank: d.rank(s.Price), left: s.left, arrival: b.arrivals, order: ref(s.Handle)})
}

// Unstage removes a staged order that has not arrived. Its ID stays used.
func (b *Book) Unstage(s *Staged) { b.discard(ref(s.Handle)) }

// store makes an order's record, and gives it to its account.
func (b *Book) store(a *Account, o Order, evidence Evidence) ref {
	r := b.newRecord(b.sectionOf(a.slot))
	rec := b.orders.at(r)
	*rec = record{Order: o, arrival: notArrived, account: a.slot, evidence: evidence}
	b.attach(r)
	a.tally(rec, o.Left)
	sums := b.sumsOf(a)
	sums.count++
	sums.digest += rec.mix(a)
	return r
}

func (b *Book) newRecord(s *section) ref {
	if len(s.spareRecords) == 0 {
		if !b.sharded {
			b.orders.reserve(sparesAtOnce)
		}
		b.storageMu.Lock()
		s.spareRecords = b.orders.takeSpares(s.spareRecords)
		b.storageMu.Unlock()
		b.prefetchRecords(s.spareRecords)
	}
	return pop(&s.spareRecords)
}

// Reduce takes lots that have filled off an order, which keeps its place. Some must be left.
func (b *Book) Reduce(h Handle, by unit.Lots) { b.shrink(h, by, reduced) }

// Cut is Reduce for lots that have not filled: the order's Size falls too.
func (b *Book) Cut(h Handle, by unit.Lots) { b.shrink(h, by, cut) }

func (b *Book) shrink(h Handle, by unit.Lots, kind changeKind) {
	rec := b.orders.at(ref(h))
	if by <= 0 || by >= rec.Left {
		panic("book: a reduction is out of range")
	}
	a := b.owner(rec.account)
	d := b.linked(rec)
	b.sectionOf(a.slot).log(a, change{kind: kind, order: ref(h), left: rec.Left, by: by, evidence: rec.evidence})
	d.changes = grow.Append(d.changes, ladderChange{kind: kind, order: ref(h), by: by})
	a.tally(rec, -by)
	b.digest -= rec.mix(a)
	b.setLeft(d, ref(h), rec.Left-by)
	if kind == cut {
		rec.Size -= by // setLeft has told the checkpoints the old size
	}
	b.digest += rec.mix(a)
}

// MarkDead takes an order out of the depth, because it can never fill. It keeps its place
// until it is removed, which costs the caller far more than this does.
func (b *Book) MarkDead(h Handle) { b.changeVisibility(h, Dead) }

// SetHidden takes an open order out of the depth, or puts it back. A dead order stays dead.
func (b *Book) SetHidden(h Handle, hidden bool) {
	if hidden {
		b.changeVisibility(h, Hidden)
	} else {
		b.changeVisibility(h, Shown)
	}
}

// Arrival is an order's number among all that were ever added.
func (b *Book) Arrival(h Handle) uint64 {
	rec := b.orders.at(ref(h))
	b.linked(rec)
	return rec.arrival
}

// Arrivals is the Arrival of the order that was added last.
func (b *Book) Arrivals() uint64 { return b.arrivals }

// ShardOf is the shard of an order's account.
func (b *Book) ShardOf(h Handle) int { return int(b.orders.at(ref(h)).account % shard.Count) }

// Remove takes an order that has arrived out of the book. Its ID stays used.
func (b *Book) Remove(h Handle) {
	rec := b.orders.at(ref(h))
	a := b.owner(rec.account)
	if b.sharded {
		s := b.sectionOf(a.slot)
		s.leavers = grow.Append(s.leavers, leaver{order: ref(h), ladder: uint32(ladderIndex(rec.Market, rec.Ladder))})
	} else {
		b.leave(b.linked(rec), ref(h))
	}
	b.sumsOf(a).digest -= mix(rec.identity(a), rec.arrival)
	b.discard(ref(h))
}

// discard reverses store, but keeps the record for an undo.
func (b *Book) discard(r ref) {
	rec := b.orders.at(r)
	a := b.owner(rec.account)
	b.detach(r)
	a.tally(rec, -rec.Left)
	b.sectionOf(a.slot).log(a, change{kind: removed, order: r, left: rec.Left, evidence: rec.evidence})
	sums := b.sumsOf(a)
	sums.count--
	sums.digest -= rec.mix(a)
}

// linked returns the ladder of an order that has arrived, and sees to it that the order is in its level.
func (b *Book) linked(rec *record) *ladder {
	d := b.ladder(rec.Market, rec.Ladder)
	if rec.level == 0 {
		b.linkPostponed(d)
	}
	return d
}
