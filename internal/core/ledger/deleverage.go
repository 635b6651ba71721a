package ledger

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// deleverage closes, at the index, those of the due pools that have no equity or have
// waited too long for the book. They are solvent, so their counterparties pay nothing.
// It stops when the block has end fills.
func (d *Draft) deleverage(due []pool, end int) {
	due = slices.DeleteFunc(due, func(p pool) bool {
		h := p.health()
		waited := max(p.trader.account.overdue, d.listOverdue)
		mayWait := h.Equity.Positive() && waited <= d.rules.LiquidationGrace
		return !h.Due() || mayWait
	})
	if len(due) == 0 {
		return
	}
	others := d.rankCounterparties(due)
	for _, p := range due {
		if !p.health().Due() {
			continue // it has been the counterparty to a worse pool
		}
		for _, position := range p.closable() {
			d.deleveragePosition(p, &position, others, end)
		}
	}
}

// deleveragePosition closes as much of one position as its pool's shortfall calls for.
func (d *Draft) deleveragePosition(p pool, position *margin.Position, others *counterparties, end int) {
	shortfall := p.health().Shortfall()
	if !shortfall.Remains() {
		return
	}
	m := &d.markets[position.Market]
	side := position.ClosingSide()
	feePerLot := d.liquidationFee(m)
	left := shortfall.Close(&m.mark, feePerLot, position.Lots())
	for left > 0 && len(d.fills) < end {
		to, lots := others.next(position.Market, side, left)
		taker, maker := p.trader.stake(position.Market), to.stake(position.Market)
		fee := taker.close(lots, m.index, wide.Product(lots, feePerLot))
		maker.close(lots, m.index, wide.Zero)
		taker.store()
		maker.store()
		d.collectCharge(m, fee)
		d.recordDeleveraging(position.Market, side, lots,
			block.Party{Account: p.trader.address, Fee: fee.Micros()}, block.Party{Account: to.address})
		left -= lots
	}
}

func (d *Draft) recordDeleveraging(m unit.Market, side unit.Side, lots unit.Lots, taker, maker block.Party) {
	d.record(
		block.Match{Kind: block.Deleverage, Size: lots, Account: taker.Account, Counterparty: maker.Account, Market: m},
		block.Fill{Market: m, TakerSide: side, Price: d.markets[m].index, Maker: maker, Taker: taker},
	)
}

// counterparties ranks the positions that others can be closed against. Longs equal
// shorts, so there are always enough. No position may grow while it is in use.
type counterparties struct {
	draft  *Draft
	queues [][2]*queue // by market, and by the side on which the due position closes; nil where none does
}

// A queue is the holders of the positions that can take another.
type queue = ranking[holder]

type holder struct {
	address unit.Address
	score   wide.Int
}

func highestScoreFirst(a, b *holder) int {
	if a.score != b.score {
		return b.score.Cmp(a.score)
	}
	return compareAddresses(a.address, b.address)
}

// rankCounterparties scores the positions that those pools could be closed against, and no others.
func (d *Draft) rankCounterparties(due []pool) *counterparties {
	c := &counterparties{d, make([][2]*queue, len(d.markets))}
	var wanted traits
	for _, p := range due {
		for i := range p.trader.account.positions {
			position := &p.trader.account.positions[i]
			if q := &c.queues[position.Market][position.ClosingSide()]; *q == nil && d.mayClose(p.poolID, position) {
				*q = &queue{compare: highestScoreFirst}
				wanted |= holds(position.Market)
			}
		}
	}
	parts := d.parent.directory.parts()
	scored := make([][]scoredPosition, len(parts)+1)
	scanCrew.Each(len(scored), func(i int) {
		if i == 0 {
			scored[i] = c.score(d.editedAccounts)
		} else {
			scored[i] = c.score(d.uneditedIn(parts[i-1], wanted))
		}
	})
	for _, part := range scored {
		for _, s := range part {
			s.queue.add(s.holder)
		}
	}
	return c
}

// A scoredPosition is a holder on its way to a queue.
type scoredPosition struct {
	holder
	queue *queue
}

// score lists the positions of some accounts for which there is a queue.
func (c *counterparties) score(accounts iter.Seq2[unit.Address, *Account]) (scored []scoredPosition) {
	queueOf := func(p *margin.Position) *queue { return c.queues[p.Market][p.ClosingSide().Opposite()] }
	isWanted := func(p *margin.Position) bool { return p.Size != 0 && queueOf(p) != nil }
	c.draft.scorePositions(accounts, isWanted, func(h holder, p *margin.Position) {
		scored = grow.Append(scored, scoredPosition{h, queueOf(p)})
	})
	return scored
}

// scorePositions tells found of each wanted position of some accounts.
func (h *head) scorePositions(accounts iter.Seq2[unit.Address, *Account], isWanted func(*margin.Position) bool, found func(holder, *margin.Position)) {
	for address, a := range accounts {
		var equity, notional wide.Int
		isValued := false
		for i := range a.positions {
			p := &a.positions[i]
			if !isWanted(p) {
				continue
			}
			if !isValued {
				equity, notional, isValued = h.standing(a).cross.Equity, h.crossNotional(a), true
			}
			found(holder{address, score(p, &h.markets[p.Market].mark, equity, notional)}, p)
		}
	}
}

func (h *head) crossNotional(a *Account) (sum wide.Int) {
	for i := range a.positions {
		if p := &a.positions[i]; !p.Isolated {
			sum = sum.Add(wide.Product(p.Lots(), h.markets[p.Market].mark.Value))
		}
	}
	return sum
}

// score is a position's rate of profit times its pool's leverage, given the
// equity and notional of the cross pool. The highest is deleveraged first.
func score(p *margin.Position, m *margin.Mark, equity, notional wide.Int) wide.Int {
	if p.Isolated {
		equity, notional = p.Health(m).Equity, wide.Product(p.Lots(), m.Value)
	}
	profit := wide.Floor(p.Unrealised(m), margin.Million, wide.Max(p.Cost.Abs(), wide.Of[int64](1)))
	switch {
	case !equity.Positive():
		return wide.Lowest
	case !profit.Positive():
		return profit
	}
	return wide.Floor(profit, notional, equity)
}

// next is the first in rank who can take a position that closes on that side, and how
// many of the wanted lots it can take.
func (c *counterparties) next(m unit.Market, side unit.Side, wanted unit.Lots) (*Trader, unit.Lots) {
	q := c.queues[m][side]
	for {
		t := c.draft.Trader(q.first().address)
		if size := t.Position(m); size != 0 {
			return t, min(wanted, max(size, -size))
		}
		q.dropFirst()
	}
}
