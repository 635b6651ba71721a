package model

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file is the section "Orders and trades".

func (p position) reducedBy(change num) bool {
	return p.size.sign()*change.sign() < 0 && !p.size.abs().less(change.abs())
}

// move changes a position, before any fee. Call release once the fee is paid.
func (x *exchange) move(a *account, id unit.Market, change num, price unit.Ticks) {
	m, p := x.markets[id], &a.positions[id]
	paid, size := p.cost.add(change.mul(m.value(price))), p.size.add(change)
	cost := paid
	if p.reducedBy(change) {
		cost = p.cost.mul(size.abs()).div(p.size.abs()).floor()
	} else if p.size.sign()*size.sign() < 0 {
		cost = size.mul(m.value(price))
	}
	a.poolOf(id).credit(cost.sub(paid).sub(p.fundingOwed(m)))
	p.size, p.cost, p.f0 = size, cost, m.fundingTotal()
}

// release returns a closed position's balance to the cross pool.
func (a *account) release(id unit.Market) {
	if p := &a.positions[id]; p.size.sign() == 0 {
		a.balance, p.balance = a.balance.add(p.balance), zero
	}
}

// margined is what a fill would make of an account, if the margin rule allows it.
func (x *exchange) margined(a *account, id unit.Market, change num, price unit.Ticks, fee num) (*account, verdict) {
	reduces, before := a.positions[id].reducedBy(change), x.standing(a.poolOf(id))
	b := a.copy()
	p := b.poolOf(id)
	x.move(b, id, change, price)
	p.credit(fee.neg())
	after := x.standing(p)
	if p.market != cross && !reduces {
		return x.drawMargin(a, b, id, change)
	}
	b.release(id)
	perLot := x.markets[id].v.mul(rate(x.markets[id].MaintenanceMargin)).ceil()
	switch {
	case after.equity.sign() < 0:
		return nil, "pool below zero"
	case !after.equity.less(after.initial):
		return b, allowed
	case !reduces:
		return nil, "initial margin"
	case !after.due() && !change.abs().mul(perLot).less(before.equity.sub(after.equity)):
		return b, allowed
	case after.equity.div(after.maintenance).less(before.equity.div(before.maintenance)):
		return nil, "worse margin ratio"
	case before.initial.sub(before.equity).less(after.initial.sub(after.equity)):
		return nil, "further from initial margin"
	}
	return b, allowed
}

// drawMargin finishes an isolated fill that does not reduce, and that has made b of a.
func (x *exchange) drawMargin(a, b *account, id unit.Market, change num) (*account, verdict) {
	p, held := b.poolOf(id), a.positions[id].size
	before, after := x.standing(a.poolOf(id)), x.standing(p)
	draw := after.initial.sub(after.equity)
	if held.sign()*change.sign() < 0 {
		closingPart := held.abs().div(change.abs())
		if before.equity.less(before.equity.sub(after.equity).mul(closingPart)) {
			return nil, "isolated loss beyond the margin"
		}
	} else if before.due() {
		return nil, "isolated pool is due"
	} else {
		draw = draw.sub(before.initial.sub(before.equity).max(zero))
	}
	draw = draw.max(zero)
	if x.standing(b.cross()).withdrawable().less(draw) {
		return nil, "isolated margin"
	}
	b.cross().credit(draw.neg())
	p.credit(draw)
	if x.standing(p).due() {
		return nil, "isolated pool is due"
	}
	return b, allowed
}

// side is what filling lots of an order would make of its account, if that is allowed.
func (x *exchange) side(e *envelope.Excerpt, lots unit.Lots, price unit.Ticks, fee num) (*account, verdict) {
	o, a := &e.Action.Order, x.accounts[e.Account]
	m, change := x.markets[o.Market], signed(o.Side, of(lots))
	value, cheated := of(o.Size).mul(m.value(o.Price)), signed(o.Side, of(price).sub(of(m.index)))
	ofWholePosition := o.ReduceOnly && o.Trigger != envelope.NoTrigger && !o.IsTWAP() && o.Size == maxOrderLots
	hasNoLimit := o.IsTWAP() && o.Side == unit.Buy && o.Price == math.MaxInt64
	switch {
	case a == nil || !x.mayTrade(a, e.Signer):
		return nil, "key"
	case x.isParty(e.Account):
		return nil, "settling"
	case m.IsSettled():
		return nil, "settled"
	case o.Price < 1 || o.Price > m.highest() && !hasNoLimit || o.Size < 1 || o.Size > maxOrderLots:
		return nil, "out of bounds"
	case of(maxOrderValue).less(value) && !ofWholePosition && !o.IsTWAP():
		return nil, "out of bounds"
	case !o.ReduceOnly && !o.IsTWAP() && value.less(of(x.g.Rules.MinOrderValue)):
		return nil, "too little"
	case !x.inForce(o.Expiry):
		return nil, "expiry"
	case e.ID().Time() < a.oldestOrder:
		return nil, "older than its account"
	case lots < 1 || lots > x.left(e):
		return nil, "size"
	case signed(o.Side, of(o.Price).sub(of(price))).sign() < 0:
		return nil, "limit price"
	case o.ReduceOnly && !a.positions[o.Market].reducedBy(change):
		return nil, "reduce-only"
	case !m.opened || m.stale && !a.positions[o.Market].reducedBy(change):
		return nil, "stale"
	case of(m.index).mul(rate(m.Band)).floor().less(cheated):
		return nil, "band"
	}
	if o.IsTWAP() {
		if v := x.slice(e, lots, cheated); v != allowed {
			return nil, v
		}
	}
	after, v := x.margined(a, o.Market, change, price, fee)
	if v != allowed {
		return after, v
	}
	if cheated.sign() > 0 && x.equity(after).add(fee).less(x.dustLine()) {
		return nil, "gives away its last money"
	}
	held, s := a.positions[o.Market], x.standing(after.cross())
	nearIndex := !of(m.index).mul(rate(m.MaintenanceMargin)).floor().less(cheated)
	switch atRisk := x.staleValue(after.cross()); {
	case m.stale || !s.stale || !s.equity.sub(s.initial).less(atRisk):
	case held.reducedBy(change) && (held.isolated || cheated.sign() <= 0):
	case held.reducedBy(change) && nearIndex && !s.equity.less(atRisk):
	default:
		return nil, "drains a stale pool"
	}
	return after, x.withinLimits(after, held.reducedBy(change))
}

// staleValue is that of a pool's positions in stale markets.
func (x *exchange) staleValue(p pool) (value num) {
	for _, id := range p.held() {
		if m := x.markets[id]; m.stale {
			value = value.add(p.positions[id].size.abs().mul(m.v))
		}
	}
	return value
}

// slice is the section "TWAP orders", for a fill that is so much worse than the index.
func (x *exchange) slice(e *envelope.Excerpt, lots unit.Lots, worse num) verdict {
	o := &e.Action.Order
	s, m := o.Schedule(), x.markets[o.Market]
	elapsed, interval := of(x.time).sub(of(unit.Time(e.ID()))), of(unit.Time(s.Seconds)*unit.Second)
	slices := of(int64(s.Slices))
	due := elapsed.div(interval).floor().add(one).max(zero).min(slices)
	switch {
	case slices.sub(one).mul(interval).add(of(60 * unit.Second)).less(elapsed):
		return "TWAP is over"
	case m.stale:
		return "slice in a stale market"
	case of(o.Size).mul(due).div(slices).less(of(o.Size - x.left(e) + lots)):
		return "ahead of the schedule"
	case of(m.index).mul(rate(s.Slippage)).floor().less(worse):
		return "slippage"
	}
	return allowed
}

// inForce reads an expiry from 2^50 as a time.
func (x *exchange) inForce(expiry unit.Height) bool {
	now, most := x.height, x.g.Rules.MaxLifetime
	if expiry >= 1<<50 {
		now, most = unit.Height(x.time), most*unit.Height(x.g.Rules.BlockInterval)
	}
	return now <= expiry && expiry <= now+most
}

func signed(side unit.Side, n num) num {
	if side == unit.Sell {
		return n.neg()
	}
	return n
}

func (x *exchange) left(e *envelope.Excerpt) unit.Lots {
	return e.Action.Order.Size - x.filled[name{e.Account, e.ID()}]
}

func (m *market) fee(lots unit.Lots, price unit.Ticks, r unit.Decimal) num {
	return of(lots).mul(m.value(price)).mul(rate(r)).ceil()
}

// try works out a trade between two opposite orders, and changes nothing. If it
// is allowed, settle makes it.
func (x *exchange) try(maker, taker *envelope.Excerpt, lots unit.Lots) (settle func() block.Fill, v verdict) {
	id, price := maker.Action.Order.Market, maker.Action.Order.Price
	m := x.markets[id]
	makerFee, takerFee := m.fee(lots, price, x.makerRate(m, maker.Account)), m.fee(lots, price, x.takerRate(m, x.volume(taker.Account)))
	if maker.Account == taker.Account {
		return nil, "self-trade"
	}
	a, v := x.side(maker, lots, price, makerFee)
	if v != allowed {
		return nil, v
	}
	b, v := x.side(taker, lots, price, takerFee)
	if v != allowed {
		return nil, v
	}
	longs := x.openInterest(id)
	for _, after := range []*account{a, b} {
		longs = longs.add(after.positions[id].size.max(zero)).sub(x.accounts[after.address].positions[id].size.max(zero))
	}
	overCap := of(maxOpenInterest).less(longs) || of(m.OpenInterestCap).less(longs.mul(m.v))
	if overCap && x.openInterest(id).less(longs) {
		return nil, "open interest"
	}
	return func() block.Fill {
		x.seen.count(true, "trade: made")
		x.seen.count(makerFee.sign() < 0, "trade: with a rebate")
		x.seen.count(taker.Action.Order.IsTWAP(), "trade: a slice")
		x.seen.count(m.stale, "trade: in a stale market")
		x.seen.count(b.positions[id].isolated, "trade: isolated")
		x.seen.count(b.positions[id].size.sign()*x.accounts[b.address].positions[id].size.sign() < 0, "trade: turns a position round")
		x.seen.count(lots == maxOrderLots, "trade: of the largest size")
		x.countTrade(m, a, b, of(lots).mul(m.value(price)))
		x.seen.count(takerFee.less(m.fee(lots, price, m.TakerFee)), "decree: a taker's discount")
		x.seen.count(makerFee.sign() < 0 && m.MakerFee >= 0, "decree: a tier's rebate")
		x.collect(m, makerFee.add(takerFee))
		x.shareFees(m, a, b, makerFee, takerFee)
		return block.Fill{
			Kind: block.Trade, Market: id, TakerSide: taker.Action.Order.Side, Price: price, Size: lots,
			Maker: x.keep(a, maker, lots, price, makerFee), Taker: x.keep(b, taker, lots, price, takerFee),
		}
	}, allowed
}

// keep makes real what side worked out.
func (x *exchange) keep(after *account, e *envelope.Excerpt, lots unit.Lots, price unit.Ticks, fee num) block.Party {
	fee = fee.add(x.payBuilder(after, e, lots, price))
	*x.accounts[e.Account] = *after
	x.filled[name{e.Account, e.ID()}] += lots
	return block.Party{Account: e.Account, Order: e.ID(), Fee: fee.micros()}
}

func (x *exchange) collect(m *market, fees num) {
	m.paidIn = m.paidIn.add(fees)
	share := fees.mul(rate(x.g.Rules.InsuranceShare)).ceil()
	x.fund, x.treasury = x.fund.add(share), x.treasury.add(fees.sub(share))
}

// mayBeFolded reports whether an order that is not open lies between two of its account's that have had fills, and
// that are too old to arrive. The ledger may then have closed its ID. Whether it has depends on how far its review has got.
func (x *exchange) mayBeFolded(e *envelope.Excerpt) bool {
	var hasEarlier, hasLater bool
	for order := range x.filled {
		if order.account == e.Account && order.id.Time() < x.time-x.g.Rules.NonceBehind {
			hasEarlier = hasEarlier || order.id <= e.ID()
			hasLater = hasLater || order.id >= e.ID()
		}
	}
	return hasEarlier && hasLater
}
