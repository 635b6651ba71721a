package book

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Checkpoint is the committed book as it was at one moment. Its bytes depend
// only on the committed changes that led there, not on undos or restores.
//
// Taking one copies no order. It shares the book's storage, and until it is
// released the book reuses no record of its orders, copies an account's IDs before changing
// them, and tells it the old size of any order that it reduces.
type Checkpoint struct {
	head     head
	accounts [shard.Count][]capturedAccount
	orders   store
	evidence arena
	released atomic.Bool

	heldBefore [shard.Count]int // the end of each section's holdQueue when it was taken

	mu      sync.Mutex   // guards these two, and Size, Left and Visibility in every record
	isSaved []uint64     // a bit for each order that has been reduced or marked since
	saved   []savedSizes // of those, until the writer moves them to its map: the match must not wait for one

	sizes map[ref]sizes
}

type savedSizes struct {
	order ref
	sizes
}

type capturedAccount struct {
	address        unit.Address
	prefix         prefix
	listed, used   list
	names          nameSlots
	latest, active unit.ID
}

// Checkpoint captures the committed book, after undoing any outstanding changes.
// The caller must release it.
func (b *Book) Checkpoint() *Checkpoint {
	b.Undo()
	c := b.view()
	const accountsPerHelper = 256 // of one section
	b.crewOf(b.sections[0].slots/accountsPerHelper).Each(shard.Count, func(i int) {
		c.accounts[i], c.heldBefore[i] = b.sections[i].capture(true), b.sections[i].end()
	})
	b.captures = append(b.captures, c)
	return c
}

// view is a checkpoint with no accounts yet, of which the book does not know.
func (b *Book) view() *Checkpoint {
	return &Checkpoint{
		head: b.clone(), sizes: map[ref]sizes{},
		orders: b.orders.view(), evidence: b.evidence.view(),
	}
}

// capture lists the accounts. Unless they lend their IDs and names, the list is good only until the book changes.
func (t *accounts) capture(lends bool) []capturedAccount {
	captured := make([]capturedAccount, 0, t.slots)
	for i := range t.slots {
		a := t.at(i)
		if !a.isInUse {
			continue
		}
		c := capturedAccount{address: a.address, prefix: a.prefix, listed: a.listed, used: a.used.list, latest: a.latest, active: a.active}
		a.listed.isLent, a.used.isLent = a.listed.isLent || lends, a.used.isLent || lends
		if a.names != nil {
			c.names, a.names.isLent = a.names.slots, a.names.isLent || lends
		}
		captured = append(captured, c)
	}
	return captured
}

// Release lets the book reuse its storage. Any goroutine may call it, once
// WriteTo has returned or if it will never be called.
func (c *Checkpoint) Release() { c.released.Store(true) }

func (c *Checkpoint) isReleased() bool { return c.released.Load() }

// saveSizes gives each checkpoint an order's sizes, so that none reads them from its record again.
func (b *Book) saveSizes(r ref) {
	for _, c := range b.captures {
		c.mu.Lock()
		if !c.hasSaved(r) {
			c.saved = append(c.saved, savedSizes{r, b.orders.at(r).sizes()})
			c.isSaved = append(c.isSaved, make([]uint64, max(int(r/64)+1-len(c.isSaved), 0))...)
			c.isSaved[r/64] |= 1 << (r % 64)
		}
		c.mu.Unlock()
	}
}

func (c *Checkpoint) hasSaved(r ref) bool {
	return int(r/64) < len(c.isSaved) && c.isSaved[r/64]>>(r%64)&1 != 0
}

func (c *Checkpoint) sizesOf(r ref) sizes {
	c.mu.Lock()
	if !c.hasSaved(r) {
		defer c.mu.Unlock()
		return c.orders.at(r).sizes()
	}
	saved := c.saved
	c.saved = nil
	c.mu.Unlock()
	for _, s := range saved {
		c.sizes[s.order] = s.sizes
	}
	return c.sizes[r]
}

// A checkpoint is a series of frames, each a length, a kind and its fields.
const (
	headFrame     = iota + 1 // first
	accountFrame             // by address; the next two kinds belong to it, by ID
	usedFrame                // an ID that is not an open order
	orderFrame               // an open order
	markFrame                // after all accounts
	deadlineFrame            // after all marks
	deferredFrame            // after all deadlines
	endFrame                 // last
	impactFrame              // after all deferred work, from version 10 on
	dueFrame                 // likewise, by arrival
	memoFrame                // likewise

	tiedToShift   = 2 // an order's position shares a byte with its labels
	maxFrameBytes = MaxEvidence + 256
)

// The versions of a checkpoint. Validators compare checkpoints by their hashes,
// so a book is always written in the version of its own protocol.
const (
	versionOfProtocol1 uint8 = 9
	versionOfProtocol2 uint8 = 10
)

// ErrUnknownVersion is the error for a checkpoint from another release. Such a checkpoint need not be damaged.
var ErrUnknownVersion = errors.New("unknown version")

func (c *Checkpoint) version() uint8 {
	if c.head.protocol < genesis.Protocol2 {
		return versionOfProtocol1
	}
	return versionOfProtocol2
}

// WriteTo writes the checkpoint. One goroutine at a time may call it, whatever
// the book is doing meanwhile.
func (c *Checkpoint) WriteTo(w io.Writer) (int64, error) { return c.WriteDelta(w) }

// WriteDelta is WriteTo without what earlier checkpoints of the same book have, given their Arrivals. See base.go.
func (c *Checkpoint) WriteDelta(w io.Writer, baseArrivals ...uint64) (int64, error) {
	defer runtime.KeepAlive(c) // and so its memory, even if the book has been dropped
	out := &frameWriter{w: bufio.NewWriterSize(w, 1<<16)}
	c.writeHead(out)
	for i := range c.accounts {
		c.writeAccounts(out, c.accounts[i], baseArrivals)
	}
	c.writeNotes(out)
	err := out.w.Flush()
	return out.written - int64(out.w.Buffered()), err
}

func (c *Checkpoint) writeHead(out *frameWriter) {
	f := wire.AppendUint(out.begin(headFrame), c.version())
	for _, n := range []uint64{c.head.arrivals, c.head.begun, uint64(c.head.horizon), c.head.digest, c.head.history} {
		f = wire.AppendUint(f, n)
	}
	out.end(f)
}

func (c *Checkpoint) writeAccounts(out *frameWriter, accounts []capturedAccount, baseArrivals []uint64) {
	slices.SortFunc(accounts, func(x, y capturedAccount) int { return bytes.Compare(x.address[:], y.address[:]) })
	for i := 0; i < len(accounts) && out.err == nil; i++ {
		c.writeAccount(out, &accounts[i], baseArrivals)
	}
}

// marksOf yields a shard's marks in order: those of its timetable, and among them its accounts' own.
// The accounts must have been sorted.
func (c *Checkpoint) marksOf(shard int) iter.Seq[note] {
	return func(yield func(note) bool) {
		accounts := c.accounts[shard]
		var own []note
		yieldOwn := func(isDue func(note) bool) bool {
			for {
				for ; len(own) == 0 && len(accounts) > 0; accounts = accounts[1:] {
					own = accounts[0].ownMarks(&c.head)
				}
				if len(own) == 0 || !isDue(own[0]) {
					return true
				}
				if !yield(own[0]) {
					return false
				}
				own = own[1:]
			}
		}
		for n := range c.head.marks[shard].bySubject.Scan {
			if !yieldOwn(func(m note) bool { return m.subjectLess(n) }) || !yield(n) {
				return
			}
		}
		yieldOwn(func(note) bool { return true })
	}
}

// writeNotes writes all that follows the accounts.
func (c *Checkpoint) writeNotes(out *frameWriter) {
	for i := range c.head.marks {
		out.notes(markFrame, c.marksOf(i))
	}
	for _, deadlines := range c.head.deadlines {
		out.notes(deadlineFrame, deadlines.bySubject.Scan)
	}
	for i := range c.head.deferred {
		out.notes(deferredFrame, c.head.allDeferred(i))
	}
	for _, impact := range c.head.impacts {
		out.end(impact.Append(out.begin(impactFrame)))
	}
	for _, due := range c.head.dueTimes {
		out.end(wire.AppendInt(wire.AppendUint(out.begin(dueFrame), due.Arrival), due.Since))
	}
	for _, memos := range c.head.memos {
		out.notes(memoFrame, memos.bySubject.Scan)
	}
	out.end(out.begin(endFrame))
}

// writeAccount merges an account's open orders with its used IDs. It leaves out those that another validator may have forgotten already.
func (c *Checkpoint) writeAccount(out *frameWriter, a *capturedAccount, baseArrivals []uint64) {
	previous, named := unit.ID(0), false
	begin := func(kind byte, id unit.ID) []byte {
		if !named {
			out.end(append(out.begin(accountFrame), a.address[:]...))
			named = true
		}
		distance := id - previous
		previous = id
		return wire.AppendUint(out.begin(kind), distance)
	}
	out.used = slices.AppendSeq(out.used[:0], idsFrom(&a.used, c.head.horizonOf(a.address)))
	used := out.used
	writeUsedUpTo := func(open unit.ID) {
		for ; len(used) > 0 && used[0] <= open; used = used[1:] {
			if used[0] < open {
				out.end(begin(usedFrame, used[0]))
			}
		}
	}
	baseOf := func(r ref) (base int) { // one past the last if none has it
		for base < len(baseArrivals) && c.orders.place(r).arrival > baseArrivals[base] {
			base++
		}
		return base
	}
	prefetchEvidence := func(r ref) {
		if baseOf(r) == len(baseArrivals) {
			c.orders.at(r).evidence().prefetch(&c.evidence)
		}
	}
	for e := range c.orders.readingAhead(&a.listed, prefetchEvidence) {
		id, r := unit.ID(e.key), e.order()
		writeUsedUpTo(id)
		if base := baseOf(r); base < len(baseArrivals) {
			out.end(c.appendKept(begin(keptFrame-byte(base), id), r))
		} else {
			out.end(c.appendOrder(begin(orderFrame, id), &out.evidence, a, r))
		}
	}
	writeUsedUpTo(unit.MaxID + 1)
}

func (c *Checkpoint) appendOrder(f []byte, evidence *splicer, a *capturedAccount, r ref) []byte {
	rec := c.orders.at(r)
	f = wire.AppendUint(wire.AppendUint(wire.AppendUint(f, c.orders.place(r).arrival), rec.Market), rec.Ladder)
	f = wire.AppendUint(f, rec.Tag)
	f = wire.AppendUint(f, rec.Bulk)
	was := c.sizesOf(r)
	f = wire.AppendInt(wire.AppendInt(wire.AppendInt(f, rec.Price), was.size), was.left)
	f = wire.AppendUint(f, was.visibility)
	f = wire.AppendUint(f, rec.Expiry)
	f = wire.AppendUint(f, labels(rec.TiedTo)<<tiedToShift|rec.labels&^hasPrefix)
	if rec.labels.named() {
		name := rec.evidence().name(&c.evidence)
		f = append(f, name[:]...)
	}
	if rec.labels.inBracket() {
		f = wire.AppendUint(f, rec.evidence().bracket(&c.evidence))
	}
	var stack [512]byte
	return evidence.append(f, rec.evidence().appendTo(stack[:0], &c.evidence, &a.prefix))
}

type frameWriter struct {
	w        *bufio.Writer // keeps its first error
	frame    []byte
	evidence splicer
	used     []unit.ID // of the account at hand
	written  int64
	err      error
}

func (w *frameWriter) begin(kind byte) []byte { return append(w.frame[:0], kind) }

func (w *frameWriter) end(frame []byte) {
	w.frame = frame
	w.write(wire.AppendUint(w.w.AvailableBuffer(), uint64(len(frame))))
	w.write(frame)
}

func (w *frameWriter) write(b []byte) {
	n, err := w.w.Write(b)
	w.written, w.err = w.written+int64(n), err
}

func (w *frameWriter) notes(kind byte, notes iter.Seq[note]) {
	notes(func(n note) bool {
		f := wire.AppendUint(wire.AppendUint(append(w.begin(kind), n.account[:]...), n.scope.kind), n.scope.market)
		w.end(wire.AppendUint(append(f, n.scope.name[:]...), n.id))
		return w.err == nil
	})
}
