package checker

// This file serves the queue of requests to vaults, which follows a block's liquidations, and checks the fills that close positions for a withdrawal.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// serveVaults takes from c.fills those that are for withdrawals.
func (c *closing) serveVaults() {
	c.vaultsAt = c.height
	for len(c.queue) > 0 && c.queue[0].due <= c.time && (c.withdrawalsClosed < 4 || !c.hasProtocol5()) {
		t := c.queue[0]
		c.queue = c.queue[1:]
		isDistribution := t.holder == unit.Address{}
		if isDistribution && !c.distribute(t.vault) || !isDistribution && !c.serve(t.vault, t.holder, c) {
			c.enqueue(t.vault, t.holder, unit.Second)
		}
	}
}

// closeForWithdrawal sets r's cost and the most that may leave. It reports false if r must wait for another block.
func (c *closing) closeForWithdrawal(v *vault, r *redemption, mostCost unit.Decimal, h *stake, isCalm bool) bool {
	asked := h.asked
	if v.oldestExit != 0 && v.oldestExit < asked {
		return false
	}
	if v.lastClosedForWithdrawalAt == c.height || c.liquidations > maxLiquidations*3/4 {
		v.oldestExit = asked
		return false
	}
	v.lastClosedForWithdrawalAt = c.height
	c.withdrawalsClosed++
	wanted, held := map[unit.Market]unit.Lots{}, map[unit.Market]unit.Lots{}
	before, left := c.standing(v.account), map[unit.Market]unit.Lots{}
	var leftInAll unit.Lots
	var notional unit.Micros
	for _, p := range v.positions {
		if c.markets[p.market].stale {
			continue
		}
		left[p.market] = unit.Lots(partRoundedUp(bigOf(abs(p.size)), r.shares, v.shares).Int64())
		wanted[p.market], held[p.market] = left[p.market], abs(p.size)
		leftInAll += left[p.market]
		notional += unit.Micros(left[p.market]) * c.markets[p.market].lot
	}
	for ; c.next < len(c.fills) && c.fills[c.next].IsForWithdrawal() && c.fills[c.next].Taker.Account == v.address; c.next++ {
		if f := &c.fills[c.next]; c.known(c.height, f) {
			left[f.Market], leftInAll = left[f.Market]-f.Size, leftInAll-f.Size
			c.expect(OnlyDue, left[f.Market] >= 0, c.height, "fill %d, %+v, closes more than a withdrawal's share", c.next, *f)
			c.exitFill(c.next, f)
		}
	}
	after := c.standing(v.account)
	r.cost = max(0, before.equity-after.equity)
	c.expect(Fees, r.cost <= shareOf(v.worth(r.shares, r.value), mostCost), c.height, "closing positions for a withdrawal from %v cost %v", v.address, r.cost)

	mayCost := shareOf(v.worth(r.shares, r.value), mostCost)
	if c.hasProtocol5() {
		if h.mustClose || !isCalm {
			r.most = 0
		}
		c.checkOneFraction(v, r, mostCost, held, wanted, left)
		return true
	}
	c.checkLeftOpen(v, left, unit.Decimal(scaled(mayCost, unit.Micros(unit.Million), max(notional, 1))))

	r.most = after.equity - after.maintenance
	if leftInAll > 0 { // What stays must be as well backed as it was.
		cover := func(s standing) unit.Micros { return s.equity - max(0, s.unrealised) }
		inProportion := func(amount unit.Micros) unit.Micros { return -scaled(-amount, after.maintenance, before.maintenance) }
		r.most = min(after.equity-inProportion(before.equity), cover(after)-inProportion(max(0, cover(before))))
	}
	r.most = max(r.most, c.vaultSpare(v))
	var swing unit.Micros
	for _, p := range v.positions {
		swing += c.markets[p.market].swing(left[p.market], p.size > 0)
	}
	if !isCalm && swing > shareOf(v.worth(r.shares, r.value), calm) {
		r.most = 0
	}
	return true
}

// checkOneFraction finds the shares that a withdrawal's fills stand for, and requires that each market has closed just their lots.
// The maps have the vault's lots before, the withdrawal's share of those, and what is left of that share.
func (c *closing) checkOneFraction(v *vault, r *redemption, mostCost unit.Decimal, held, wanted, left map[unit.Market]unit.Lots) {
	valueOf := func(m unit.Market) unit.Micros { return unit.Micros(wanted[m]) * c.markets[m].lot }
	markets := slices.SortedFunc(maps.Keys(held), func(a, b unit.Market) int { return cmp.Or(cmp.Compare(valueOf(a), valueOf(b)), cmp.Compare(a, b)) })
	shares, mayCost := r.shares, scaled(v.worth(r.shares, r.value), mostCost, unit.Million)
	var notional unit.Micros
	var limiting []unit.Market // all but the specks
	for _, m := range markets {
		if notional += valueOf(m); notional <= mayCost/2 && r.shares.Cmp(v.shares) < 0 {
			continue
		}
		limiting = append(limiting, m)
		if covered := part(bigOf(wanted[m]-left[m]), v.shares, bigOf(held[m])); covered.Cmp(shares) < 0 {
			shares = covered
		}
	}
	for _, m := range markets {
		unsold := unit.Lots(partRoundedUp(bigOf(held[m]), shares, v.shares).Int64()) - (wanted[m] - left[m])
		c.expect(OnlyDue, unsold >= 0, c.height, "a withdrawal from %v closed a greater fraction of market %d than of another", v.address, m)
		r.cost += unit.Micros(unsold) * c.markets[m].lot
	}
	// With nothing closed, a thin book may have offered less than was spare.
	if shares.Cmp(r.shares) < 0 && (shares.Sign() > 0 || r.most == 0) {
		perLot := unit.Decimal(scaled(mayCost/2, unit.Micros(unit.Million), max(notional, 1)))
		isExhausted := func(m unit.Market) bool { return c.takerOfMore(v, m, perLot) == nil }
		c.expect(AllDue, slices.ContainsFunc(limiting, isExhausted), c.height, "a withdrawal from %v left its share open, though every market would take more", v.address)
	}
	if shares.Sign() > 0 && v.worth(shares, r.value)-r.cost < r.most {
		c.expect(OnlyDue, maps.Equal(wanted, left), c.height, "a withdrawal from %v closed positions, though the spare margin would pay more", v.address)
		r.cost = 0
	} else if shares.Sign() > 0 || r.most == 0 {
		r.shares, r.most = shares, v.worth(shares, r.value)
		c.expect(Fees, r.cost <= shareOf(r.most, mostCost), c.height, "closing positions for %v of %v cost %v", r.most, v.address, r.cost)
	}
}

// checkLeftOpen requires that no order still rests which would have closed more of a withdrawal's share, for half of what a lot may cost.
func (c *closing) checkLeftOpen(v *vault, left map[unit.Market]unit.Lots, mayCost unit.Decimal) {
	for m, lots := range left {
		if o := c.takerOfMore(v, m, mayCost); lots > 0 {
			c.expect(AllDue, o == nil, c.height, "a withdrawal from %v left its share open, though %v would take it", v.address, o)
		}
	}
}

// takerOfMore is such an order in one market, or nil.
func (c *closing) takerOfMore(v *vault, market unit.Market, mayCost unit.Decimal) *order {
	i := slices.IndexFunc(v.positions, func(p position) bool { return p.market == market && p.size != 0 })
	if i < 0 || c.resting == nil || c.liquidations >= maxLiquidations {
		return nil
	}
	m, side := &c.markets[market], unit.Sell
	if v.positions[i].size < 0 {
		side = unit.Buy
	}
	limit := m.index + unit.Ticks(side.Signed(1))*m.reach(min(mayCost, m.MaintenanceMargin)/2-m.TakerFee)
	if o := c.resting.best(market, side.Opposite()); o != nil && side.Accepts(limit, o.price) {
		return o
	}
	return nil
}

func (c *closing) exitFill(sequence int, f *block.Fill) {
	m := &c.markets[f.Market]
	c.meetMaker(sequence, f)
	fee := scaled(unit.Micros(f.Size)*m.value(f.Price), c.takerRate(m, c.volumeOf(f.Taker.Account)), unit.Million)
	c.expect(Fees, f.Taker.Fee == fee, c.height, "fill %d charges the vault %v %v, not %v", sequence, f.Taker.Account, f.Taker.Fee, fee)
	_, reduced := c.settle(c.height, sequence, f, f.Taker, f.TakerSide)
	c.expect(OnlyDue, reduced, c.height, "fill %d, %+v, is for a withdrawal, and does not reduce", sequence, *f)
	c.shareFees(m, f.Taker.Fee)
	c.took[c.pool(f.Maker.Account, f.Market)] = true
	c.Effects[ClosedForWithdrawal]++
}
