package checker

// This file is "The backstop" of internal/core/ledger/doc.go.

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type backstop struct {
	*account // its cross pool
	terms    *genesis.Backstop
}

// backstopAt has no account unless a decree has named one, which has agreed.
func (l *accounts) backstopAt(h unit.Height) backstop {
	terms := l.charters.TermsAt(h).Backstop
	if terms == nil || !l.mayTrade(l.account(terms.Account), genesis.BackstopKey) {
		return backstop{}
	}
	return backstop{l.account(terms.Account), terms}
}

// isClerksConsent reports whether x is the one account action that no record has: the clerk is the lab's backstop.
func (c *checker) isClerksConsent(x *envelope.Excerpt) bool {
	namesBackstop := func(d workload.Decree) bool { return d.Backstop != 0 }
	return x.Account == c.clerk && x.Signer == c.clerk && slices.ContainsFunc(c.Workload.Decrees, namesBackstop) &&
		x.Action.Kind == envelope.GrantKey && x.Action.Account.Address == genesis.BackstopKey
}

// reducesBy reports whether lots that another closes on some side would only reduce a's position.
func (a *account) reducesBy(market unit.Market, closing unit.Side, lots unit.Lots) bool {
	return lots <= closing.Signed(a.position(market).size)
}

// hasRoom reports whether the backstop may take lots that another closes on some side.
func (l *accounts) hasRoom(b backstop, market unit.Market, closing unit.Side, lots unit.Lots) bool {
	if b.account == nil || b.settings[market].isolated {
		return false
	}
	m, held := &l.markets[market], b.position(market).size
	initialOf := func(size unit.Lots) unit.Micros {
		if size == 0 {
			return 0
		}
		_, initial := m.margins(abs(size), b.leverage(market))
		return max(initial, m.volatility(size))
	}
	after, s := held-closing.Signed(lots), l.standing(b.account)
	isWithinCap := unit.Micros(abs(after))*m.lot <= b.terms.CapIn(market)
	canMargin := s.initial-initialOf(held)+initialOf(after) <= scaled(s.equity, b.terms.MarginShare, unit.Million)
	return b.reducesBy(market, closing, lots) || isWithinCap && canMargin
}

// isTakeover is false for a fill that could have been the backstop's as an ordinary counterparty.
func (c *closing) isTakeover(f *block.Fill) bool {
	b := c.backstop
	if b.account == nil || f.Kind != block.Deleverage || c.pool(f.Maker.Account, f.Market) != b.account {
		return false
	}
	return f.Price != c.markets[f.Market].index || !b.reducesBy(f.Market, f.TakerSide, f.Size)
}

// takeOver applies and checks a fill that gives a due pool's lots to the backstop.
func (c *closing) takeOver(sequence int, f *block.Fill) {
	m, a := &c.markets[f.Market], c.pool(f.Taker.Account, f.Market)
	before, atIndex := c.standing(a), *f
	atIndex.Price = m.index
	grounds := c.grounds(&atIndex, a, before)
	c.checkSize(sequence, &atIndex, a, before)
	c.offers[a], c.turnMarket = c.offersOf(a), math.MaxUint16 // What the backstop leaves is sized anew.
	c.expect(Margin, c.hasRoom(c.backstop, f.Market, f.TakerSide, f.Size), c.height,
		"fill %d, %+v, takes the backstop beyond its cap or its margin: %+v", sequence, *f, c.standing(c.backstop.account))

	charge, tickOfAll := unit.Micros(f.Size)*m.perLot(c.rules.LiquidationFee), unit.Micros(f.Size)*m.value(1)
	earned := scaled(min(charge, c.spare(a)), c.backstop.terms.FeeShare, unit.Million)
	discount := min(unit.Ticks(earned/tickOfAll), m.reach(m.Band))
	price := m.index + unit.Ticks(f.TakerSide.Signed(1))*discount

	c.settle(c.height, sequence, f, f.Maker, f.TakerSide.Opposite())
	after, reduced := c.settle(c.height, sequence, f, f.Taker, f.TakerSide)
	c.insurance += f.Taker.Fee
	m.paidIn += f.Taker.Fee
	c.expect(OnlyDue, grounds && reduced, c.height, "fill %d, %+v, has no grounds: %+v, overdue by %d blocks", sequence, *f, before, c.overdue[a.address])
	charge = min(charge-unit.Micros(discount)*tickOfAll, after.equity+f.Taker.Fee)
	c.expect(Fees, f.Price == price && f.Taker.Fee == charge && f.Maker.Fee == 0, c.height,
		"fill %d, %+v, should be at %d and charge %v", sequence, *f, price, charge)
	c.closed[a], c.took[c.backstop.account], c.waits.closed[a] = true, true, true
	c.hasPassedBackstop = true
	c.takeovers++
}

// checkBackstopWasFull is for a fill that deleverages a winner. It judges only the block's first forced fill, since later ones change the room.
func (c *closing) checkBackstopWasFull(sequence int, f *block.Fill) {
	if b := c.backstop; !c.hasPassedBackstop && b.account != nil && f.Maker.Account != b.address && f.Taker.Account != b.address {
		c.expect(OnlyDue, !c.hasRoom(b, f.Market, f.TakerSide, 1), c.height, "fill %d, %+v, deleverages a winner, though the backstop had room", sequence, *f)
	}
	c.hasPassedBackstop = true
}

// isWorkingOff is false for a fill that liquidates the backstop as it would anyone.
func (c *closing) isWorkingOff(f *block.Fill) bool {
	b := c.backstop.account
	if b == nil || f.Kind != block.Liquidation || c.pool(f.Taker.Account, f.Market) != b {
		return false
	}
	return !c.listed[b] || !c.closed[b] && !c.standing(b).due()
}

// workOff applies and checks a fill that sells some of the backstop's position to the book.
func (c *closing) workOff(sequence int, f *block.Fill) {
	m := &c.markets[f.Market]
	isNear := f.TakerSide.Accepts(m.index+unit.Ticks(f.TakerSide.Signed(1))*m.reach(c.backstop.terms.Slippage), f.Price)
	isAffordable := f.TakerSide.Accepts(c.limit(c.backstop.account, m, f.TakerSide), f.Price)
	c.meetMaker(sequence, f)
	_, reduced := c.settle(c.height, sequence, f, f.Taker, f.TakerSide)
	c.expect(OnlyDue, reduced && isNear && isAffordable && m.mayLiquidate(), c.height,
		"fill %d, %+v, is not one by which the backstop may work off, at an index of %d", sequence, *f, m.index)
	c.expect(Fees, f.Taker.Fee == 0, c.height, "fill %d charges the backstop %v", sequence, f.Taker.Fee)
	c.took[c.pool(f.Maker.Account, f.Market)] = true
	c.workedOff++
}
