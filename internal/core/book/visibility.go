package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A marking is what a change of an order's visibility does to its ladder. It spares reading the order's record again.
type marking struct {
	ladder       int32
	order, level ref
	count        int32
	price        unit.Ticks
	lots         unit.Lots
	was          Visibility
}

// MarkAllDead is MarkDead for some orders of each shard. A million may die at once, so the shards do all
// but what touches the ladders, which they have in common.
func (b *Book) MarkAllDead(ofShard [shard.Count][]Handle) {
	if !slices.ContainsFunc(ofShard[:], func(orders []Handle) bool { return len(orders) > 0 }) {
		return
	}
	var markings [shard.Count][]marking
	b.ByShard(func(i int) {
		made := make([]marking, 0, len(ofShard[i]))
		b.sections[i].changes = slices.Grow(b.sections[i].changes, len(ofShard[i]))
		for some := range slices.Chunk(ofShard[i], ordersAhead) {
			b.prefetchOwners(some)
			for _, h := range some {
				if b.orders.at(ref(h)).Visibility != Dead {
					made = append(made, b.markInAccount(ref(h), Dead))
				}
			}
		}
		markings[i] = made
	})
	for _, some := range markings {
		for i := range some {
			prefetch.Of(b.levels.at(some[min(i+ordersAhead/4, len(some)-1)].level))
			b.markOnLadder(some[i])
		}
	}
}

func (b *Book) changeVisibility(h Handle, to Visibility) {
	if rec := b.orders.at(ref(h)); rec.Visibility != to && rec.Visibility != Dead {
		b.linked(rec)
		b.markOnLadder(b.markInAccount(ref(h), to))
	}
}

// markInAccount is the half of a change of visibility that the order's shard may do. The order must be linked.
func (b *Book) markInAccount(r ref, to Visibility) marking {
	rec := b.orders.at(r)
	a := b.owner(rec.account)
	b.sectionOf(a.slot).log(a, change{kind: marked, order: r, left: rec.Left, evidence: rec.evidence, was: rec.Visibility})
	sums := b.sumsOf(a)
	sums.digest -= rec.mix(a)
	m := b.setVisibility(r, to)
	sums.digest += rec.mix(a)
	return m
}

// markOnLadder is the other half.
func (b *Book) markOnLadder(m marking) {
	d := b.ladders[m.ladder]
	d.changes = grow.Append(d.changes, ladderChange{kind: marked, order: m.order, was: m.was})
	b.showOrHide(d, m)
}

// setVisibility changes only the order's record, out of sight of any checkpoint. The caller must pass the result to showOrHide.
func (b *Book) setVisibility(r ref, to Visibility) marking {
	rec := b.orders.at(r)
	m := marking{ladder: int32(ladderIndex(rec.Market, rec.Ladder)), order: r, level: rec.level, price: rec.Price, was: rec.Visibility}
	oldLots, oldCount := rec.shown(rec.Left)
	b.saveSizes(r)
	rec.Visibility = to
	lots, count := rec.shown(rec.Left)
	m.lots, m.count = lots-oldLots, count-oldCount
	return m
}

// showOrHide brings the depth in line with a marking.
func (b *Book) showOrHide(d *ladder, m marking) {
	b.resize(d, d.rank(m.price), m.level, m.lots).orders += m.count
}
