package model

import (
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file is the sections "Bankruptcy", "Liquidation" and "Deleveraging". The test's blocks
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
	margin := func(id unit.Market) num { return x.markets[id].maintenance(p.positions[id].size.abs()) }
	slices.SortStableFunc(ids, func(a, b unit.Market) int { return margin(b).cmp(margin(a)) })
	return ids
}

func (p position) closingSide() unit.Side {
	if p.size.sign() > 0 {
		return unit.Sell
	}
	return unit.Buy
}

// slippage is how many ticks worse than the index a liquidation of p may trade.
func (x *exchange) slippage(p pool, m *market) num {
	s := x.standing(p)
	reach := of(m.index).mul(rate(m.MaintenanceMargin)).floor()
	reach = reach.mul(s.equity.div(s.maintenance).min(one)).floor()
	return reach.min(of(m.index).mul(rate(m.Band)).floor())
}

// toClose is how many of the held lots it takes to cover a shortfall, when each costs so much.
func (m *market) toClose(held, shortfall, cost num) num {
	madeUp := func(lots num) num {
		freed := m.tieredMaintenance(held).sub(m.tieredMaintenance(held.sub(lots)))
		return oneAndHalf.mul(freed).sub(lots.mul(cost))
	}
	// The first lots free the most margin. So the numbers that are enough, if any, are
	// next to each other, and the fewest comes before closing more stops paying.
	lots := of(sort.Search(int(held.lots()), func(n int) bool {
		return !madeUp(of(n)).less(shortfall) || !madeUp(of(n)).less(madeUp(of(n+1)))
	}))
	if madeUp(lots).less(shortfall) || m.tieredMaintenance(held.sub(lots)).less(of(m.MinMargin)) {
		return held
	}
	return lots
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
	case x.slippage(p, m).less(signed(side, of(o.Price).sub(of(m.index)))):
		return nil, "limit price"
	case o.ReduceOnly:
		available = of(x.leftInBook(maker)).min(x.accounts[maker.Account].positions[o.Market].size.abs())
	}
	cost := m.f.add(signed(side, m.value(o.Price).sub(m.v)))
	lots := m.toClose(held.size.abs(), x.standing(p).shortfall(), cost).min(available)
	fee := m.fee(lots.lots(), o.Price, max(0, m.MakerFee))
	after := p.copy()
	charge := x.forceClose(after, o.Market, lots, o.Price)
	if charge.sign() < 0 {
		return nil, "the fund would pay"
	}
	other, v := x.side(maker, lots.lots(), o.Price, fee)
	if v != allowed {
		return nil, v
	}
	return func() block.Fill {
		x.seen.count(true, "liquidation: fill")
		x.seen.count(held.isolated, "liquidation: isolated")
		x.seen.count(lots.less(available.min(held.size.abs())), "liquidation: only a part is needed")
		x.seen.count(charge.less(lots.mul(m.f)), "liquidation: too little is left for the fee")
		*p.account, x.fund = *after, x.fund.add(charge)
		m.paidIn = m.paidIn.add(charge)
		x.collect(m, fee)
		return block.Fill{
			Kind: block.Liquidation, Market: o.Market, TakerSide: side, Price: o.Price, Size: lots.lots(),
			Maker: x.keep(other, maker, lots.lots(), fee), Taker: block.Party{Account: p.address, Fee: charge.micros()},
		}
	}, allowed
}

// deleveraging is one of a block's two rounds of it.
type deleveraging struct {
	*exchange
	ranks map[marketSide][]*account
	made  func(block.Fill)

	// These are for bankruptcies.
	advances map[pool]num
	debtors  []pool
	covered  num
}

// marketSide is the positions in a market that close on one side.
type marketSide struct {
	market unit.Market
	side   unit.Side
}

// handover is one fill that deleveraging plans.
type handover struct {
	market unit.Market
	to     *account
	lots   num
}

func (x *exchange) deleverage(list []pool, made func(block.Fill)) {
	d := &deleveraging{exchange: x, made: made}
	list = slices.DeleteFunc(list, func(p pool) bool {
		s := x.standing(p)
		return !s.due() || s.equity.sign() > 0 && p.overdue <= x.g.Rules.LiquidationGrace
	})
	if len(list) > 0 {
		d.rank()
	}
	for _, p := range list {
		if x.standing(p).due() {
			d.restore(p)
		}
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

// plan finds who takes lots of p's position in a market.
func (d *deleveraging) plan(p pool, id unit.Market, lots num) (plan []handover) {
	for _, to := range d.ranks[marketSide{id, p.positions[id].closingSide().Opposite()}] {
		if taken := lots.min(to.positions[id].size.abs()); taken.sign() > 0 {
			plan = append(plan, handover{id, to, taken})
			lots = lots.sub(taken)
		}
	}
	return plan
}

// restore deleverages a solvent pool.
func (d *deleveraging) restore(p pool) {
	for _, id := range d.closable(p) {
		m, shortfall := d.markets[id], d.standing(p).shortfall()
		if shortfall.sign() <= 0 {
			return
		}
		side := p.positions[id].closingSide()
		for _, h := range d.plan(p, id, m.toClose(p.positions[id].size.abs(), shortfall, m.f)) {
			charge := d.forceClose(p.account, id, h.lots, m.index)
			d.move(h.to, id, signed(side.Opposite(), h.lots), m.index)
			h.to.release(id)
			d.fund = d.fund.add(charge)
			m.paidIn = m.paidIn.add(charge)
			d.seen.count(true, "deleveraging: of a solvent pool")
			d.announce(p, h, side, charge, zero)
		}
	}
}

func (d *deleveraging) announce(p pool, h handover, side unit.Side, takerFee, makerFee num) {
	d.seen.count(d.openInterest(h.market).sign() == 0, "deleveraging: closes the whole market")
	d.made(block.Fill{
		Kind: block.Deleverage, Market: h.market, TakerSide: side, Price: d.markets[h.market].index, Size: h.lots.lots(),
		Maker: block.Party{Account: h.to.address, Fee: makerFee.micros()},
		Taker: block.Party{Account: p.address, Fee: takerFee.micros()},
	})
}

// closeBankrupt is the section "Bankruptcy".
func (x *exchange) closeBankrupt(made func(block.Fill)) {
	var list []pool
	health := map[pool]num{}
	for _, a := range x.byAddress() {
		for _, p := range a.pools() {
			if s := x.standing(p); s.equity.sign() < 0 {
				list = append(list, p)
				health[p] = million.mul(s.equity).div(s.maintenance).floor()
			}
		}
	}
	if len(list) == 0 {
		return
	}
	slices.SortStableFunc(list, func(p, q pool) int { return health[p].cmp(health[q]) })
	d := &deleveraging{exchange: x, made: made, advances: map[pool]num{}}
	d.rank()
	for _, p := range list {
		d.turn(p)
		for ; len(d.debtors) > 0; d.debtors = d.debtors[1:] {
			d.turn(d.debtors[0])
		}
	}
	if !d.covered.less(of(x.g.Rules.PauseDeficit)) {
		x.pausedUntil = x.time + x.g.Rules.WithdrawalPause
	}
}

func (d *deleveraging) turn(p pool) {
	deficit := d.advances[p].sub(d.standing(p).equity)
	if deficit.sign() <= 0 {
		return
	}
	lossPerLot := map[unit.Market]num{}
	var netLoss num
	for _, id := range p.held() {
		lossPerLot[id] = signed(p.positions[id].closingSide(), d.markets[id].move)
		netLoss = netLoss.add(p.positions[id].size.abs().mul(lossPerLot[id]))
	}
	var plan []handover
	var loss num
	for _, id := range d.closable(p) {
		if lossPerLot[id].sign() <= 0 {
			continue
		}
		lots := p.positions[id].size.abs()
		if d.advances[p].sign() == 0 {
			lots = lots.min(netLoss.sub(loss).div(lossPerLot[id]).ceil().max(zero))
		}
		plan = append(plan, d.plan(p, id, lots)...)
		loss = loss.add(lots.mul(lossPerLot[id]))
	}
	d.seen.count(d.advances[p].sign() > 0, "bankruptcy: the loss is passed on")
	d.seen.count(of(deficit.shown()).less(deficit), "bankruptcy: a deficit beyond 64 bits")
	owed := deficit.add(loss).sub(netLoss)
	for _, h := range plan {
		m, lost := d.markets[h.market], h.lots.mul(lossPerLot[h.market])
		share := owed.mul(lost).div(loss).ceil()
		owed = owed.sub(share)
		loss = loss.sub(lost)
		insured := share.min(d.fund).min(m.paidIn).min(of(m.InsurancePerDay).sub(m.insured))
		d.fund = d.fund.sub(insured)
		m.paidIn = m.paidIn.sub(insured)
		m.insured = m.insured.add(insured)
		d.covered = d.covered.add(share)
		d.seen.count(insured.sign() > 0, "bankruptcy: the fund pays")
		d.seen.count(insured.less(share), "bankruptcy: with a haircut")

		side := p.positions[h.market].closingSide()
		takerFee := d.charge(p.account, h, share.neg())
		makerFee := d.charge(h.to, h, share.sub(insured))
		if lost.less(makerFee) {
			panic("a haircut is more than the closed lots gained")
		}
		d.announce(p, h, side, takerFee, makerFee)
	}
}

// charge closes one side of a handover, and takes from it an amount and its advance as far as it can.
func (d *deleveraging) charge(a *account, h handover, amount num) (fee num) {
	p := a.poolOf(h.market)
	d.move(a, h.market, signed(a.positions[h.market].closingSide(), h.lots), d.markets[h.market].index)
	due := amount.add(d.advances[p])
	fee = due.min(d.standing(p).equity)
	p.credit(fee.neg())
	a.release(h.market)
	if d.advances[p].sign() == 0 && fee.less(due) {
		d.debtors = append(d.debtors, p)
	}
	d.advances[p] = due.sub(fee)
	return fee
}
