package checker

// This file is what docs/trading/stops.md says of stops, take-profits and exits.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A block with fewer than roomyBlock fills has room for every trigger that a workload makes due.
	roomyBlock = 1024
	// maxTriggerDelay is how many such blocks may leave a due trigger armed, if mayFireLate gives a cause.
	maxTriggerDelay = 2
)

// tiedRoom is how many orders a block ends with the positions that it closes. Any others are dead, and end in later
// blocks. It is a variable so that a test can use it up.
var tiedRoom = 131_072

// isReached reports whether a market has had an index, and that is at or past o's trigger.
func (o *order) isReached(m *market) bool {
	if waitsForRise := (o.terms.trigger == envelope.Stop) == (o.side == unit.Buy); waitsForRise {
		return m.opened && m.index >= o.terms.triggerPrice
	}
	return m.opened && m.index <= o.terms.triggerPrice
}

// checkTrigger checks that o has met the book only if the index has reached its trigger since it was
// armed, and that it does not stay armed once that has happened.
func (r *replay) checkTrigger(h unit.Height, o *order, couldFire bool) {
	if int(o.market) >= len(r.money.markets) {
		return
	}
	t, m := o.terms, &r.money.markets[o.market]
	isDue := !o.isWaiting() && o.isReached(m)
	if isDue && t.reached == 0 {
		t.reached = h
	}
	if metBook := o.rested != 0 || o.filled > 0; metBook && r.fails(Triggers, t.reached != 0) {
		r.broke(Triggers, h,
			"%v met the book, though the index, now %d, has not reached its trigger of %d", o, m.index, t.triggerPrice)
	}
	if isDue && o.ended == 0 && o.rested == 0 && couldFire && !m.stale {
		t.overdue++
		excused := r.excused(TriggerHeld, t.overdue <= maxTriggerDelay && r.mayFireLate(h, o))
		r.expect(Triggers, excused, h,
			"%v is still armed, though the index, %d, reached its trigger of %d at height %d",
			o, m.index, t.triggerPrice, t.reached)
	}
}

// mayFireLate reports whether a block with room to spare may have had a cause to leave a due trigger armed.
func (r *replay) mayFireLate(h unit.Height, o *order) bool {
	if o.mayHaveMissedTriggers(h) {
		return true
	}
	if o.terms.hold.maybe && (o.timeInForce == envelope.FOK || r.aTriggerCameToRest(o.market)) {
		return true // The quotes that the block leaves may be unable to fill it whole, or may have come after its turn.
	}
	return r.waitsForBand(o)
}

// mayHaveMissedTriggers reports whether o is an exit whose entry may have armed it after the triggers of block h had fired.
func (o *order) mayHaveMissedTriggers(h unit.Height) bool {
	t := o.terms
	hasEntry := t.waited != 0 || t.bracket != nil && len(t.bracket.entries) > 0
	return hasEntry && t.armed == h
}

// waitsForBand reports whether the side that o would meet is closed, until its bids above the band
// or asks below it have been dropped. A quote that is as far from the index the other way closes nothing.
func (r *replay) waitsForBand(o *order) bool {
	if int(o.market) >= len(r.money.markets) {
		return false
	}
	m := &r.money.markets[o.market]
	best := r.orders.book.best(o.market, o.side.Opposite())
	return best != nil && unit.Ticks(o.side.Signed(1))*(m.index-best.price) > m.reach(m.Band)
}

func (r *replay) aTriggerCameToRest(market unit.Market) bool {
	return slices.ContainsFunc(r.orders.reported, func(o report) bool {
		return o.market == market && o.hasTrigger() && o.Status == block.Resting
	})
}

// markDeadExits notes the reduce-only orders that outlive their positions because the block has used up tiedRoom.
func (r *replay) markDeadExits() {
	ended := 0
	for _, outcome := range r.orders.reported {
		if outcome.Reason == refusal.PositionClosed {
			ended++
		}
	}
	if ended < tiedRoom {
		return
	}
	for _, w := range r.watched {
		wasActive := w.activeSince() != 0 && w.activeSince() < r.height
		if w.reduceOnly && wasActive && r.money.closed[closedBy(w.account.address, w.order)] {
			w.terms.dead = true
		}
	}
}

// staleMayHoldBack reports whether the stale positions of a cross pool may keep its trigger o from trading at a loss,
// or from adding to a position.
func (r *replay) staleMayHoldBack(b *contents, address unit.Address, o *order) bool {
	isOpenedEntry := o.isEntry() && o.filled > 0
	if isOpenedEntry || r.orders.book == nil || int(o.market) >= len(r.money.markets) {
		return false
	}
	a, m := r.money.account(address), &r.money.markets[o.market]
	atRisk := r.money.staleValue(a)
	if atRisk == 0 {
		return false
	}
	traded := slices.ContainsFunc(b.fills, func(f block.Fill) bool { return f.Maker.Account == address || f.Taker.Account == address })
	s := r.money.standing(a)
	mayLack := func(need unit.Micros) bool {
		return traded || s.equity-s.initial < atRisk+need // Unless it traded, it stood in its turn as it does now.
	}
	left := o.size - o.filled
	mayAdd := !o.reduceOnly && left > -o.side.Signed(a.held(o.market))
	if mayAdd {
		return mayLack(2 * unit.Micros(left) * m.lot) // for the margin of the new lots, and for their price
	}
	best := r.orders.book.best(o.market, o.side.Opposite())
	hadQuoteAtIndex := best != nil && best.rested < b.height && o.side.Accepts(m.index, best.price)
	if a.settings[o.market].isolated || hadQuoteAtIndex && o.timeInForce != envelope.FOK {
		return false
	}
	return mayLack(unit.Micros(abs(a.held(o.market))) * m.lot)
}

// A closedPosition names an account's long or short in one market.
type closedPosition struct {
	account     unit.Address
	market      unit.Market
	closingSide unit.Side
}

// closedBy is the position that o would close.
func closedBy(account unit.Address, o *order) closedPosition {
	return closedPosition{account, o.market, o.side}
}

// checkExitMayStay checks a reduce-only order that a block leaves open.
func (r *replay) checkExitMayStay(h unit.Height, w report) {
	b := w.terms.bracket
	if w.isWaiting() {
		isOpen := func(entry *order) bool { return entry.wasOpen() && entry.ended == 0 }
		if b != nil {
			r.expect(Exits, slices.ContainsFunc(b.entries, isOpen), h,
				"%v waits for an entry that is not open", w.order)
		}
		return
	}
	// Outcomes do not say whether an order of this block came before or after a close in it.
	outlived := w.activeSince() < h && r.money.closed[closedBy(w.account.address, w.order)]
	hasPosition := w.reduces(r.money.account(w.account.address).held(w.market))
	r.expect(Exits, !outlived && (hasPosition || b == nil), h, "%v has outlived its position", w.order)
	if b == nil {
		return
	}
	r.expect(Exits, !w.siblingHasFilled(), h, "%v has outlived its sibling", w.order)
	hasFilled := func(entry *order) bool { return entry.filled > 0 }
	if len(b.entries) > 0 {
		r.expect(Exits, slices.ContainsFunc(b.entries, hasFilled), h,
			"%v is armed, though its entry has not filled", w.order)
	}
}

// siblingHasFilled reports whether another exit of o's bracket has filled in full, and so ends o. An exit
// of the whole position is spared that: it stays to protect what its sibling left.
func (o *order) siblingHasFilled() bool {
	if o.terms.bracket == nil || !o.isExit() || o.closesWholePosition() || o.wasWhole {
		return false
	}
	return slices.ContainsFunc(o.terms.bracket.exits, func(sibling *order) bool {
		return sibling != o && sibling.end == block.Filled && sibling.terms.traded == sibling.size
	})
}

// checkTermsOfFill checks one side of a fill, just before it is settled, if its order has terms.
func (l *accounts) checkTermsOfFill(h unit.Height, sequence int, f *block.Fill, account unit.Address, o *order) {
	l.checkKeyOfFill(h, sequence, l.account(account), o)
	if o.reduceOnly {
		wasActive := o.activeSince() != 0 && o.activeSince() < h
		l.expect(Exits, !o.terms.dead && (!wasActive || !l.closed[closedBy(account, o)]), h,
			"fill %d is of %v, whose position has closed", sequence, o)
		l.expect(Exits, !o.siblingHasFilled(), h, "fill %d is of %v, whose sibling has filled", sequence, o)
	}
	o.terms.traded += f.Size

	switch b := o.terms.bracket; {
	case b != nil && o.isExit() && len(b.entries) > 0:
		l.Effects[EntryExitFilled]++
		hasTraded := func(entry *order) bool { return entry.terms.traded > 0 }
		l.expect(Exits, slices.ContainsFunc(b.entries, hasTraded), h,
			"fill %d is of %v, whose entry has not filled", sequence, o)
	case b != nil && o.isExit():
		l.Effects[PositionExitFilled]++
	case o.isTWAP():
		l.checkSlice(h, sequence, f, o)
	case o.terms.trigger == envelope.Stop:
		l.Effects[StopFilled]++
	case o.terms.trigger == envelope.TakeProfit:
		l.Effects[TakeProfitFilled]++
	}
}
