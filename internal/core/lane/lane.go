package lane

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxChainLength bounds the batches in a peer's chain, which every commit goes through. Any beyond
// it are strays. An honest lane gets so long only in a stall of a minute, and its origin keeps them all.
const maxChainLength = 2048

// keptLinks is how many batches a lane's lastLinked has.
const keptLinks = 16

// An entry is a batch that a Store holds.
type entry struct {
	Checked
	arrived   unit.Time   // when it had been verified
	heardOf   unit.Time   // when its wait for that began, or earlier if a cut named it first
	linked    unit.Time   // when it first joined the gapless chain, or never
	touched   unit.Height // the ledger's height when it was last of use
	keptUntil unit.Height // it is not evicted below this height; see readLife
	walks     int         // how many open walks of proposed cuts have found it
	route     Route       // by which it came
	spread    bool        // Rare has offered it
	settled   bool        // it is known to lie below a committed cut
	block     unit.Height // of that cut's block
	isPinned  bool        // see SetPinned
	removed   bool
}

// A lane is what is held of one origin's batches. A liar's may be a tree with gaps.
type lane struct {
	byTip    map[block.Tip]*entry
	byParent map[block.Tip]*entry // the first child to arrive
	starts   []*entry             // the first batch of each incarnation, in rising order
	wanted   map[block.Tip][]*trail

	loose     []*entry // all that are not settled, and some that have settled since the last sweep
	looseWork Work
	// uncommittedWork is that of the loose batches beyond the committed tip. Admission asks for it at every tick.
	uncommittedWork Work

	committed   block.Tip
	head        block.Tip // the end of the gapless chain from committed
	chainWork   Work      // of that chain
	chainLength int
	// lastLinked is the batches that have joined that chain last, by number, for as long as they are held. Every advert
	// asks after a tip of every lane, and nearly all of those are among these.
	lastLinked [keptLinks]block.Tip

	// front is the end of the part of that chain on which a witness may insist:
	// about a quota of it, within one incarnation.
	quota     Work
	front     block.Tip
	frontWork Work

	lead unit.Time // see SetLead

	fork      *Fork     // the furthest that is known, or nil
	lieClosed unit.Time // when a block last picked one of two batches for one place, or 0
}

func newLane(quota Work) *lane {
	return &lane{
		quota:    quota,
		byTip:    map[block.Tip]*entry{},
		byParent: map[block.Tip]*entry{},
		wanted:   map[block.Tip][]*trail{},
	}
}

// successor is the batch to read after tip: its child, or failing that the
// start of the next incarnation. It is nil if neither is held.
func (l *lane) successor(tip block.Tip) *entry {
	if child := l.byParent[tip]; child != nil {
		return child
	}
	i, found := l.findStart(tip.Incarnation)
	if found {
		i++
	}
	if i < len(l.starts) {
		return l.starts[i]
	}
	return nil
}

func (l *lane) findStart(incarnation uint64) (int, bool) {
	return slices.BinarySearchFunc(l.starts, incarnation, func(e *entry, incarnation uint64) int {
		return cmp.Compare(e.Incarnation, incarnation)
	})
}

// extends reports whether b would lengthen the chain.
func (l *lane) extends(b *Batch) bool {
	return b.Parent() == l.head || (b.Number == 1 && b.Incarnation > l.head.Incarnation)
}

func (l *lane) insert(e *entry) {
	l.byTip[e.Tip()] = e
	l.loose = append(l.loose, e)
	l.looseWork += e.Work()
	l.countIfUncommitted(e)
	if rival := l.byParent[e.Parent()]; rival != nil {
		l.noteFork(&Fork{rival.SignedHeader(), e.SignedHeader()})
		return
	}
	l.byParent[e.Parent()] = e
	if e.Number == 1 {
		l.insertStart(e)
	}
	l.advanceHead(e.touched, e.arrived)
}

func (l *lane) countIfUncommitted(e *entry) {
	if l.committed.Before(e.Tip()) {
		l.uncommittedWork += e.Work()
	}
}

func (l *lane) insertStart(e *entry) {
	i, _ := l.findStart(e.Incarnation)
	l.starts = slices.Insert(l.starts, i, e)
	if last := len(l.starts) - 1; last > 0 {
		l.noteFork(&Fork{l.starts[last-1].SignedHeader(), l.starts[last].SignedHeader()})
	}
}

func (l *lane) remove(e *entry) {
	l.unindex(e)
	if e.Number == 1 {
		l.sweepStarts()
	}
}

// unindex is remove, but leaves it to the caller to sweepStarts once for many batches.
func (l *lane) unindex(e *entry) {
	e.removed = true
	delete(l.byTip, e.Tip())
	if l.hasJustLinked(e.Tip()) {
		l.lastLinked[e.Number%keptLinks] = block.Tip{}
	}
	if l.byParent[e.Parent()] == e {
		delete(l.byParent, e.Parent())
	}
}

func (l *lane) sweepStarts() {
	l.starts = slices.DeleteFunc(l.starts, func(e *entry) bool { return e.removed })
}

// advanceHead follows the chain as far as the batches held allow.
func (l *lane) advanceHead(height unit.Height, now unit.Time) {
	for e := l.successor(l.head); e != nil; e = l.successor(l.head) {
		if l.chainLength >= maxChainLength && e.route != Own {
			break
		}
		l.head = e.Tip()
		l.lastLinked[e.Number%keptLinks] = l.head
		l.chainLength++
		l.chainWork += e.Work()
		e.touched = height
		e.linked = min(e.linked, now)
	}
	next := l.byParent[l.front]
	if l.front == l.committed {
		next = l.successor(l.committed)
	}
	for ; next != nil && l.frontWork < l.quota; next = l.byParent[l.front] {
		l.front = next.Tip()
		l.frontWork += next.Work()
	}
}

func (l *lane) hasJustLinked(tip block.Tip) bool { return l.lastLinked[tip.Number%keptLinks] == tip }

// relink finds the chain afresh, from the committed tip.
func (l *lane) relink(height unit.Height, now unit.Time) {
	l.head, l.chainWork = l.committed, 0
	l.chainLength = 0
	l.front, l.frontWork = l.committed, 0
	l.advanceHead(height, now)
}

// commit moves the lane's base to tip, which picks the branch of any fork, and drops old strays.
func (l *lane) commit(height unit.Height, tip block.Tip, now unit.Time, life unit.Height) {
	if l.hasOpenLie() && !l.forkedAfter(tip) {
		l.lieClosed = now
	}
	l.committed = tip
	l.relink(height, now)
	l.evict(func(e *entry) bool { return e.touched+life < height && e.walks == 0 })
}
