package lane

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// strayLife is how many blocks a batch is kept while nothing links it to the
// committed lane. Its ancestors may yet arrive, or it may be a liar's litter.
const strayLife unit.Height = 20

// An entry is a batch that a Store holds.
type entry struct {
	Checked
	arrived unit.Time   // when it had been verified
	heardOf unit.Time   // the same, or earlier if a cut named it first
	touched unit.Height // the ledger's height when it was last of use
	relayed bool        // it came from someone other than its origin
	spread  bool        // Rare has offered it
	settled bool        // it is known to lie below a committed cut
}

// A lane is what is held of one origin's batches. A liar's may be a tree with gaps.
type lane struct {
	byTip    map[block.Tip]*entry
	byParent map[block.Tip]*entry // the first child to arrive
	starts   []*entry             // the first batch of each incarnation, in rising order
	wanted   map[block.Tip][]*trail

	loose     []*entry // all that are not settled, and some that have settled since the last sweep
	looseWork Work

	committed block.Tip
	head      block.Tip // the end of the gapless chain from committed
	chainWork Work      // of that chain

	forked   bool
	forkedAt unit.Height // the ledger's height when a fork was last seen
}

func newLane() *lane {
	return &lane{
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
	if l.byParent[e.Parent()] != nil {
		l.noteFork(e.touched)
		return
	}
	l.byParent[e.Parent()] = e
	if e.Number == 1 {
		i, _ := l.findStart(e.Incarnation)
		l.starts = slices.Insert(l.starts, i, e)
	}
	l.advanceHead(e.touched)
}

func (l *lane) noteFork(height unit.Height) { l.forked, l.forkedAt = true, height }

func (l *lane) forkedWithin(blocks, height unit.Height) bool {
	return l.forked && height < l.forkedAt+blocks
}

func (l *lane) remove(e *entry) {
	delete(l.byTip, e.Tip())
	if l.byParent[e.Parent()] != e {
		return
	}
	delete(l.byParent, e.Parent())
	if e.Number == 1 {
		i, _ := l.findStart(e.Incarnation)
		l.starts = slices.Delete(l.starts, i, i+1)
	}
}

func (l *lane) advanceHead(height unit.Height) {
	for e := l.successor(l.head); e != nil; e = l.successor(l.head) {
		l.head, e.touched = e.Tip(), height
		l.chainWork += e.Work()
	}
}

// commit moves the lane's base to tip, which picks the branch of any fork, and drops old strays.
func (l *lane) commit(height unit.Height, tip block.Tip) {
	l.committed, l.head, l.chainWork = tip, tip, 0
	l.advanceHead(height)
	l.loose = slices.DeleteFunc(l.loose, func(e *entry) bool {
		stray := !e.settled && e.touched+strayLife < height
		if stray {
			l.looseWork -= e.Work()
			l.remove(e)
		}
		return stray || e.settled
	})
}
