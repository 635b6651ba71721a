package checker

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// checkDrops checks the reasons that a block gives for dropping orders, where the record
// can tell. Priority excuses a dropped order, so a false reason would be a way round it.
// The model must be as the block left it, and floor is that of the last reset.
func (l *accounts) checkDrops(b *contents, reported []report, book *book, floor unit.ID) {
	traded := map[unit.Address]bool{}
	for _, f := range b.fills {
		traded[f.Maker.Account], traded[f.Taker.Account] = true, true
	}
	dropped := 0 // from settled markets
	defer func() { l.checkSettledBooks(b.height, book, dropped) }()
	var own []report // the outcomes of the account at hand, which lie together
	for i, r := range reported {
		if i == 0 || r.account != reported[i-1].account {
			end := i + 1
			for end < len(reported) && reported[end].account == r.account {
				end++
			}
			own = reported[i:end]
		}
		if r.Status != block.Dropped || int(r.market) >= len(l.markets) {
			continue
		}
		var fair bool
		switch m := &l.markets[r.market]; {
		case r.Reason == refusal.UnknownMarket:
			fair = m.IsSettled() || int(r.market) >= l.listed
			if r.wasOpen() {
				dropped++
				m.droppedOrders++
			}
		case r.Reason == refusal.OutsideBand:
			fair = abs(r.price-m.index) > m.reach(m.Band) || r.rested == 0 // a taker is blamed for its maker's price
		case r.Reason == refusal.OpenInterestCap:
			fair = r.rested == 0 || !r.side.Accepts(m.index, r.price) // a maker must beat the index
		case r.Reason == refusal.CancelOnly:
			fair = b.Header.CancelOnly
		case r.Reason == refusal.Settling:
			fair = l.awaited[r.account.address] > 0
		case r.Reason == refusal.SelfTrade && r.hasOption(envelope.CancelTaker|envelope.CancelBoth) && !r.wasOpen():
			fair = book == nil || r.account.mayHaveStopped(r.order, b.height)
			l.Effects[TakerStopped]++
		case r.Reason == refusal.SelfTrade:
			// Its owner sent an order that crossed it, or was being liquidated into it.
			fair = l.overdue[r.account.address] > 0 || slices.ContainsFunc(own, func(taker report) bool {
				crosses := taker.market == r.market && taker.side != r.side && taker.side.Accepts(taker.price, r.price)
				return crosses && !taker.isTWAP() && !taker.hasOption(envelope.CancelTaker)
			})
			hasStalePosition := l.staleValue(l.account(r.account.address)) > 0
			metInSilence := l.sliceMayHaveMet(b, r, floor) || m.waitingTriggerMayHaveMet(r, floor, hasStalePosition)
			fair = fair || metInSilence && !book.hadBetterThan(r.order, b.height)
		case r.Reason == refusal.InsufficientMargin && !traded[r.account.address]: // so it stood all block as it does now
			together := append(r.account.restingWith(r.order, b.height), m.approvedAndCrossed(r.order, own)...)
			fair = !l.surelyCovers(l.account(r.account.address), together)
		default:
			l.Excuses[DropNotJudged]++
			continue
		}
		if l.fails(FairDrops, fair) {
			l.broke(FairDrops, b.height, "%v was dropped for %v, which is not so", r.order, r.Reason)
		}
	}
}

// mayHaveStopped reports whether an order of the taker's own account was within its price at some point of this block.
func (t *trader) mayHaveStopped(taker *order, h unit.Height) bool {
	return slices.ContainsFunc(t.orders, func(o filed) bool {
		restedNow := o.rested != 0 && (o.ended == h || o.ended == 0 && !taker.hasOption(envelope.CancelBoth))
		return restedNow && o.market == taker.market && o.side != taker.side && taker.side.Accepts(taker.price, o.price)
	})
}

// restingWith lists o and, if it may rest, the orders that must be able to fill together with it:
// those that its account had on that side of that market at some point of this block.
func (t *trader) restingWith(o *order, h unit.Height) []*order {
	together := []*order{o}
	if !o.timeInForce.Rests() {
		return together
	}
	for _, other := range t.orders {
		restedNow := other.rested != 0 && (other.ended == 0 || other.ended == h && other.end != block.Cancelled)
		if other.order != o && restedNow && other.market == o.market && other.side == o.side {
			together = append(together, other.order)
		}
	}
	return together
}

// approvedAndCrossed lists the orders that may still have held margin when o came to rest, and were dropped in
// their own turns because they crossed. An approved order does that; see internal/core/match/doc.go. Own is the account's
// outcomes in the order in which they came about.
func (m *market) approvedAndCrossed(o *order, own []report) (orders []*order) {
	droppedInItsTurn := o.timeInForce.Rests() && o.rested == 0
	if !droppedInItsTurn {
		return nil
	}
	turn := slices.IndexFunc(own, func(r report) bool { return r.order == o })
	for _, later := range own[turn+1:] {
		sameSide := later.market == o.market && later.side == o.side
		neverRested := later.Status == block.Dropped && later.rested == 0
		if sameSide && neverRested && later.Reason != refusal.InsufficientMargin && m.mayApprove(later.order) {
			orders = append(orders, later.order)
		}
	}
	return orders
}

// mayApprove reports whether an order is of a kind that can be approved, and at a price at which it can.
func (m *market) mayApprove(o *order) bool {
	inBracket := o.terms != nil && o.terms.bracket != nil
	plain := o.timeInForce.Rests() && !o.reduceOnly && !o.hasTrigger() && !inBracket
	slippage := unit.Ticks(o.side.Signed(unit.Lots(o.price - m.index)))
	return plain && slippage <= m.reach(m.Band)
}

// surelyCovers reports whether a could fill all of some orders in one market, at their limits
// and the higher fee, even if every lot added to its risk.
func (l *accounts) surelyCovers(a *account, orders []*order) bool {
	market := orders[0].market
	if a.settings[market].isolated {
		return false // that depends on both pools
	}
	m, s := &l.markets[market], l.standing(a)
	var lots unit.Lots
	var cost unit.Micros
	for _, o := range orders {
		limit := m.limitOf(o)
		fee := shareOf(m.value(max(limit, m.index+m.reach(m.Band))), max(m.MakerFee, m.TakerFee))
		lots += o.size - o.filled
		cost += unit.Micros(o.size-o.filled) * (m.value(abs(limit-m.index)) + fee)
	}
	held := abs(a.position(market).size)
	_, initial := m.margins(held+lots, a.leverage(market))
	_, initialNow := m.tieredMargins(held, a.leverage(market))
	return s.equity-s.initial >= max(initial-initialNow, m.volatility(orders[0].side.Signed(lots)))+cost
}
