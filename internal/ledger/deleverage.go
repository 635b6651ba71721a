package ledger

import (
	"bytes"
	"slices"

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
// those who take the pool's positions. So no fill leaves anyone below zero.
type deleveraging struct {
	*Draft
	queues   map[exit][]holder
	advanced map[pool]wide.Int // to pools that were made whole as someone's counterparty
}

// An exit is a market and the side on which a position in it closes.
type exit struct {
	market unit.Market
	side   unit.Side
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
	v := deleveraging{d, d.rankCounterparties(due), map[pool]wide.Int{}}
	first := len(d.fills)
	for _, p := range due {
		if !p.health().Due() {
			continue
		}
		room := block.MaxMatches - len(d.fills)
		plan := v.plan(p, room+1)
		if len(plan) > room && len(d.fills) > first {
			return // it may fit whole in the next block, and share its loss more widely
		}
		v.execute(p, plan[:min(len(plan), room)])
	}
}

// rankCounterparties lists, for each exit that the pools need, who holds the other side.
func (d *Draft) rankCounterparties(pools []pool) map[exit][]holder {
	queues := map[exit][]holder{}
	for _, p := range pools {
		for _, position := range p.closable() {
			queues[exit{position.Market, position.ClosingSide()}] = nil
		}
	}
	for address, a := range d.accounts.Range(nil) {
		equity, notional := d.standing(a).cross.Equity, d.crossNotional(a)
		for i := range a.positions {
			p := &a.positions[i]
			e := exit{p.Market, p.ClosingSide().Opposite()}
			if queue, needed := queues[e]; needed && p.Size != 0 {
				queues[e] = append(queue, holder{unit.Address(address), score(p, &d.markets[p.Market].mark, equity, notional)})
			}
		}
	}
	for _, queue := range queues { // each is sorted alone, so the map's order is of no account
		slices.SortFunc(queue, func(a, b holder) int {
			if a.score != b.score {
				return b.score.Cmp(a.score)
			}
			return bytes.Compare(a.address[:], b.address[:])
		})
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
		for _, h := range v.queue(exit{position.Market, position.ClosingSide()}) {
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

// queue is the ranking for e, less the leaders who have nothing left.
func (v *deleveraging) queue(e exit) []holder {
	queue := v.queues[e]
	for len(queue) > 0 && v.held(queue[0], e.market) == 0 {
		queue = queue[1:]
	}
	v.queues[e] = queue
	return queue
}

func (v *deleveraging) held(h holder, m unit.Market) unit.Lots {
	size := v.Trader(h.address).Position(m)
	return max(size, -size)
}

func (v *deleveraging) execute(p pool, plan []handover) {
	deficit := wide.Max(p.health().Equity.Neg(), wide.Zero)
	overdraft := wide.Max(deficit.Sub(v.insurance), wide.Zero)
	owed := wide.Min(deficit.Add(v.advanced[p]), overdraft)
	var weight wide.Int
	for _, h := range plan {
		weight = weight.Add(h.weight)
	}
	for _, h := range plan {
		// What one counterparty cannot pay falls on those after it.
		paid := v.hand(p.trader, h, wide.Ceil(owed, h.weight, weight))
		owed, weight = owed.Sub(paid), weight.Sub(h.weight)
	}
}

// hand makes one fill, and returns how much of the haircut it collected.
func (v *deleveraging) hand(from *Trader, h handover, haircut wide.Int) wide.Int {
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
	if haircut.Negative() {
		v.advanced[h.to.poolOf(&maker.position)] = haircut.Neg()
		return wide.Zero
	}
	return haircut
}
