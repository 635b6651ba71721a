package checker

// This file serves the queue of requests to vaults, which follows a block's liquidations, and checks the fills that close positions for a withdrawal.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// serveVaults takes from c.fills those that are for withdrawals.
func (c *closing) serveVaults() {
	for len(c.queue) > 0 && c.queue[0].due <= c.time {
		t := c.queue[0]
		c.queue = c.queue[1:]
		isDistribution := t.holder == unit.Address{}
		if isDistribution && !c.distribute(t.vault) || !isDistribution && !c.serve(t.vault, t.holder, c) {
			c.enqueue(t.vault, t.holder, unit.Second)
		}
	}
}

// closeForWithdrawal sets r's cost and the most that may leave. It reports false if r must wait for another block.
func (c *closing) closeForWithdrawal(v *vault, r *redemption, mostCost unit.Decimal, asked unit.Time, isCalm bool) bool {
	if v.oldestExit != 0 && v.oldestExit < asked {
		return false
	}
	if v.lastClosedForWithdrawalAt == c.height || c.liquidations > maxLiquidations*3/4 {
		v.oldestExit = asked
		return false
	}
	v.lastClosedForWithdrawalAt = c.height
	before, left := c.standing(v.account), map[unit.Market]unit.Lots{}
	var leftInAll unit.Lots
	var notional unit.Micros
	for _, p := range v.positions {
		if c.markets[p.market].stale {
			continue
		}
		left[p.market] = unit.Lots(partRoundedUp(bigOf(abs(p.size)), r.shares, v.shares).Int64())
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

// checkLeftOpen requires that no order still rests which would have closed more of a withdrawal's share, for half of what a lot may cost.
func (c *closing) checkLeftOpen(v *vault, left map[unit.Market]unit.Lots, mayCost unit.Decimal) {
	for _, p := range v.positions {
		if left[p.market] <= 0 || c.resting == nil || c.liquidations >= maxLiquidations {
			continue
		}
		m, side := &c.markets[p.market], unit.Sell
		if p.size < 0 {
			side = unit.Buy
		}
		limit := m.index + unit.Ticks(side.Signed(1))*m.reach(min(mayCost, m.MaintenanceMargin)/2-m.TakerFee)
		o := c.resting.best(p.market, side.Opposite())
		c.expect(AllDue, o == nil || !side.Accepts(limit, o.price), c.height, "a withdrawal from %v left its share open, though %v would take it", v.address, o)
	}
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
