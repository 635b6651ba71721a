package ledger

// This file lists the pools that a block is to liquidate, and counts how long each has waited.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A duePool is below its maintenance margin, and has a position to close.
type duePool struct {
	ratedPool
	overdue   overdue // its account's
	suspect   int32   // its account's place in the survey, or hasChanged
	hasEquity bool
}

// hasChanged stands for an account that was rated after the block had changed it.
const hasChanged = -1

func worstDueFirst(a, b duePool) int { return worstFirst(&a.ratedPool, &b.ratedPool) }

// appendDue appends an account's pools that are due.
func (h *head) appendDue(due []duePool, address unit.Address, a *Account, suspect int) []duePool {
	for id, health := range h.poolsOf(address, a) {
		if health.Due() && h.hasLiquidable(id, a) {
			due = grow.Append(due, duePool{rate(id, health), a.overdue, int32(suspect), health.Equity.Positive()})
		}
	}
	return due
}

// A rating is that of a survey's suspects.
type rating struct {
	due     [][]duePool // each list has the worst first
	overdue []int       // the suspects that are
	likely  wantedSides // the queues against which some of the pools are likely to be closed
}

// rateSuspects reads nothing that changes between Open and Liquidate, so any goroutine may run it.
func (d *Draft) rateSuspects() rating {
	suspects := d.survey().suspects
	parts := make([]rating, (len(suspects)+accountsPerPart-1)/accountsPerPart)
	scanCrew.Each(len(parts), func(i int) {
		first := i * accountsPerPart
		parts[i] = d.rateSome(suspects[first:min(first+accountsPerPart, len(suspects))], first)
	})
	all := rating{likely: make(wantedSides, 2*len(d.markets))}
	for _, part := range parts {
		all.due, all.overdue = append(all.due, part.due...), append(all.overdue, part.overdue...)
		for id, isLikely := range part.likely {
			all.likely[id] = all.likely[id] || isLikely
		}
	}
	return all
}

// rateSome takes the suspects from that place on.
func (d *Draft) rateSome(suspects []locatedAccount, first int) rating {
	r, due := rating{likely: make(wantedSides, 2*len(d.markets))}, make([]duePool, 0, len(suspects))
	for i, a := range readLocated(suspects) {
		if a.overdue != 0 {
			r.overdue = grow.Append(r.overdue, first+i)
		}
		before := len(due)
		due = d.appendDue(due, *suspects[i].address(), a, first+i)
		for _, p := range due[before:] {
			if !p.hasEquity || d.parent.usesUpGrace(a.overdue) {
				d.eachClosable(p.poolID, a, func(held *margin.Position) { r.likely[queueFor(held.Market, held.ClosingSide())] = true })
			}
		}
	}
	slices.SortFunc(due, worstDueFirst)
	r.due = [][]duePool{due}
	return r
}

// rateChanged lists the due pools of the accounts that this block has changed, in several lists that each have the worst first.
func (d *Draft) rateChanged() [][]duePool {
	parts := slices.Collect(slices.Chunk(d.edited, accountsPerPart))
	due := make([][]duePool, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		for j, t := range parts[i] {
			if prefetchStandings(parts[i][j:]); t.isDue() {
				due[i] = d.appendDue(due[i], t.address, t.account(), hasChanged)
			}
		}
		slices.SortFunc(due[i], worstDueFirst)
	})
	return due
}

// worstDue lists the worst of the due pools, and reports whether there are more.
func (d *Draft) worstDue() (worst []duePool, leftOut bool) {
	most, _ := d.liquidationShare()
	worst = make([]duePool, 0, min(len(d.survey().suspects), most)+ahead)
	checked := 0
	dropOutOfDate := func() {
		unchecked := worst[checked:]
		worst = worst[:checked]
		for p, t := range withEditedTraders(d, unchecked, func(p *duePool) *unit.Address { return &p.address }) {
			if p.suspect == hasChanged || t == nil {
				worst = append(worst, *p)
			}
		}
		checked = len(worst)
	}
	lists := slices.Concat(d.rateChanged(), d.rating().due)
	for p := range inOrder(lists, func(a, b *duePool) int { return worstFirst(&a.ratedPool, &b.ratedPool) }) {
		if worst = append(worst, *p); len(worst) == checked+ahead {
			if dropOutOfDate(); checked > most {
				break
			}
		}
	}
	dropOutOfDate()
	return worst[:min(checked, most)], checked > most
}

// A listedPool is on the block's list of those to liquidate. Most wait for a later block, so its trader is nil until it is needed.
type listedPool struct {
	pool
	waited    uint32 // blocks, this one included
	hadEquity bool   // when it was listed
}

// listDue lists the pools to liquidate, in order, and counts each account's wait. The list is never nil.
func (d *Draft) listDue() []listedPool {
	worst, leftOut := d.worstDue()
	d.advanceWaits(len(worst) > 0, leftOut)
	list, isListed := make([]listedPool, len(worst)), make([]bool, len(d.survey().suspects))
	var recounted []unit.Address
	var counts []overdue
	for i, p := range worst {
		waited := d.waitAfter(max(d.parent.waitOf(p.overdue), d.waitedUnlisted()))
		list[i] = listedPool{pool{poolID: p.poolID}, waited, p.hasEquity}
		if d.waitOf(p.overdue) != waited || d.protocol < genesis.Protocol4 { // The matcher asks whether an account has Changed.
			recounted, counts = grow.Append(recounted, p.address), grow.Append(counts, d.overdueFor(waited))
		}
		if p.suspect == hasChanged {
			d.knownTrader(&p.address).keepsWait = true
		} else {
			isListed[p.suspect] = true
		}
	}
	for _, i := range d.rating().overdue {
		if isListed[i] {
			continue
		}
		address := d.survey().suspects[i].address()
		if t := d.knownTrader(address); t == nil || !t.keepsWait {
			recounted, counts = grow.Append(recounted, *address), grow.Append(counts, 0)
		}
	}
	traders := d.fetch(recounted, func(*Trader) {})
	for i, t := range traders {
		prefetchStandings(traders[i:])
		t.editFields().overdue = counts[i]
	}
	return list
}

// isListed reports whether one of t's pools is on the block's list.
func (t *Trader) isListed() bool { return t.draft.due != nil && t.fields().overdue != 0 }

// poolsPerTakeUp is about how many the book takes in a block.
const poolsPerTakeUp = maxLiquidationFills / 2

// listedAt is the pool at a place of the block's list, with its trader.
func (d *Draft) listedAt(i int) pool {
	if d.due[i].trader == nil {
		d.takeUpListed(d.due[i:min(i+poolsPerTakeUp, len(d.due))])
	}
	prefetchTraders(d.due[i:], listedPool.owner)
	return d.due[i].pool
}

// takeUpListed gives some pools their traders.
func (d *Draft) takeUpListed(pools []listedPool) {
	addresses := make([]unit.Address, len(pools))
	for i := range pools {
		addresses[i] = pools[i].address
	}
	for i, t := range d.takeUp(addresses) {
		pools[i].trader = t
	}
}
