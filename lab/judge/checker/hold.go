package checker

// This file is what docs/trading/stops.md says of triggers that are held near the index.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// holdTime is how long a stop or a take-profit is held after it falls due.
const holdTime = 5 * unit.Second

// A hold says whether a trigger is held in the block at hand. Outcomes do not say whether an entry's exit was armed before
// or after a block's triggers had fired. So its time may have begun in that block or in the next.
type hold struct {
	surely, maybe    bool
	earliest, latest unit.Time // at which it fell due, or 0 if it is not due
}

// followHolds brings the hold of every open trigger up to a block.
func (r *replay) followHolds(b *contents, reopening bool) {
	for _, o := range r.orders.reported {
		o.inheritHold()
	}
	for _, reports := range [][]report{r.watched, r.orders.reported} {
		for _, o := range reports {
			if o.hasTrigger() && int(o.market) < len(r.money.markets) {
				r.followHold(b, o.order, reopening)
			}
		}
	}
}

// inheritHold gives a replacement that has just arrived the hold of the old order, if both are on one side of one market.
func (o *order) inheritHold() {
	if o.terms == nil || o.terms.answered {
		return
	}
	if old := o.terms.replaced; old != nil && old.terms != nil && old.market == o.market && old.side == o.side {
		o.terms.hold = old.terms.hold
	}
}

func (r *replay) followHold(b *contents, o *order, reopening bool) {
	h, now := &o.terms.hold, b.Header.Time
	isDue := !o.isTWAP() && !o.isWaiting() && o.isReached(&r.money.markets[o.market])
	if !isDue || b.Header.CancelOnly || r.Genesis.IsProtocol1(b.height) {
		*h = hold{surely: reopening, maybe: reopening}
		return
	}
	h.earliest = cmp.Or(h.earliest, now)
	if !o.mayHaveMissedTriggers(b.height) {
		h.latest = cmp.Or(h.latest, now)
	}
	h.surely = reopening || now < h.earliest+holdTime
	h.maybe = h.surely || now < h.latest+holdTime
}

func (o *order) isHeld() bool { return o.hasTrigger() && o.terms.hold.surely }

// mayWaitForQuotes reports whether o is of a kind that stays armed if it is held and the book cannot fill it.
func (o *order) mayWaitForQuotes() bool {
	isOpenedEntry := o.isEntry() && o.filled > 0
	return o.hasTrigger() && !o.isTWAP() && !isOpenedEntry && o.rested == 0
}

// heldLimit is the worst price at which a trigger or a slice of that side may trade, or come to rest, while it is held.
func (m *market) heldLimit(side unit.Side) unit.Ticks {
	return m.index + unit.Ticks(side.Signed(1))*(m.reach(m.MaintenanceMargin)/2)
}

// checkHeldNearIndex checks that no held trigger or slice has traded or come to rest beyond that limit.
func (r *replay) checkHeldNearIndex(b *contents) {
	for sequence, f := range b.fills {
		if !f.HasBothOrders() {
			continue
		}
		taker := r.trader(f.Taker.Account).order(f.Taker.Order)
		if taker != nil && taker.isHeld() {
			r.expect(Triggers, f.TakerSide.Accepts(r.money.markets[f.Market].heldLimit(f.TakerSide), f.Price), b.height,
				"fill %d of %v is far from the index while it was held", sequence, taker)
		}
	}
	for _, o := range r.orders.reported {
		if o.isHeld() && o.Status == block.Resting {
			r.expect(Triggers, o.side.Accepts(r.money.markets[o.market].heldLimit(o.side), o.price), b.height,
				"%v came to rest far from the index while it was held", o.order)
		}
	}
}

// checkWaitedForQuotes checks that the book has not ended a held trigger by failing to fill it.
func (r *replay) checkWaitedForQuotes(h unit.Height, outcome report) {
	unfilled := outcome.Reason == refusal.NoLiquidity || outcome.Reason == refusal.OutsideBand
	r.expect(Triggers, !unfilled, h, "%v ended with %v while it was held", outcome.order, outcome.Reason)
}

// waitingTriggerMayHaveMet reports whether a due trigger that has stayed armed could have met
// a resting order of the same account. Such a trigger has no outcome unless it trades.
// The last reset has ended every order whose ID is at most floor.
func (m *market) waitingTriggerMayHaveMet(resting report, floor unit.ID, hasStalePosition bool) bool {
	if !resting.timeInForce.Rests() {
		return false
	}
	return slices.ContainsFunc(resting.account.orders, func(o filed) bool {
		staysArmed := o.mayWaitForQuotes() && o.terms.armed != 0 && o.ended == 0 && o.id > floor
		crosses := o.market == resting.market && o.side != resting.side && o.side.Accepts(o.price, resting.price)
		mayWait := hasStalePosition || staysArmed && o.terms.hold.maybe
		return staysArmed && mayWait && crosses && o.isReached(m)
	})
}

// lacksQuotes reports whether o could neither trade nor rest, if it fired into the book as the block left it.
func (r *replay) lacksQuotes(o *order) bool {
	if r.orders.book == nil || int(o.market) >= len(r.money.markets) {
		return false
	}
	m := &r.money.markets[o.market]
	limit := m.heldLimit(o.side)
	if bandEdge := m.index + unit.Ticks(o.side.Signed(1))*m.reach(m.Band); o.side.Accepts(limit, bandEdge) {
		limit = bandEdge
	}
	if o.side.Accepts(limit, o.price) {
		if o.timeInForce.Rests() {
			return false
		}
		limit = o.price
	}
	needed := unit.Lots(1)
	if o.timeInForce == envelope.FOK {
		needed = o.size
	}
	return !r.orders.book.offers(o.market, o.side, limit, needed)
}

func (o *order) isOpenedTriggerEntry() bool { return o.hasTrigger() && o.isEntry() && o.filled > 0 }

// checkEntryRanOutOfQuotes checks an entry that has fired, filled in part and lost its rest. If it was held,
// only the quotes near the index were within its reach.
func (r *replay) checkEntryRanOutOfQuotes(h unit.Height, o *order) {
	limit := o.price
	if held := r.money.markets[o.market].heldLimit(o.side); o.isHeld() && o.side.Accepts(limit, held) {
		limit = held
	}
	justBeyond := &order{market: o.market, side: o.side.Opposite(), price: limit + unit.Ticks(o.side.Signed(1))}
	r.expect(Priority, !r.orders.book.hadBetterThan(justBeyond, h), h, "%v found no liquidity, though some was resting within %d", o, limit)
}
