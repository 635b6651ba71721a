package ledger

import (
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/margin"
	"github.com/halyard-exchange/halyard/internal/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A deleveraging is one block's closing of positions against opposite ones, at
// the index. Longs equal shorts, so it always finds the size that it needs.
//
// A bankrupt pool is made whole by the insurance fund with its first fill, even
// if that overdraws the fund. The overdraft is then collected, as haircuts, from
// those who take the pool's positions. So no fill leaves anyone below zero. A
// counterparty that cannot pay is closed in its turn, and so the loss follows
// the money to those who won it.
type deleveraging struct {
	*Draft
	pools  []pool // waiting for their turn
	queues map[exit]*queue
	unpaid map[pool]wide.Int // as a counterparty
}

// An exit is a market and the side on which a position in it closes.
type exit struct {
	market unit.Market
	side   unit.Side
}

// A queue is the holders of the positions that can take an exit.
type queue struct {
	holders []holder
	sorted  bool
}

type holder struct {
	address unit.Address
	score   wide.Int
}

// A handover is one planned fill of a deleveraging.
type handover struct {
	to     *Trader
	market unit.Market
	size   unit.Lots
	weight wide.Int // its part in the haircut
}

// deleverage closes those of the due pools that have no equity or have waited too long.
func (d *Draft) deleverage(due []pool) {
	due = slices.DeleteFunc(due, func(p pool) bool {
		h := p.health()
		return !h.Due() || h.Equity.Positive() && p.trader.account.overdue <= d.rules.LiquidationGrace
	})
	if len(due) == 0 {
		return
	}
	v := deleveraging{d, due, d.scoreHolders(), map[pool]wide.Int{}}
	v.sortAhead()
	for first := len(d.fills); len(v.pools) > 0; v.pools = v.pools[1:] {
		p, room := v.pools[0], block.MaxMatches-len(d.fills)
		if !p.health().Due() {
			continue
		}
		plan := v.plan(p, room+1)
		if len(plan) > room && len(d.fills) > first {
			return // it may fit whole in the next block, and share its loss more widely
		}
		v.execute(p, plan[:min(len(plan), room)])
	}
}

func (d *Draft) scoreHolders() map[exit]*queue {
	queues := map[exit]*queue{}
	for m := range unit.Market(len(d.markets)) {
		queues[exit{m, unit.Buy}], queues[exit{m, unit.Sell}] = new(queue), new(queue)
	}
	for address, a := range d.everyAccount() {
		equity, notional := d.standing(a).cross.Equity, d.crossNotional(a)
		for i := range a.positions {
			if p := &a.positions[i]; p.Size != 0 {
				q := queues[exit{p.Market, p.ClosingSide().Opposite()}]
				q.holders = append(q.holders, holder{address, score(p, &d.markets[p.Market].mark, equity, notional)})
			}
		}
	}
	return queues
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

// plan lists the fills that would restore p, up to limit of them.
func (v *deleveraging) plan(p pool, limit int) (plan []handover) {
	health := p.health()
	health.Equity = wide.Max(health.Equity, wide.Zero)
	shortfall := health.Shortfall()
	for _, position := range p.closable() {
		if !shortfall.Remains() {
			break
		}
		m := &v.markets[position.Market]
		var left unit.Lots
		left, shortfall = shortfall.Close(&m.mark, v.liquidationFee(m), position.Lots())
		// Haircuts fall on the other side of the positions that lost the money.
		one := wide.Of[int64](1)
		lossPerLot := wide.Max(wide.Floor(position.Unrealised(&m.mark).Neg(), one, wide.Of(position.Lots())), one)
		for _, h := range v.ranked(exit{position.Market, position.ClosingSide()}) {
			if left == 0 || len(plan) == limit {
				break
			}
			if size := min(left, v.held(h, position.Market)); size > 0 {
				plan = append(plan, handover{v.Trader(h.address), position.Market, size, lossPerLot.Mul(int64(size))})
				left -= size
			}
		}
	}
	return plan
}

// ranked is e's queue in order, less the leaders who have nothing left.
func (v *deleveraging) ranked(e exit) []holder {
	q := v.queues[e]
	if !q.sorted {
		q.sorted = true
		q.sort()
	}
	for len(q.holders) > 0 && v.held(q.holders[0], e.market) == 0 {
		q.holders = q.holders[1:]
	}
	return q.holders
}

// sortAhead sorts, side by side, the queues that the waiting pools are likely to need.
func (v *deleveraging) sortAhead() {
	var sorting sync.WaitGroup
	for _, p := range v.pools {
		positions := p.trader.account.positions
		for i := range positions {
			if q := v.queues[exit{positions[i].Market, positions[i].ClosingSide()}]; !q.sorted {
				q.sorted = true
				sorting.Go(q.sort)
			}
		}
	}
	sorting.Wait()
}

func (q *queue) sort() {
	slices.SortFunc(q.holders, func(a, b holder) int {
		if a.score != b.score {
			return b.score.Cmp(a.score)
		}
		return compareAddresses(a.address, b.address)
	})
}

func (v *deleveraging) held(h holder, m unit.Market) unit.Lots {
	size := v.Trader(h.address).Position(m)
	return max(size, -size)
}

func (v *deleveraging) execute(p pool, plan []handover) {
	deficit := wide.Max(p.health().Equity.Neg(), wide.Zero)
	overdraft := wide.Max(deficit.Sub(v.insurance), wide.Zero)
	owed := wide.Min(deficit.Add(v.unpaid[p]), overdraft)
	delete(v.unpaid, p)
	var weight wide.Int
	for _, h := range plan {
		weight = weight.Add(h.weight)
	}
	for _, h := range plan {
		share := wide.Ceil(owed, h.weight, weight)
		to, paid := v.hand(p.trader, h, share)
		if paid != share && len(to.closable()) > 0 {
			v.unpaid[to], v.pools = v.unpaid[to].Add(share.Sub(paid)), append(v.pools, to)
			paid = share
		}
		// What is neither paid nor passed on falls on the later fills.
		owed, weight = owed.Sub(paid), weight.Sub(h.weight)
	}
}

// hand makes one fill, and returns the counterparty's pool and what it paid of the haircut.
func (v *deleveraging) hand(from *Trader, h handover, haircut wide.Int) (pool, wide.Int) {
	taker, maker := from.stake(h.market), h.to.stake(h.market)
	m, side := taker.market, taker.position.ClosingSide()
	fee := taker.close(h.size, m.index, wide.Product(h.size, v.liquidationFee(m)))
	haircut = maker.close(h.size, m.index, haircut)
	taker.store()
	maker.store()
	v.insurance = v.insurance.Add(fee).Add(haircut)
	v.record(
		block.Match{Kind: block.Deleverage, Size: h.size, Account: from.address, Counterparty: h.to.address, Market: h.market},
		block.Fill{
			Market: h.market, TakerSide: side, Price: m.index,
			Maker: block.Party{Account: h.to.address, Fee: haircut.Micros()},
			Taker: block.Party{Account: from.address, Fee: fee.Micros()},
		},
	)
	return h.to.poolOf(&maker.position), haircut
}
