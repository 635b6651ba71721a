package model

import (
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file is the sections "Bankruptcy", "Liquidation" and "Deleveraging". The test's blocks
// are far too small to meet the bounds on fills, but for a settlement's share where that is lowered. None is cancel-only.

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
		if len(list) == listed {
			a.overdue = 0
		} else if !x.isSettling || a.overdue == 0 {
			a.overdue++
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

// liquidable leaves out those that are settled.
func (x *exchange) liquidable(p pool) []unit.Market {
	return slices.DeleteFunc(x.closable(p), func(id unit.Market) bool { return x.markets[id].IsSettled() })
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
	reach = reach.mul(x.spare(p).div(s.maintenance).min(one)).floor()
	if x.isWorkingOff {
		reach = reach.min(of(m.index).mul(rate(x.backstop.Slippage)).floor())
	}
	return reach.min(of(m.index).mul(rate(m.Band)).floor())
}

// spare is the equity that a pool may lose by the prices of its forced fills.
func (x *exchange) spare(p pool) num {
	spare := x.standing(p).equity.sub(x.staleValue(p)).min(x.equity(p.account).sub(x.dustLine()))
	if v := x.vaults[p.address]; v != nil {
		spare = spare.min(x.costRoom(v, true))
	}
	return spare.max(zero)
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
	if x.isWorkingOff {
		return x.closeFor(a, id, lots, price, zero)
	}
	return x.closeFor(a, id, lots, price, x.markets[id].f)
}

// closeFor is forceClose at so much a lot.
func (x *exchange) closeFor(a *account, id unit.Market, lots num, price unit.Ticks, perLot num) (charge num) {
	p := a.poolOf(id)
	x.move(a, id, signed(a.positions[id].closingSide(), lots), price)
	charge = lots.mul(perLot).min(x.standing(p).equity)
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
	if x.isWorkingOff {
		lots = held.size.abs().min(available)
	}
	fee := m.fee(lots.lots(), o.Price, max(0, x.makerRate(m, maker.Account)))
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
		x.seen.count(x.isWorkingOff, "backstop: works a position off")
		x.seen.count(held.isolated, "liquidation: isolated")
		x.seen.count(lots.less(available.min(held.size.abs())), "liquidation: only a part is needed")
		x.seen.count(charge.less(lots.mul(m.f)), "liquidation: too little is left for the fee")
		*p.account, x.fund = *after, x.fund.add(charge)
		m.paidIn = m.paidIn.add(charge)
		x.collect(m, fee)
		return block.Fill{
			Kind: block.Liquidation, Market: o.Market, TakerSide: side, Price: o.Price, Size: lots.lots(),
			Maker: x.keep(other, maker, lots.lots(), o.Price, fee), Taker: block.Party{Account: p.address, Fee: charge.micros()},
		}
	}, allowed
}

// deleveraging is one of a block's two rounds of it.
type deleveraging struct {
	*exchange
	ranks map[marketSide][]*account
	made  func(block.Fill)

	advances map[pool]num // for bankruptcies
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
	for _, p := range list {
		if b := x.activeBackstop(); b != nil && b != p.account && x.standing(p).due() {
			x.takeOver(b, p, made)
		}
	}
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
	for _, id := range d.liquidable(p) {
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
	if x.settlement != nil {
		x.settlement.made = made
		x.settlement.carryOut()
		return
	}
	var list []pool
	health := map[pool]num{}
	for _, a := range x.byAddress() {
		for _, p := range a.pools() {
			if s := x.standing(p); s.equity.sign() < 0 {
				list = append(list, p)
				health[p] = million.mul(s.equity).div(s.maintenance.max(one)).floor()
			}
		}
	}
	if len(list) == 0 {
		return
	}
	slices.SortStableFunc(list, func(p, q pool) int { return health[p].cmp(health[q]) })
	d := &deleveraging{exchange: x, made: made, advances: map[pool]num{}}
	d.rank()
	s := &settlement{deleveraging: d, turns: list, closed: map[holding]num{}}
	for turn := 0; turn < len(s.turns); turn++ {
		s.planTurn(s.turns[turn], slices.Contains(s.turns[:turn], s.turns[turn]))
	}
	for _, p := range s.turns {
		s.refund(p)
	}
	for _, f := range s.fills {
		if f.insured.add(f.haircut).sign() > 0 && s.equity(f.taker).sign() != 0 {
			panic("a pool is paid more or less than its deficit")
		}
	}
	s.carryOut()
}

// isParty reports whether an account has a planned fill that is yet to be made.
func (x *exchange) isParty(address unit.Address) bool {
	return x.settlement != nil && slices.ContainsFunc(x.settlement.fills, func(f *plannedFill) bool {
		return f.taker.address == address || f.maker.address == address
	})
}

// advanced is the sum of the advances.
func (x *exchange) advanced() (sum num) {
	if x.settlement != nil {
		for _, amount := range x.settlement.advances {
			sum = sum.add(amount)
		}
	}
	return sum
}

// A settlement is a plan in the making. It keeps no running totals of money, but adds up its fills each time.
type settlement struct {
	*deleveraging
	turns  []pool
	fills  []*plannedFill
	closed map[holding]num // lots
}

type holding struct {
	account *account
	market  unit.Market
}

type plannedFill struct {
	handover
	taker, maker     pool
	insured, haircut num
}

// equity is what p would have after the fills so far.
func (s *settlement) equity(p pool) num {
	equity := s.standing(p).equity
	for _, f := range s.fills {
		if f.taker == p {
			equity = equity.add(f.insured).add(f.haircut)
		}
		if f.maker == p {
			equity = equity.sub(f.haircut)
		}
	}
	return equity
}

func (s *settlement) lotsLeft(a *account, id unit.Market) num {
	return a.positions[id].size.abs().sub(s.closed[holding{a, id}])
}

// insurable is what the fund may still pay in a market.
func (s *settlement) insurable(id unit.Market) num {
	m := s.markets[id]
	fund := s.fund
	inMarket := m.paidIn.min(of(m.InsurancePerDay).sub(m.insured))
	for _, f := range s.fills {
		fund = fund.sub(f.insured)
		if f.market == id {
			inMarket = inMarket.sub(f.insured)
		}
	}
	return fund.min(inMarket)
}

func (s *settlement) planTurn(p pool, isSecond bool) {
	deficit := s.equity(p).neg()
	lossPerLot := map[unit.Market]num{}
	var netLoss num
	for _, id := range p.held() {
		lossPerLot[id] = signed(p.positions[id].closingSide(), s.markets[id].move)
		netLoss = netLoss.add(s.lotsLeft(p.account, id).mul(lossPerLot[id]))
	}
	var handovers []handover
	var loss num
	for _, id := range s.closable(p) {
		if lossPerLot[id].sign() <= 0 {
			continue
		}
		lots := s.lotsLeft(p.account, id)
		if !isSecond {
			lots = lots.min(netLoss.sub(loss).div(lossPerLot[id]).ceil().max(zero))
		}
		handovers = append(handovers, s.reserve(p, id, lots)...)
		loss = loss.add(lots.mul(lossPerLot[id]))
	}
	s.seen.count(isSecond, "bankruptcy: a second turn")
	s.seen.count(of(deficit.shown()).less(deficit), "bankruptcy: a deficit beyond 64 bits")
	owed := deficit.add(loss).sub(netLoss)
	for _, h := range handovers {
		lost := h.lots.mul(lossPerLot[h.market])
		share := owed.mul(lost).div(loss).ceil()
		owed = owed.sub(share)
		loss = loss.sub(lost)
		insured := share.min(s.insurable(h.market))
		maker := h.to.poolOf(h.market)
		wasSolvent := s.equity(maker).sign() >= 0
		s.fills = append(s.fills, &plannedFill{h, p, maker, insured, share.sub(insured)})
		s.seen.count(insured.less(share) && s.equity(maker).sign() < 0, "bankruptcy: the loss is passed on")
		if wasSolvent && s.equity(maker).sign() < 0 {
			s.turns = append(s.turns, maker)
		}
	}
}

// reserve finds who takes lots of p's position in a market, among the lots that the plan has not yet closed.
func (s *settlement) reserve(p pool, id unit.Market, lots num) (handovers []handover) {
	own := holding{p.account, id}
	s.closed[own] = s.closed[own].add(lots)
	for _, to := range s.ranks[marketSide{id, p.positions[id].closingSide().Opposite()}] {
		if taken := lots.min(s.lotsLeft(to, id)); taken.sign() > 0 {
			handovers = append(handovers, handover{id, to, taken})
			s.closed[holding{to, id}] = s.closed[holding{to, id}].add(taken)
			lots = lots.sub(taken)
		}
	}
	return handovers
}

// latestPayment is the last amount above 0 that p is paid, and the pool that pays it. That is
// the zero pool if the fund does.
func (s *settlement) latestPayment(p pool) (amount *num, payer pool) {
	for _, f := range slices.Backward(s.fills) {
		switch {
		case f.taker == p && f.haircut.sign() > 0:
			return &f.haircut, f.maker
		case f.taker == p && f.insured.sign() > 0:
			return &f.insured, pool{}
		}
	}
	return nil, pool{}
}

func (s *settlement) refund(p pool) {
	for s.equity(p).sign() > 0 {
		var path []*num
		refund := s.equity(p)
		for amount, payer := s.latestPayment(p); amount != nil; amount, payer = s.latestPayment(payer) {
			if ring := slices.Index(path, amount); ring >= 0 {
				s.seen.count(true, "bankruptcy: a ring of payments")
				path = path[ring:]
				refund = *amount
				break
			}
			path = append(path, amount)
		}
		if len(path) == 0 {
			return
		}
		s.seen.count(true, "bankruptcy: a surplus is given back")
		for _, amount := range path {
			refund = refund.min(*amount)
		}
		for _, amount := range path {
			*amount = amount.sub(refund)
		}
	}
}

// carryOut makes one block's share of the fills.
func (s *settlement) carryOut() {
	due := s.fills[:min(s.share, len(s.fills))]
	s.fills, s.exchange.settlement = s.fills[len(due):], nil
	if len(s.fills) > 0 {
		s.exchange.settlement, s.isSettling = s, true
	}
	var covered num
	backstop := s.backstopOf(due)
	for _, f := range due {
		m, share := s.markets[f.market], f.insured.add(f.haircut)
		s.fund = s.fund.sub(f.insured)
		m.paidIn = m.paidIn.sub(f.insured)
		m.insured = m.insured.add(f.insured)
		covered = covered.add(share)
		s.seen.count(f.insured.sign() > 0, "bankruptcy: the fund pays")
		s.seen.count(f.haircut.sign() > 0, "bankruptcy: with a haircut")
		if f.lots.mul(m.move.abs()).less(f.haircut) {
			panic("a haircut is more than the closed lots gained")
		}
		if s.takeOverInsured(backstop, f) {
			continue
		}
		side := f.taker.positions[f.market].closingSide()
		takerFee := s.charge(f.taker.account, f.handover, share.neg())
		makerFee := s.charge(f.to, f.handover, f.haircut)
		s.announce(f.taker, f.handover, side, takerFee, makerFee)
	}
	if !covered.less(of(s.g.Rules.PauseDeficit)) {
		s.pausedUntil = s.time + s.g.Rules.WithdrawalPause
	}
}

// charge closes one side of a handover, and takes from it an amount and its advance as far as it can.
func (d *deleveraging) charge(a *account, h handover, amount num) (fee num) {
	p := a.poolOf(h.market)
	d.move(a, h.market, signed(a.positions[h.market].closingSide(), h.lots), d.markets[h.market].index)
	due := amount.add(d.advances[p])
	fee = due.min(amount.max(zero)).min(d.standing(p).equity)
	p.credit(fee.neg())
	a.release(h.market)
	d.advances[p] = due.sub(fee)
	return fee
}
