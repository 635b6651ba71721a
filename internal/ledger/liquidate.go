package ledger

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/margin"
	"github.com/halyard-exchange/halyard/internal/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxLiquidationFills bounds the liquidations that one block puts to the book,
// each of which costs every voter a signature check.
const maxLiquidationFills = block.MaxLiquidations

// Liquidate deals with every pool that is below its maintenance margin, worst
// first. It has sweep offer each position to the book, and then deleverages
// what cannot wait. A second call does nothing.
//
// The ledger alone decides who, in which order, how much and at what limit. A
// voter repeats those decisions, so the proposer has no say in them.
func (d *Draft) Liquidate(sweep func(*Liquidation)) {
	if d.liquidated {
		return
	}
	d.liquidated = true
	d.shutOut = d.mayHaveShutOutTakers()
	due := d.duePools()
	if d.liquidationsWait() {
		return
	}
	// Half the room is kept for deleveraging.
	end := len(d.fills) + min(maxLiquidationFills, (block.MaxMatches-len(d.fills))/2)
	for _, p := range due {
		if len(d.fills) == end {
			break
		}
		if !p.health().Due() {
			continue // it has been the maker to a worse pool
		}
		for _, position := range p.closable() {
			if l := newLiquidation(p.trader, &position, end); l.Wants() {
				sweep(l)
			}
		}
	}
	d.deleverage(due)
}

// liquidationsWait reports whether the block offers no pool to the book. In a cancel-only
// block, a liquidation would take the very quotes whose cancels are held up.
func (d *Draft) liquidationsWait() bool { return d.settling() || d.CancelOnly() }

// overdueAfter is the count of an account that is due in this block. The grace is the book's time to
// take a position, so it stands still while liquidations wait. But the count is never 0: see mayBeBankrupt.
func (d *Draft) overdueAfter(before uint32) uint32 {
	if d.liquidationsWait() {
		return max(before, 1)
	}
	return min(before, d.rules.LiquidationGrace) + 1
}

// A pool is an account's cross pool or one of its isolated positions.
type pool struct {
	trader   *Trader
	isolated bool
	market   unit.Market // if isolated
}

func (t *Trader) poolOf(p *margin.Position) pool {
	if p.Isolated {
		return pool{t, true, p.Market}
	}
	return pool{trader: t}
}

func (p pool) health() margin.Health {
	if p.isolated {
		position := p.trader.account.position(p.market)
		return position.Health(&p.trader.draft.markets[p.market].mark)
	}
	return p.trader.cross
}

// closable is the pool's positions whose index is fresh, largest maintenance margin first.
func (p pool) closable() []margin.Position {
	markets := p.trader.draft.markets
	var positions []margin.Position
	for _, position := range p.trader.account.positions {
		if position.Size != 0 && !markets[position.Market].stale && p.trader.poolOf(&position) == p {
			positions = append(positions, position)
		}
	}
	weight := func(p *margin.Position) wide.Int { return markets[p.Market].mark.MaintenanceOf(p.Lots()) }
	slices.SortStableFunc(positions, func(a, b margin.Position) int { return weight(&b).Cmp(weight(&a)) })
	return positions
}

// duePools finds the pools to liquidate, in order, and counts each account's wait.
func (d *Draft) duePools() []pool {
	suspects := slices.Clone(d.survey().suspects)
	for _, t := range d.edited {
		if d.anyDue(t.account) {
			suspects = append(suspects, t.address)
		}
	}
	slices.SortFunc(suspects, compareAddresses)
	var found []pool
	for _, address := range slices.Compact(suspects) {
		t := d.Trader(address)
		pools := t.duePools()
		if len(pools) > 0 {
			t.edit().overdue = d.overdueAfter(t.account.overdue)
		} else if t.account.overdue > 0 {
			t.edit().overdue = 0
		}
		found = append(found, pools...)
	}
	return worstFirst(found)
}

// worstFirst sorts pools by their ratio of equity to maintenance margin, and keeps the order of equals.
func worstFirst(pools []pool) []pool {
	type ranked struct {
		pool
		ratio wide.Int
		place int
	}
	ranks := make([]ranked, len(pools))
	for i, p := range pools {
		h := p.health()
		ranks[i] = ranked{p, wide.Floor(h.Equity, margin.Million, h.Maintenance), i}
	}
	slices.SortFunc(ranks, func(a, b ranked) int { return cmp.Or(a.ratio.Cmp(b.ratio), a.place-b.place) })
	for i := range ranks {
		pools[i] = ranks[i].pool
	}
	return pools
}

// anyDue reports whether any of a's pools is below maintenance. It can run for
// every account in a block, and so works out nothing else.
func (d *Draft) anyDue(a *Account) bool {
	cross := a.balance
	for i := range a.positions {
		p := &a.positions[i]
		if excess := p.Excess(&d.markets[p.Market].mark); !p.Isolated {
			cross = cross.Add(excess)
		} else if excess.Negative() {
			return true
		}
	}
	return cross.Negative()
}

// duePools is t's pools that are due and have a position to close.
func (t *Trader) duePools() []pool {
	return slices.DeleteFunc(t.pools(), func(p pool) bool { return !p.health().Due() || len(p.closable()) == 0 })
}

// pools is t's cross pool, and then the others by market.
func (t *Trader) pools() []pool {
	pools := []pool{{trader: t}}
	for i := range t.account.positions {
		if p := &t.account.positions[i]; p.Isolated {
			pools = append(pools, t.poolOf(p))
		}
	}
	return pools
}

// A Liquidation is one position on offer to the book, much like an IOC order.
// It is valid only during the call that it is passed to.
type Liquidation struct {
	Account unit.Address
	Market  unit.Market
	Side    unit.Side  // on which the account trades
	Limit   unit.Ticks // the worst price that it takes; each fill sets it anew

	trader *Trader
	end    int // the block's count of fills at which to stop
}

func newLiquidation(t *Trader, p *margin.Position, end int) *Liquidation {
	l := &Liquidation{Account: t.address, Market: p.Market, Side: p.ClosingSide(), trader: t, end: end}
	l.setLimit()
	return l
}

// setLimit lets each lot lose, against the index, no more than its share of the pool's
// spare equity. So a liquidation stops at the bankruptcy price, and never costs the fund anything.
func (l *Liquidation) setLimit() {
	s := l.trader.stake(l.Market)
	m, health := s.market, s.health()
	reach := m.shareOfIndex(m.spec.MaintenanceMargin)
	if spare := s.spareEquity(); spare.Less(health.Maintenance) {
		reach = unit.Ticks(wide.Floor(wide.Of(reach), spare, health.Maintenance).Int64())
	}
	reach = min(reach, m.band)
	if l.Side == unit.Sell {
		reach = -reach
	}
	l.Limit = m.index + reach
}

// spareEquity is what a liquidation may cost the pool by its prices. The maker may be the owner's
// friend, so it leaves out what stale positions could lose, and the last of the account's money.
func (s *stake) spareEquity() wide.Int {
	spare := s.health().Equity
	if !s.position.Isolated && s.trader.draft.anyStale {
		spare = spare.Sub(s.trader.staleValue())
	}
	return wide.Max(wide.Min(spare, s.aboveDust()), wide.Zero)
}

// Wants reports whether more is to be closed.
func (l *Liquidation) Wants() bool {
	s := l.trader.stake(l.Market)
	return len(l.trader.draft.fills) < l.end && s.position.Size != 0 && s.health().Shortfall().Remains()
}

// Fill takes up to available lots from a resting order, and returns how many. A
// refusal is the maker's fault. No lots and no refusal mean that the
// liquidation goes no further: it is done, or the price is past its limit, or
// the block has no room for the maker's request.
func (l *Liquidation) Fill(maker *envelope.Excerpt, available unit.Lots) (unit.Lots, refusal.Code) {
	d, price := l.trader.draft, maker.Action.Order.Price
	if !l.Wants() || !l.Side.Accepts(l.Limit, price) || !d.requests.fit(wholeBlock, maker.Request) {
		return 0, refusal.None
	}
	if code := d.checkLive(d.Trader(maker.Account), maker, false); code != refusal.None {
		return 0, code
	}
	taker := l.trader.stake(l.Market)
	m := taker.market
	cost := margin.LotValue(m.spec, m.slippage(l.Side, min(price, m.maxPrice))) + d.liquidationFee(m)
	size := min(available, taker.health().Shortfall().Close(&m.mark, cost, taker.position.Lots()))

	var resting leg
	if code := d.checkMaker(&resting, maker, size, l.Account, l.Market, l.Side); code != refusal.None {
		return 0, code
	}
	if code := resting.try(size, price, max(m.spec.MakerFee, 0)); code != refusal.None {
		return 0, code
	}
	fee := taker.close(size, price, wide.Product(size, d.liquidationFee(m)))
	taker.store()
	l.setLimit()
	d.collectCharge(m, fee)
	d.record(
		block.Match{Kind: block.Liquidation, Size: size, Maker: d.settle(&resting, size), Account: l.Account},
		block.Fill{Market: l.Market, TakerSide: l.Side, Price: price, Maker: resting.party(), Taker: block.Party{Account: l.Account, Fee: fee.Micros()}},
	)
	d.collect(m, resting.fee)
	return size, refusal.None
}

// collectCharge gives the fund what a pool has paid for being closed by force.
func (d *Draft) collectCharge(m *market, charge wide.Int) {
	m.paidIn = m.paidIn.Add(charge)
	d.insurance = d.insurance.Add(charge)
}

// liquidationFee is the fee on one lot.
func (d *Draft) liquidationFee(m *market) unit.Micros {
	return margin.Share(wide.Of(m.mark.Value), d.rules.LiquidationFee).Micros()
}

// close reduces the position by force and charges the pool, but no more than its
// equity. So if that is negative the charge is too, and makes the pool whole. It
// returns what it charged.
func (s *stake) close(size unit.Lots, price unit.Ticks, charge wide.Int) wide.Int {
	s.trade(s.position.ClosingSide().Signed(size), price)
	charge = wide.Min(charge, s.health().Equity)
	s.credit(charge.Neg())
	return charge
}
