package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// deleverage closes, at the index, those of the due pools that have no equity or have
// waited too long for the book. They are solvent, so their counterparties pay nothing.
func (d *Draft) deleverage(due []pool) {
	due = slices.DeleteFunc(due, func(p pool) bool {
		h := p.health()
		waited := max(p.trader.account.overdue, d.listOverdue)
		mayWait := h.Equity.Positive() && waited <= d.rules.LiquidationGrace
		return !h.Due() || mayWait
	})
	if len(due) == 0 {
		return
	}
	others := d.rankCounterparties()
	for _, p := range due {
		if !p.health().Due() {
			continue // it has been the counterparty to a worse pool
		}
		for _, position := range p.closable() {
			d.deleveragePosition(p, &position, others)
		}
	}
}

// deleveragePosition closes as much of one position as its pool's shortfall calls for.
func (d *Draft) deleveragePosition(p pool, position *margin.Position, others *counterparties) {
	shortfall := p.health().Shortfall()
	if !shortfall.Remains() {
		return
	}
	m := &d.markets[position.Market]
	side := position.ClosingSide()
	feePerLot := d.liquidationFee(m)
	left := shortfall.Close(&m.mark, feePerLot, position.Lots())
	for left > 0 && len(d.fills) < block.MaxMatches {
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
	queues map[exit]*queue
}

// An exit is a market and the side on which a position in it closes.
type exit struct {
	market unit.Market
	side   unit.Side
}

// A queue is the holders of the positions that can take an exit.
type queue struct {
	unranked [][]holder // until the queue is first needed
	ranking[holder]
}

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

// rankingCrew is how many goroutines score positions. After a gap in a price, the whole block waits for that.
const rankingCrew shard.Crew = 4

// rankCounterparties scores every position.
func (d *Draft) rankCounterparties() *counterparties {
	c := &counterparties{d, map[exit]*queue{}}
	for m := range unit.Market(len(d.markets)) {
		c.queues[exit{m, unit.Buy}] = new(queue)
		c.queues[exit{m, unit.Sell}] = new(queue)
	}
	accounts := d.everyAccount()
	var parts [rankingCrew][][2][]holder
	rankingCrew.Each(len(parts), func(i int) {
		first := len(accounts) * i / len(parts)
		end := len(accounts) * (i + 1) / len(parts)
		parts[i] = d.scorePositions(accounts[first:end])
	})
	for at, q := range c.queues {
		q.compare = highestScoreFirst
		for _, part := range parts {
			q.unranked = append(q.unranked, part[at.market][at.side])
		}
	}
	return c
}

// scorePositions lists the positions of some accounts by the market and side of the exit that each can take.
func (d *Draft) scorePositions(accounts []addressedAccount) [][2][]holder {
	holders := make([][2][]holder, len(d.markets))
	for _, a := range accounts {
		equity := d.standing(a.Account).cross.Equity
		notional := d.crossNotional(a.Account)
		for i := range a.positions {
			if p := &a.positions[i]; p.Size != 0 {
				list := &holders[p.Market][p.ClosingSide().Opposite()]
				mark := &d.markets[p.Market].mark
				*list = grow.Append(*list, holder{address: a.address, score: score(p, mark, equity, notional)})
			}
		}
	}
	return holders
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
	q := c.queues[exit{m, side}]
	for _, part := range q.unranked {
		for _, h := range part {
			q.add(h)
		}
	}
	q.unranked = nil
	for {
		t := c.draft.Trader(q.first().address)
		if size := t.Position(m); size != 0 {
			return t, min(wanted, max(size, -size))
		}
		q.dropFirst()
	}
}
