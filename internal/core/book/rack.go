package book

// Orders arrive one at a time, on one goroutine, and few of their levels are in its cache. So an arrival is only listed,
// and is linked to its level later, side by side with the orders of other ladders. Whatever needs it sooner links it
// first. So postponing changes nothing but speed.
//
// The ladders are dealt to racks, and a goroutine works on a whole rack. One ladder has too few edits in a block to read ahead in.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// rackCount is several for each core, since some markets are far busier than the rest.
const rackCount = 32

// A rack is some of the ladders.
type rack struct {
	ladders []*ladder
	edits   []edit // that have yet to be made, in order
	digest  uint64 // what its edits have added to the book's, until editRacks takes it

	_ shard.Padding
}

func (b *Book) rackOf(i ladderIndex) *rack { return &b.racks[i%rackCount] }

// A backlog sums up a ladder's postponed orders.
type backlog struct {
	postponed      int
	bestPostponed  rank // or noRank
	firstPostponed ref  // the first to arrive with that rank
}

var emptyBacklog = backlog{bestPostponed: noRank}

// postpone lists an edit that adds an order, for the caller to complete.
func (b *Book) postpone(i ladderIndex, at rank, order ref) *edit {
	d := b.ladder(i)
	if at < d.bestPostponed {
		d.bestPostponed, d.firstPostponed = at, order
	}
	d.postponed++
	b.postponed++
	e := grow.Extend(&b.rackOf(i).edits)
	e.rank, e.order, e.ladder, e.kind = at, order, i, added
	return e
}

// linkUpTo sees to it that a ladder has linked all its orders of that rank or a better one.
func (b *Book) linkUpTo(d *ladder, r rank) {
	if r >= d.bestPostponed {
		k := b.rackOf(indexOf(d.market, d.kind))
		b.postponed -= len(k.edits)
		b.applyEdits(k)
	}
}

// LinkPostponed links every order that has arrived. Whatever needs that calls it, so calling it sooner
// changes nothing but speed. If all are linked, it writes nothing.
func (b *Book) LinkPostponed() {
	if b.postponed > 0 {
		b.crewFor(b.postponed).Each(rackCount, func(i int) { b.applyEdits(&b.racks[i]) })
		b.postponed = 0
	}
}

// editRacks makes the edits that the sections have listed within ByShard, which are so many.
func (b *Book) editRacks(edits int) {
	b.crewFor(edits).Each(rackCount, func(i int) {
		k, count := &b.racks[i], 0
		for j := range b.sections {
			count += len(b.sections[j].edits[i])
		}
		k.edits = slices.Grow(k.edits, count)
		for j := range b.sections {
			listed := &b.sections[j].edits[i]
			k.edits, *listed = append(k.edits, *listed...), grow.Reuse(*listed)
		}
		b.applyEdits(k)
	})
	for i := range b.racks {
		b.digest += b.racks[i].digest
		b.racks[i].digest = 0
	}
}

// applyEdits makes all of a rack's edits. It may write only the rack's ladders and the places of their orders.
func (b *Book) applyEdits(k *rack) {
	if len(k.edits) == 0 {
		return
	}
	batch := func(first int) []edit { return k.edits[min(first, len(k.edits)):min(first+editsAhead, len(k.edits))] }
	b.prefetchEdits(nil, batch(0))
	b.prefetchEdits(batch(0), batch(editsAhead))
	for i := range k.edits {
		if i%editsAhead == 0 {
			b.prefetchEdits(batch(i+editsAhead), batch(i+2*editsAhead))
		}
		e := &k.edits[i]
		k.digest += b.apply(e)
		if e.kind == added {
			b.ladders[e.ladder].backlog = emptyBacklog
		}
	}
	k.edits = grow.Reuse(k.edits)
}

// byLadder does work on every ladder, rack by rack. There are so many changes to go through.
func (b *Book) byLadder(changes int, work func(*ladder)) {
	b.crewFor(changes).Each(rackCount, func(i int) {
		for _, d := range b.racks[i].ladders {
			work(d)
		}
	})
}
