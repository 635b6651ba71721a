package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// deleverage closes those of the due pools that have no equity or have waited too long for the book: first against
// the backstop, and then against the other side at the index. They are solvent, so their counterparties pay nothing.
// It stops when the block has end matches.
func (d *Draft) deleverage(end int) {
	due := d.poolsThatCannotWait()
	if len(due) == 0 || d.followShadow() {
		return
	}
	d.takeUpListed(due)
	expected := max(min(2*len(due), end-len(d.body.Matches)), 0) // Most fills close one of their two positions.
	d.fills, d.body.Matches = slices.Grow(d.fills, expected), slices.Grow(d.body.Matches, expected)
	if b, isActive := d.backstop(); isActive {
		d.closeEach(due, end, func(p pool, position *margin.Position, lots unit.Lots) {
			if p.trader != b.Trader {
				b.takeOver(p, position, lots)
			}
		})
		due = slices.DeleteFunc(due, func(p listedPool) bool { return !p.health().Due() })
	}
	if len(due) == 0 || len(d.body.Matches) >= end {
		return
	}
	others := d.rankCounterparties(due)
	d.closeEach(due, end, func(p pool, position *margin.Position, lots unit.Lots) {
		d.closeAgainst(&others[queueFor(position.Market, position.ClosingSide())], p, position, lots, end)
	})
}

// poolsThatCannotWait lists those that are still due, and have no equity or no grace left.
func (d *Draft) poolsThatCannotWait() []listedPool {
	parts := slices.Collect(slices.Chunk(d.due, 2*itemsPerHelper))
	scanCrew.Each(len(parts), func(i int) {
		var kept []listedPool
		for p, t := range withEditedTraders(d, parts[i], func(p *listedPool) *unit.Address { return &p.address }) {
			isDue, hasEquity := true, p.hadEquity
			if p.trader = t; t != nil {
				h := p.health()
				isDue, hasEquity = h.Due(), h.Equity.Positive()
			}
			if isDue && (!hasEquity || max(p.waited, d.listOverdue) > d.rules.LiquidationGrace) {
				kept = grow.Append(kept, *p)
			}
		}
		parts[i] = kept
	})
	return slices.Concat(parts...)
}

// closeEach tells close, for each position of some pools in turn, how many lots its pool's shortfall calls for.
func (d *Draft) closeEach(due []listedPool, end int, close func(pool, *margin.Position, unit.Lots)) {
	var positions []margin.Position
	for i, p := range due {
		prefetchTraders(due[i:], listedPool.owner)
		if !p.health().Due() {
			continue // it has been the counterparty to a worse pool
		}
		positions = p.liquidable(positions)
		for j := range positions {
			position := &positions[j]
			if len(d.body.Matches) >= end {
				return
			}
			if shortfall, m := p.health().Shortfall(), &d.markets[position.Market]; shortfall.Remains() {
				close(p.pool, position, shortfall.Close(&m.mark, d.liquidationFee(m), position.Lots()))
			}
		}
	}
}

// counterparties are those of one queue. No position may grow while they are in use.
type counterparties struct {
	front []*Trader // those who are likely to be reached, in order
	rest  queue
}

// rankCounterparties ranks, by queueID, the positions that those pools could be closed against.
func (d *Draft) rankCounterparties(due []listedPool) []counterparties {
	lots := make([]unit.Lots, 2*len(d.markets))
	for i, p := range due {
		prefetchTraders(due[i:], listedPool.owner)
		d.eachClosable(p.poolID, p.trader.account(), func(position *margin.Position) {
			lots[queueFor(position.Market, position.ClosingSide())] += (position.Lots() + 1) / 2 // Few close in full.
		})
	}
	wanted := sidesWith(lots)
	rescored, early := d.scoreChanged(wanted), d.holders.including(wanted, d)
	all, likely := make([]counterparties, len(lots)), make([][]unit.Address, len(lots))
	crewFor(len(due)).Each(len(all), func(id int) {
		if wanted[id] {
			all[id].rest.ranks = slices.Concat(early[id], rescored[id])
			likely[id] = d.takeFirst(&all[id].rest, lots[id])
		}
	})
	traders := d.takeUp(slices.Concat(likely...))
	for id := range all {
		count := len(likely[id])
		all[id].front, traders = traders[:count:count], traders[count:]
	}
	return all
}

// takeFirst removes the first holders from a queue, until they have so many lots. It leaves out those whose scores are out of date.
func (d *Draft) takeFirst(q *queue, lots unit.Lots) (accounts []unit.Address) {
	for ; lots > 0 && q.next < len(q.ranks); q.next++ {
		h := q.first()
		prefetch.Line(q.later(holdersAhead))
		if t := d.knownTrader(&h.address); h.isRescored || t == nil || !t.isRescored {
			accounts, lots = grow.Append(accounts, h.address), lots-h.lots
		}
	}
	return accounts
}

// holdersAhead is by how many a queue is read ahead.
const holdersAhead = 6

// nextCounterparty is the first in rank who still has a position, and how many of the wanted lots it can take.
func (d *Draft) nextCounterparty(c *counterparties, m unit.Market, wanted unit.Lots) (*Trader, unit.Lots) {
	for ; ; c.front = c.front[1:] {
		if len(c.front) == 0 {
			c.front = d.takeUp(d.takeFirst(&c.rest, wanted))
		}
		if size := c.front[0].Position(m); size != 0 {
			return c.front[0], min(wanted, max(size, -size))
		}
		if len(c.front) > 3 {
			prefetch.Of(c.front[3])
			c.front[2].PrefetchPosition(m)
		}
	}
}

// closeAgainst closes lots of a position against the first of some counterparties.
func (d *Draft) closeAgainst(q *counterparties, p pool, position *margin.Position, left unit.Lots, end int) {
	m, side := &d.markets[position.Market], position.ClosingSide()
	feePerLot := d.liquidationFee(m)
	for left > 0 && len(d.body.Matches) < end {
		to, lots := d.nextCounterparty(q, position.Market, left)
		taker, maker := p.trader.stake(position.Market), to.stake(position.Market)
		fee := taker.close(lots, m.index, wide.Product(lots, feePerLot))
		maker.close(lots, m.index, wide.Zero)
		taker.store()
		maker.store()
		d.collectCharge(m, fee)
		d.recordDeleveraging(position.Market, side, lots, m.index,
			block.Party{Account: p.trader.address, Fee: fee.Micros()}, block.Party{Account: to.address})
		left -= lots
	}
}

func (d *Draft) recordDeleveraging(m unit.Market, side unit.Side, lots unit.Lots, price unit.Ticks, taker, maker block.Party) {
	fill := block.Fill{Market: m, TakerSide: side, Price: price, Size: lots, Maker: maker, Taker: taker}
	d.record(deleveragingOf(&fill), fill)
}

// deleveragingOf is the match of such a fill.
func deleveragingOf(f *block.Fill) block.Match {
	return block.Match{Kind: block.Deleverage, Size: f.Size, Account: f.Taker.Account, Counterparty: f.Maker.Account, Market: f.Market}
}
