package checker

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxLiquidations bounds one block's liquidation fills, in internal/core/ledger/doc.go.
const maxLiquidations = 4096

// liquidationShare bounds a block's list of due pools, and the fills that it makes for them.
func (l *accounts) liquidationShare(h unit.Height) (pools, fills int) {
	if l.Genesis.IsProtocol1(h) {
		return block.MaxMatches, block.MaxMatches
	}
	return 16_384, 32_768
}

// A closing is the part of a block after its trades.
type closing struct {
	*accounts
	height  unit.Height
	fills   []block.Fill      // of the whole block
	next    int               // the first of those that is yet to be applied
	resting *book             // as the block leaves it, or nil
	listed  map[*account]bool // due after the trades
	// The accounts whose positions were taken by force, and those that took them.
	closed, took      map[*account]bool
	liquidations      int
	withdrawalsClosed int                          // those from vaults that have had their turn at the book
	offers            map[*account][]positionOffer // of the closed accounts

	backstop          backstop
	hasPassedBackstop bool // some pool has had its turn with it

	// The position that the last deleveraging was of, and how many more of its lots may go.
	turn       *account
	turnMarket unit.Market
	turnLots   unit.Lots
}

// A positionOffer is one position's turn at the book. Each has one turn in a block, so what counts is the
// limit that it had when the turn ended. Closing the account's later positions may well widen that limit.
type positionOffer struct {
	market unit.Market
	side   unit.Side // on which the account trades
	limit  unit.Ticks
}

// liquidate applies and checks the fills that follow a block's trades.
func (l *accounts) liquidate(b *contents, trades int, resting *book) {
	c := closing{
		accounts: l, height: b.height, fills: b.fills, next: trades, backstop: l.backstopAt(b.height), offers: map[*account][]positionOffer{},
		listed: map[*account]bool{}, closed: map[*account]bool{}, took: map[*account]bool{},
	}
	for _, a := range l.listDue(b.height) {
		c.listed[a] = true
	}
	c.applyWhile(func(f *block.Fill) bool {
		return f.Kind == block.Liquidation && c.listed[l.pool(f.Taker.Account, f.Market)]
	})
	c.resting = resting
	c.serveVaults()
	c.applyWhile(func(*block.Fill) bool { return true })
	last := block.MaxMatches + b.unmatched()
	if c.liquidations >= min(maxLiquidations, (last-trades)/2) {
		resting = nil // the block could take no more from it
	}
	_, share := l.liquidationShare(b.height)
	room := min(trades+share, last) - len(b.fills)
	l.expect(OnlyDue, room >= 0, b.height, "%d fills close positions by force, which is over the block's share", len(b.fills)-trades)
	for a := range c.listed {
		c.checkDealtWith(a, resting, room)
	}
}

func (c *closing) applyWhile(test func(*block.Fill) bool) {
	for ; c.next < len(c.fills) && test(&c.fills[c.next]); c.next++ {
		switch i, f := c.next, &c.fills[c.next]; {
		case !c.known(c.height, f):
		case c.isTakeover(f):
			c.takeOver(i, f)
		case c.isWorkingOff(f):
			c.workOff(i, f)
		default:
			c.fill(i, f)
		}
	}
}

// listDue finds the pools to liquidate, and counts how long each of their accounts has waited.
func (l *accounts) listDue(h unit.Height) []*account {
	due, leftOut := l.worstDue(h)
	waited := l.waitedUnlisted(h)
	l.crowded++
	if !leftOut {
		l.crowded = 0
	}
	overdue := map[unit.Address]uint32{}
	for _, pool := range due {
		overdue[pool.address] = max(l.overdue[pool.address], waited) + 1
	}
	l.overdue = overdue
	return due
}

// holdOverdue is for a block in which liquidations wait. It starts a due account's count, and raises none.
func (l *accounts) holdOverdue(h unit.Height) {
	due, leftOut := l.worstDue(h)
	waited := l.waitedUnlisted(h)
	l.crowded = max(l.crowded, 1)
	if !leftOut {
		l.crowded = 0
	}
	overdue := map[unit.Address]uint32{}
	for _, pool := range due {
		overdue[pool.address] = max(l.overdue[pool.address], waited, 1)
	}
	l.overdue = overdue
}

// waitedUnlisted is the count that a block's listed pools take over from the list, as the last block left that.
func (l *accounts) waitedUnlisted(h unit.Height) uint32 {
	if l.Genesis.IsProtocol1(h) {
		return 0
	}
	return l.crowded
}

// worstDue is the pools that a block lists, and whether more are due.
func (l *accounts) worstDue(h unit.Height) (listed []*account, leftOut bool) {
	due := l.accountsThat(l.liable)
	l.waits.note(due, l.time)
	most, _ := l.liquidationShare(h)
	if len(due) <= most {
		return due, false
	}
	sortPools(due, l.ratio)
	return due[:most], true
}

// ratio is that of a pool's equity to its maintenance margin, in millionths.
func (l *accounts) ratio(a *account) *big.Int {
	standing := l.standing(a)
	ratio := times(standing.equity, int64(unit.Million))
	return ratio.Div(ratio, big.NewInt(int64(max(standing.maintenance, 1))))
}

// accountsThat tests all accounts, several at a time.
func (l *accounts) accountsThat(test func(*account) bool) []*account {
	var found [parts][]*account
	inParts(func(part int) {
		for _, a := range share(l.all, part) {
			if test(a) {
				found[part] = append(found[part], a)
			}
		}
	})
	return slices.Concat(found[:]...)
}

// liable reports whether a is due, with a position in a market that is not stale.
func (l *accounts) liable(a *account) bool {
	if !l.standing(a).due() {
		return false
	}
	for _, p := range a.positions {
		if p.size != 0 && l.markets[p.market].mayLiquidate() {
			return true
		}
	}
	return false
}

// limit is the worst price at which a pool is now liquidated on one side of a market.
func (l *accounts) limit(pool *account, m *market, side unit.Side) unit.Ticks {
	s, spare := l.standing(pool), l.spare(pool)
	reach := m.reach(m.MaintenanceMargin)
	if spare < s.maintenance {
		reach = scaled(reach, spare, s.maintenance)
	}
	if l.staysNearIndex {
		reach = min(reach, m.reach(m.MaintenanceMargin)/2)
	}
	return m.index + unit.Ticks(side.Signed(1))*min(reach, m.reach(m.Band))
}

// spare is the equity that a pool may lose by the prices of its forced fills.
func (l *accounts) spare(pool *account) unit.Micros {
	aboveDust := l.totalEquity(l.account(pool.address)) - l.Genesis.Rules.MinDeposit/10
	return max(0, min(l.standing(pool).equity-l.staleValue(pool), aboveDust))
}

// meetMaker applies and checks the resting order's side of a liquidation.
func (c *closing) meetMaker(sequence int, f *block.Fill) {
	m := &c.markets[f.Market]
	c.shareFees(m, c.tradeSide(c.height, sequence, f, f.Maker, f.TakerSide.Opposite(), max(0, c.makerRate(m, f.Maker.Account))))
	c.liquidations++
}

func (c *closing) fill(sequence int, f *block.Fill) {
	m, a, maker := &c.markets[f.Market], c.pool(f.Taker.Account, f.Market), c.pool(f.Maker.Account, f.Market)
	before := c.standing(a)
	grounds := c.grounds(f, a, before)
	c.checkSize(sequence, f, a, before)
	c.offers[a] = c.offersOf(a)
	if f.Kind == block.Deleverage {
		c.checkBackstopWasFull(sequence, f)
		_, reduced := c.settle(c.height, sequence, f, f.Maker, f.TakerSide.Opposite())
		grounds = grounds && reduced
		c.expect(Fees, f.Maker.Fee == 0, c.height, "fill %d takes a haircut of %v for a solvent account", sequence, f.Maker.Fee)
	} else {
		c.meetMaker(sequence, f)
	}
	after, reduced := c.settle(c.height, sequence, f, f.Taker, f.TakerSide)
	c.insurance += f.Taker.Fee
	m.paidIn += f.Taker.Fee
	c.expect(OnlyDue, grounds && reduced, c.height, "fill %d, %+v, has no grounds: index %d, %+v, overdue by %d blocks",
		sequence, *f, m.index, before, c.overdue[a.address])
	charge := min(unit.Micros(f.Size)*m.perLot(c.rules.LiquidationFee), after.equity+f.Taker.Fee)
	c.expect(Fees, f.Taker.Fee == charge && charge >= 0, c.height, "fill %d charges %v %v, not %v", sequence, a.address, f.Taker.Fee, charge)
	c.closed[a], c.took[maker] = true, true
	c.waits.closed[a] = true
	if f.Kind == block.Liquidation {
		c.setLimitsFrom(f.Market, a)
	}
}

// offersOf lists a's offers in the order of their turns, which is fixed before a's first fill.
func (c *closing) offersOf(a *account) []positionOffer {
	if offers, begun := c.offers[a]; begun {
		return offers
	}
	var offers []positionOffer
	for _, p := range a.positions {
		m := &c.markets[p.market]
		if p.size == 0 || !m.mayLiquidate() {
			continue
		}
		side := unit.Sell
		if p.size < 0 {
			side = unit.Buy
		}
		offers = append(offers, positionOffer{market: p.market, side: side, limit: c.limit(a, m, side)})
	}
	maintenanceOf := func(o positionOffer) unit.Micros {
		maintenance, _ := c.markets[o.market].margins(abs(a.position(o.market).size), 0)
		return maintenance
	}
	slices.SortStableFunc(offers, func(x, y positionOffer) int { return cmp.Compare(maintenanceOf(y), maintenanceOf(x)) })
	return offers
}

// setLimitsFrom follows a liquidation of a in one market. That sets a new limit for the offer in that
// market and for those that are still to come. The earlier ones have had their turns.
func (c *closing) setLimitsFrom(market unit.Market, a *account) {
	offers := c.offers[a]
	for i := range slices.Backward(offers) {
		o := &offers[i]
		o.limit = c.limit(a, &c.markets[o.market], o.side)
		if o.market == market {
			return
		}
	}
}

// checkSize checks that f closes no lot more than is needed to restore a, which stands as s.
func (c *closing) checkSize(sequence int, f *block.Fill, a *account, s standing) {
	m := &c.markets[f.Market]
	loss := m.value(f.Price-m.index) * unit.Micros(f.TakerSide.Signed(1))
	most := m.lotsToRestore(abs(a.position(f.Market).size), s, m.perLot(c.rules.LiquidationFee)+loss)
	if f.Kind == block.Deleverage {
		if c.turn == a && c.turnMarket == f.Market {
			most = c.turnLots
		}
		c.turn = a
		c.turnMarket = f.Market
		c.turnLots = most - f.Size
	}
	c.expect(OnlyDue, f.Size <= most, c.height, "fill %d, %+v, closes more than it must, which is %d lots", sequence, *f, most)
}

// lotsToRestore is how many of the held lots must close, at a cost for each, to bring an
// account that stands as s to 1.5 times its maintenance margin.
func (m *market) lotsToRestore(held unit.Lots, s standing, cost unit.Micros) unit.Lots {
	left, shortfall := held, 3*s.maintenance-2*s.equity // in halves of a micro
	for _, t := range slices.Backward(m.tiers) {
		lots, gain := max(0, left-t.above), 3*t.maintenance-2*cost
		if shortfall <= 0 {
			break
		}
		if gain > 0 {
			lots = min(lots, unit.Lots((shortfall+gain-1)/gain))
		}
		left -= lots
		shortfall -= unit.Micros(lots) * gain
	}
	if maintenance, _ := m.tieredMargins(left, 0); maintenance < m.MinMargin {
		return held
	}
	return held - left
}

// grounds reports whether f may take a's position, a standing as s.
func (c *closing) grounds(f *block.Fill, a *account, s standing) bool {
	m := &c.markets[f.Market]
	// Its turn starts only if it is still due, and ends at 1.5 times maintenance.
	owing := c.listed[a] && (s.due() || c.closed[a] && 2*s.equity < 3*s.maintenance)
	switch f.Kind {
	case block.Liquidation:
		return owing && m.mayLiquidate() && f.TakerSide.Accepts(c.limit(a, m, f.TakerSide), f.Price)
	case block.Deleverage:
		// Each position's size is fixed before its first fill.
		ripe := c.turn == a || owing && c.pastGrace(a, s)
		return ripe && m.mayLiquidate() && f.Price == m.index
	}
	return false
}

func (c *closing) pastGrace(a *account, s standing) bool {
	return s.equity <= 0 || max(c.overdue[a.address], c.crowded) > c.Genesis.Rules.LiquidationGrace
}

// checkDealtWith checks that a listed account is due no longer, or that the block could do
// no more for it, given the book that it left and its room for more fills.
func (c *closing) checkDealtWith(a *account, resting *book, room int) {
	if !c.fails(AllDue, !c.liable(a) || c.took[a]) { // what it took may have made it due anew
		return
	}
	s := c.standing(a)
	if c.pastGrace(a, s) && room > 0 {
		c.broke(AllDue, c.height,
			"%v was not deleveraged: %+v, overdue by %d blocks", a.address, s, c.overdue[a.address])
	} else if o := c.buyer(a, resting); o != nil {
		c.broke(AllDue, c.height, "%v is left due, with %+v, though %v would take its position", a.address, s, o)
	}
}

// buyer is a resting order that could have taken, in its turn, some position that a still holds, or nil.
func (c *closing) buyer(a *account, resting *book) *order {
	if resting == nil || a.vault != nil { // whose cost limit may stop its liquidation sooner
		return nil
	}
	for _, offer := range c.offersOf(a) {
		if a.position(offer.market).size == 0 {
			continue
		}
		o := resting.best(offer.market, offer.side.Opposite())
		if o != nil && offer.side.Accepts(offer.limit, o.price) {
			return o
		}
	}
	return nil
}

// waits measures for how long pools are due.
type waits struct {
	since   map[*account]unit.Time // of those that were due after the last block's trades
	closed  map[*account]bool      // all that have had a position closed by force
	most    int
	longest unit.Time
}

// note takes all the pools that are due after a block's trades. A wait ends with the last block that has the pool among them.
func (w *waits) note(due []*account, now unit.Time) {
	since := make(map[*account]unit.Time, len(due))
	for _, pool := range due {
		since[pool] = cmp.Or(w.since[pool], now)
		w.longest = max(w.longest, now-since[pool])
	}
	w.since, w.most = since, max(w.most, len(due))
}
