package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every order is in two structures: the section of its account's shard, and a ladder. Each section and
// each ladder keeps its own journal. So the sections can be changed, committed and undone side by side,
// and so can the ladders.

// A section is what the book holds for the accounts of one shard.
type section struct {
	accounts
	locker
	journal
	holdQueue
	spareOrders stock
	unlisted    []ref // see unlist

	// What the shard has done within ByShard, until that merges it.
	sums      sums
	edits     [rackCount][]edit
	editCount int

	_ shard.Padding
}

func (b *Book) sectionOf(i accountIndex) *section { return &b.sections[i.shard()] }

// sumsOf is where a change to an account is counted.
func (b *Book) sumsOf(a *Account) *sums {
	if b.sharded {
		return &b.sectionOf(a.index).sums
	}
	return &b.sums
}

// editLadder passes a change to an order that has arrived on to its ladder.
func (b *Book) editLadder(a *Account, r ref, rec *record, kind changeKind, lots unit.Lots, sign int8) {
	var now edit
	e, i := &now, indexOf(rec.Market, rec.Ladder)
	if s := b.sectionOf(rec.account); b.sharded {
		e = grow.Extend(&s.edits[i%rackCount])
		s.editCount++
	}
	e.rank, e.lots, e.order, e.ladder, e.kind, e.sign = rec.Ladder.rank(rec.Price), lots, r, i, kind, sign
	e.number = rec.identity(a)
	if !b.sharded {
		b.linkUpTo(b.ladders[i], now.rank)
		b.digest += b.apply(&now)
	}
}

// Reserve lets the next ByShard stage that many orders. The storage of records cannot grow while
// several goroutines read it.
func (b *Book) Reserve(orders int) { b.orders.reserve(orders + shard.Count*maxRefill) }

// ExpectLoads says about how much each shard will have to do, so that ByShard can begin with the busiest.
// A core that began with one of those last would keep the others waiting.
func (b *Book) ExpectLoads(loads [shard.Count]int) {
	for i := range b.busiestFirst {
		b.busiestFirst[i] = i
	}
	slices.SortStableFunc(b.busiestFirst[:], func(x, y int) int { return loads[y] - loads[x] })
}

// Busiest is the shard that ExpectLoads has put in that place.
func (b *Book) Busiest(place int) int { return b.busiestFirst[place] }

// ByShard calls work for each shard, side by side. The book ends up as if they
// had been called in turn.
//
// Each call may find the accounts of its shard, read their orders, shrink, mark and remove them, use their
// IDs, read and set their marks, deadlines and deferred work, and Keep evidence, Stage and Unstage orders for them.
// It may also call BestPrice. It may do nothing else: the ladders, which shards have in common, stay as they were
// until ByShard returns.
func (b *Book) ByShard(work func(shard int)) { b.byShard(b.Crew, work) }

func (b *Book) byShard(crew shard.Crew, work func(shard int)) {
	b.LinkPostponed()
	b.sharded = true
	crew.Each(shard.Count, func(task int) {
		i := b.busiestFirst[task]
		b.closeEntries(&b.sections[i])
		work(i)
	})
	b.sharded = false
	edits := 0
	for i := range b.sections {
		s := &b.sections[i]
		b.count += s.sums.count
		b.digest += s.sums.digest
		b.history += s.sums.history
		edits += s.editCount
		s.sums, s.editCount = sums{}, 0
	}
	if edits > 0 {
		b.editRacks(edits)
	}
}

// changesPerHelper is how many changes to orders are worth waking another goroutine for.
const changesPerHelper = 512

// crewFor is the crew for going through so many changes.
func (b *Book) crewFor(changes int) shard.Crew { return b.crewOf(changes / changesPerHelper) }

// crewOf is the book's crew, enlarged to so many helpers if it may be.
func (b *Book) crewOf(helpers int) shard.Crew {
	return max(b.Crew, min(shard.Crew(1+helpers), b.LargestCrew), 1)
}
