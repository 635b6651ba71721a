package checker

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxLiquidations bounds one block's liquidation fills, in docs/trading.md.
const maxLiquidations = 4096

// A closing is the part of a block after its trades.
type closing struct {
	*accounts
	height unit.Height
	listed map[*account]bool // due after the trades
	// The accounts whose positions were taken by force, and those that took them.
	closed, took map[*account]bool
	liquidations int

	// Whom the last deleveraging was of, and twice the shortfall that its turn has yet to make up.
	turn      *account
	shortfall unit.Micros
}

// liquidate applies and checks the fills that follow a block's trades.
func (l *accounts) liquidate(b *contents, trades int, resting *book) {
	c := closing{accounts: l, height: b.height, listed: map[*account]bool{}, closed: map[*account]bool{}, took: map[*account]bool{}}
	var due [parts][]*account
	inParts(func(part int) {
		for _, a := range share(l.all, part) {
			if l.liable(a) {
				due[part] = append(due[part], a)
				a.overdue++
			} else {
				a.overdue = 0
			}
		}
	})
	for _, a := range slices.Concat(due[:]...) {
		c.listed[a] = true
	}
	for i := trades; i < len(b.fills); i++ {
		if l.known(b.height, &b.fills[i]) {
			c.fill(i, &b.fills[i])
		}
	}
	if c.liquidations >= min(maxLiquidations, (block.MaxMatches-trades)/2) {
		resting = nil // the block could take no more from it
	}
	for a := range c.listed {
		c.checkDealtWith(a, resting, block.MaxMatches-len(b.fills))
	}
}

// liable reports whether a is due, with a position in a market that is not stale.
func (l *accounts) liable(a *account) bool {
	if !l.standing(a).due() {
		return false
	}
	for i, p := range a.positions {
		if p.size != 0 && !l.markets[i].stale {
			return true
		}
	}
	return false
}

// limit is the worst price at which a liquidation trades on a side.
func (m *market) limit(side unit.Side) unit.Ticks {
	return m.index + unit.Ticks(side.Signed(1))*m.reach(min(m.MaintenanceMargin, m.Band))
}

func (c *closing) fill(sequence int, f *block.Fill) {
	m, a, maker := &c.markets[f.Market], c.account(f.Taker.Account), c.account(f.Maker.Account)
	before := c.standing(a)
	grounds := c.grounds(f, a, before)
	c.checkSize(sequence, f, a, before)
	if f.Kind == block.Deleverage {
		left, reduced := c.settle(c.height, sequence, f, f.Maker, f.TakerSide.Opposite())
		grounds = grounds && reduced
		c.insurance += f.Maker.Fee
		c.checkHaircut(sequence, f, before, left)
	} else {
		c.tradeSide(c.height, sequence, f, f.Maker, f.TakerSide.Opposite(), max(0, m.MakerFee))
		c.shareFees(f.Maker.Fee)
		c.liquidations++
	}
	after, reduced := c.settle(c.height, sequence, f, f.Taker, f.TakerSide)
	c.insurance += f.Taker.Fee
	c.expect(OnlyDue, grounds && reduced, c.height, "fill %d, %+v, has no grounds: index %d, %+v, overdue by %d blocks",
		sequence, *f, m.index, before, a.overdue)
	charge := min(unit.Micros(f.Size)*m.perLot(c.Genesis.Rules.LiquidationFee), after.equity+f.Taker.Fee)
	c.expect(Fees, f.Taker.Fee == charge, c.height, "fill %d charges %v %v, not %v", sequence, a.address, f.Taker.Fee, charge)
	c.closed[a], c.took[maker] = true, true
}

// checkSize checks that f closes no lot more than is needed to restore a, which stands as s.
func (c *closing) checkSize(sequence int, f *block.Fill, a *account, s standing) {
	m, shortfall := &c.markets[f.Market], 3*s.maintenance-2*s.equity
	loss := m.value(f.Price-m.index) * unit.Micros(f.TakerSide.Signed(1))
	gain := 3*m.maintenance - 2*(m.perLot(c.Genesis.Rules.LiquidationFee)+loss)
	if f.Kind == block.Deleverage {
		if c.turn != a {
			c.turn, c.shortfall = a, 3*s.maintenance-2*max(0, s.equity)
		}
		shortfall = c.shortfall
		c.shortfall -= unit.Micros(f.Size) * gain
	}
	c.expect(OnlyDue, gain <= 0 || unit.Micros(f.Size-1)*gain < shortfall, c.height,
		"fill %d, %+v, closes more than it must: each lot makes up %v of %v", sequence, *f, gain/2, shortfall/2)
}

// checkHaircut checks that the counterparty of a deleveraging pays only for a bankrupt, and only
// what the fund cannot; and that it is paid only what makes it whole.
func (c *closing) checkHaircut(sequence int, f *block.Fill, takerBefore, makerAfter standing) {
	haircut, fund := f.Maker.Fee, c.insurance+f.Taker.Fee
	c.expect(Fees, haircut == 0 || haircut > 0 && takerBefore.equity <= 0 && fund <= 0 || haircut < 0 && makerAfter.equity == 0, c.height,
		"fill %d takes a haircut of %v for an account with %v, and leaves the fund with %v", sequence, haircut, takerBefore.equity, fund)
}

// grounds reports whether f may take a's position, a standing as s.
func (c *closing) grounds(f *block.Fill, a *account, s standing) bool {
	m := &c.markets[f.Market]
	// Its turn starts only if it is still due, and ends at 1.5 times maintenance.
	owing := c.listed[a] && (s.due() || c.closed[a] && 2*s.equity < 3*s.maintenance)
	switch f.Kind {
	case block.Liquidation:
		return owing && !m.stale && f.TakerSide.Accepts(m.limit(f.TakerSide), f.Price)
	case block.Deleverage:
		// Its size is fixed before its first fill. And one that took a position but could
		// not pay its haircut joins the list.
		ripe := c.closed[a] || c.took[a] && s.due() || owing && c.pastGrace(a, s)
		return ripe && !m.stale && f.Price == m.index
	}
	return false
}

func (c *closing) pastGrace(a *account, s standing) bool {
	return s.equity <= 0 || a.overdue > c.Genesis.Rules.LiquidationGrace
}

// checkDealtWith checks that a listed account is due no longer, or that the block could do
// no more for it, given the book that it left and its room for more fills.
func (c *closing) checkDealtWith(a *account, resting *book, room int) {
	if !c.fails(AllDue, !c.liable(a) || c.took[a]) { // what it took may have made it due anew
		return
	}
	s := c.standing(a)
	if c.pastGrace(a, s) && room > block.MaxMatches/2 {
		c.broke(AllDue, c.height, "%v was not deleveraged: %+v, overdue by %d blocks", a.address, s, a.overdue)
	} else if o := c.buyer(a, s, resting); o != nil {
		c.broke(AllDue, c.height, "%v is left due, with %+v, though %v would take its position", a.address, s, o)
	}
}

// buyer is a resting order that could take some position of a's with no help from the fund, or nil.
func (c *closing) buyer(a *account, s standing, resting *book) *order {
	for i, p := range a.positions {
		m, side := &c.markets[i], unit.Sell
		if resting == nil || p.size == 0 || m.stale {
			continue
		}
		if p.size < 0 {
			side = unit.Buy
		}
		o := resting.best(unit.Market(i), side.Opposite())
		if o != nil && side.Accepts(m.limit(side), o.price) && s.equity >= unit.Micros(abs(p.size))*m.value(abs(o.price-m.index)) {
			return o
		}
	}
	return nil
}
