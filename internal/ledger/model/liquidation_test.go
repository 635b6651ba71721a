package model

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file is the sections "Liquidation" and "Deleveraging". The test's blocks
// are far too small to meet the bounds on fills.

// listDue lists the pools to liquidate, and counts who is overdue.
func (x *exchange) listDue() (list []pool) {
	health := map[pool]num{}
	for _, a := range x.byAddress() {
		listed := len(list)
		for _, p := range a.pools() {
			s := x.standing(p)
			x.seen.count(s.due() && s.stale && !s.live, "liquidation: put off by a stale price")
			if s.due() && s.live {
				list, health[p] = append(list, p), million.mul(s.equity).div(s.maintenance).floor()
			}
		}
		if a.overdue++; len(list) == listed {
			a.overdue = 0
		}
	}
	slices.SortStableFunc(list, func(p, q pool) int { return health[p].cmp(health[q]) })
	return list
}

// closable lists the markets in which a pool's positions may be closed, in order.
func (x *exchange) closable(p pool) []unit.Market {
	ids := slices.DeleteFunc(p.held(), func(id unit.Market) bool { return x.markets[id].stale })
	margin := func(id unit.Market) num { return p.positions[id].size.abs().mul(x.markets[id].m) }
	slices.SortStableFunc(ids, func(a, b unit.Market) int { return margin(b).cmp(margin(a)) })
	return ids
}

func (p position) closingSide() unit.Side {
	if p.size.sign() > 0 {
		return unit.Sell
	}
	return unit.Buy
}

// slippage is how many ticks worse than the index a liquidation may trade.
func (m *market) slippage() num {
	return of(m.index).mul(rate(min(m.MaintenanceMargin, m.Band))).floor()
}

// toClose is how many of lots it takes to cover a shortfall.
func toClose(lots, shortfall, gain num) num {
	if gain.sign() <= 0 {
		return lots
	}
	return lots.min(shortfall.div(gain).ceil())
}

// forceClose closes lots of a position and takes the charge, which it returns.
func (x *exchange) forceClose(a *account, id unit.Market, lots num, price unit.Ticks) (charge num) {
	p := a.poolOf(id)
	x.move(a, id, signed(a.positions[id].closingSide(), lots), price)
	charge = lots.mul(x.markets[id].f).min(x.standing(p).equity)
	p.credit(charge.neg())
	a.release(id)
	return charge
}

// offer works out the liquidation of a position into one resting order, and
// changes nothing. If it is allowed, settle makes it.
func (x *exchange) offer(p pool, maker *envelope.Excerpt) (settle func() block.Fill, v verdict) {
	o := &maker.Action.Order
	m, held, available := x.markets[o.Market], p.positions[o.Market], of(x.left(maker))
	side := held.closingSide()
	switch {
	case o.Side == side || maker.Account == p.address || x.accounts[maker.Account] == nil:
		return nil, "no counterparty"
	case m.slippage().less(signed(side, of(o.Price).sub(of(m.index)))):
		return nil, "limit price"
	case o.ReduceOnly:
		available = available.min(x.accounts[maker.Account].positions[o.Market].size.abs())
	}
	gain := oneAndHalf.mul(m.m).sub(m.f).sub(signed(side, m.value(o.Price).sub(m.v)))
	lots := toClose(available.min(held.size.abs()), x.standing(p).shortfall(), gain)
	fee := m.fee(lots.lots(), o.Price, max(0, m.MakerFee))
	after := p.copy()
	charge := x.forceClose(after, o.Market, lots, o.Price)
	if charge.sign() < 0 && x.fund.less(charge.neg()) {
		return nil, "fund"
	}
	other, v := x.side(maker, lots.lots(), o.Price, fee)
	if v != allowed {
		return nil, v
	}
	return func() block.Fill {
		x.seen.count(true, "liquidation: fill")
		x.seen.count(held.isolated, "liquidation: isolated")
		x.seen.count(lots.less(available.min(held.size.abs())), "liquidation: only a part is needed")
		x.seen.count(charge.sign() < 0, "liquidation: the fund pays")
		*p.account, x.fund = *after, x.fund.add(charge)
		x.collect(fee)
		return block.Fill{
			Kind: block.Liquidation, Market: o.Market, TakerSide: side, Price: o.Price, Size: lots.lots(),
			Maker: x.keep(other, maker, lots.lots(), fee), Taker: block.Party{Account: p.address, Fee: charge.micros()},
		}
	}, allowed
}

// fundCovers reports whether the fund could bear any liquidation of a position.
func (x *exchange) fundCovers(p pool, id unit.Market) bool {
	m := x.markets[id]
	worst := p.positions[id].size.abs().mul(m.value(m.slippage().ticks()))
	return !x.standing(p).equity.add(x.fund.max(zero)).less(worst)
}

// deleveraging is one block's.
type deleveraging struct {
	*exchange
	list   []pool
	ranks  map[marketSide][]*account
	unpaid map[pool]num
	made   func(block.Fill)
}

// marketSide is the positions in a market that close on one side.
type marketSide struct {
	market unit.Market
	side   unit.Side
}

// handover is one fill that deleveraging plans.
type handover struct {
	market       unit.Market
	to           *account
	lots, weight num
}

func (x *exchange) deleverage(list []pool, made func(block.Fill)) {
	d := &deleveraging{exchange: x, unpaid: map[pool]num{}, made: made}
	d.list = slices.DeleteFunc(list, func(p pool) bool {
		s := x.standing(p)
		return !s.due() || s.equity.sign() > 0 && p.overdue <= x.g.Rules.LiquidationGrace
	})
	if len(d.list) > 0 {
		d.rank()
	}
	for i := 0; i < len(d.list); i++ {
		if p := d.list[i]; x.standing(p).due() {
			d.close(p)
		}
		delete(d.unpaid, d.list[i])
	}
}

func (d *deleveraging) rank() {
	d.ranks = map[marketSide][]*account{}
	for _, a := range d.byAddress() {
		for id, p := range a.positions {
			if at := (marketSide{unit.Market(id), p.closingSide()}); p.size.sign() != 0 {
				d.ranks[at] = append(d.ranks[at], a)
			}
		}
	}
	for at, accounts := range d.ranks {
		slices.SortStableFunc(accounts, func(a, b *account) int { return d.score(b, at.market).cmp(d.score(a, at.market)) })
	}
}

var belowAllScores = of(-1 << 62).mul(of(1 << 62)).mul(of(1 << 62))

func (d *deleveraging) score(a *account, id unit.Market) num {
	p, s := a.positions[id], d.standing(a.poolOf(id))
	profit := million.mul(p.unrealised(d.markets[id])).div(p.cost.abs().max(one)).floor()
	switch {
	case s.equity.sign() <= 0:
		return belowAllScores
	case profit.sign() <= 0:
		return profit
	}
	return profit.mul(s.notional).div(s.equity).floor()
}

func (d *deleveraging) plan(p pool) (plan []handover, weights num) {
	s := d.standing(p)
	shortfall := oneAndHalf.mul(s.maintenance).sub(s.equity.max(zero))
	for _, id := range d.closable(p) {
		if shortfall.sign() <= 0 {
			break
		}
		m, held := d.markets[id], p.positions[id]
		gain, loss := oneAndHalf.mul(m.m).sub(m.f), held.unrealised(m).neg().div(held.size.abs()).floor().max(one)
		left := toClose(held.size.abs(), shortfall, gain)
		shortfall = shortfall.sub(left.mul(gain))
		for _, to := range d.ranks[marketSide{id, held.closingSide().Opposite()}] {
			if lots := left.min(to.positions[id].size.abs()); lots.sign() > 0 {
				plan = append(plan, handover{id, to, lots, lots.mul(loss)})
				left, weights = left.sub(lots), weights.add(lots.mul(loss))
			}
		}
	}
	return plan, weights
}

func (d *deleveraging) close(p pool) {
	deficit := d.standing(p).equity.neg().max(zero)
	owed := deficit.add(d.unpaid[p]).min(deficit.sub(d.fund).max(zero))
	plan, weights := d.plan(p)
	for _, h := range plan {
		m, side, other := d.markets[h.market], p.positions[h.market].closingSide(), h.to.poolOf(h.market)
		share := owed.mul(h.weight).div(weights).ceil()
		charge := d.forceClose(p.account, h.market, h.lots, m.index)
		d.move(h.to, h.market, signed(side.Opposite(), h.lots), m.index)
		haircut := share.min(d.standing(other).equity)
		other.credit(haircut.neg())
		h.to.release(h.market)
		d.fund, weights = d.fund.add(charge).add(haircut), weights.sub(h.weight)
		if d.seen.count(haircut.less(share) && d.standing(other).live, "deleveraging: the loss is passed on") {
			d.list, d.unpaid[other], owed = append(d.list, other), d.unpaid[other].add(share.sub(haircut)), owed.sub(share)
		} else {
			owed = owed.sub(haircut)
		}
		d.seen.count(deficit.sign() > 0, "deleveraging: of a bankrupt pool")
		d.seen.count(deficit.sign() == 0, "deleveraging: of a solvent pool")
		d.seen.count(of(deficit.shown()).less(deficit), "deleveraging: of a deficit beyond 64 bits")
		d.seen.count(haircut.sign() > 0, "deleveraging: with a haircut")
		d.seen.count(haircut.sign() < 0, "deleveraging: against a bankrupt pool")
		d.seen.count(d.openInterest(h.market).sign() == 0, "deleveraging: closes the whole market")
		d.made(block.Fill{
			Kind: block.Deleverage, Market: h.market, TakerSide: side, Price: m.index, Size: h.lots.lots(),
			Maker: block.Party{Account: h.to.address, Fee: haircut.micros()}, Taker: block.Party{Account: p.address, Fee: charge.micros()},
		})
	}
}
