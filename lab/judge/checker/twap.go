package checker

// This file is what internal/core/match/doc.go says of TWAP orders.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// twapGrace is how long after its last slice was due a TWAP may still fill.
	twapGrace = 60 * unit.Second
	// maxCatchUp is how many slices' worth one slice may ask for.
	maxCatchUp = 3
)

func (o *order) isTWAP() bool { return o.terms != nil && o.terms.trigger == envelope.Clock }

func (o *order) schedule() envelope.Schedule { return envelope.ScheduleIn(o.terms.triggerPrice) }

// sliceTime is when a TWAP's slice k comes due, counting from 0.
func (o *order) sliceTime(k uint16) unit.Time {
	return unit.Time(o.id) + unit.Time(k)*unit.Time(o.schedule().Seconds)*unit.Second
}

func (o *order) lastSliceTime() unit.Time { return o.sliceTime(o.schedule().Slices - 1) }

// slicesDue is how many of a TWAP's slices have come due by a time.
func (o *order) slicesDue(now unit.Time) (due uint16) {
	for due < o.schedule().Slices && o.sliceTime(due) <= now {
		due++
	}
	return due
}

// limitOf is the worst price at which o may trade at the present index. Only a TWAP's differs from its price.
func (m *market) limitOf(o *order) unit.Ticks {
	if !o.isTWAP() {
		return o.price
	}
	reach := m.reach(o.schedule().Slippage)
	if o.side == unit.Buy {
		return min(o.price, m.index+reach)
	}
	return max(o.price, m.index-reach)
}

// isOver reports whether o is a TWAP that may no longer fill at that time.
func (o *order) isOver(now unit.Time) bool { return o.isTWAP() && now > o.lastSliceTime()+twapGrace }

// checkSlice checks a fill of a TWAP, which its terms count already.
func (l *accounts) checkSlice(h unit.Height, sequence int, f *block.Fill, o *order) {
	l.Effects[SliceFilled]++
	s, m := o.schedule(), &l.markets[f.Market]
	due := o.slicesDue(l.time)
	l.expect(Triggers, o.terms.traded*unit.Lots(s.Slices) <= o.size*unit.Lots(due), h,
		"fill %d puts %v ahead of its schedule: %d of its %d slices are due", sequence, o, due, s.Slices)
	l.expect(Triggers, unit.Ticks(o.side.Signed(1))*(f.Price-m.index) <= m.reach(s.Slippage), h,
		"fill %d of %v is further than its slippage from the index of %d", sequence, o, m.index)
	l.expect(Triggers, !m.stale && !o.isOver(l.time), h,
		"fill %d is of %v, which is over or has a stale index", sequence, o)
}

// checkTWAPEnds notes the slices that a block was bound to take, and checks that the last of them has ended the TWAP.
func (r *replay) checkTWAPEnds(h unit.Height, o *order, blockHadRoom, reopening bool) {
	lastIsDue := r.orders.time >= o.lastSliceTime()
	asksAgain := lastIsDue && reopening
	if !blockHadRoom || asksAgain {
		return
	}
	isClosedOut := r.waitsForBand(o)
	if !isClosedOut {
		o.terms.slicesGone = o.slicesDue(r.orders.time)
	}
	if lastIsDue {
		o.terms.overdue++
		mayWait := isClosedOut && o.terms.overdue <= maxTriggerDelay
		r.expect(Triggers, o.ended != 0 || mayWait, h, "%v is still open, though its last slice is due", o)
	}
}

// mayTakeSlice reports whether a TWAP can have a slice that no earlier block was bound to take.
func (o *order) mayTakeSlice(now unit.Time) bool { return o.slicesDue(now) > o.terms.slicesGone }

// checkLastSlice checks a TWAP that was dropped for want of liquidity. Its last slice must have taken
// the most that one may, or else all that lay within its limit.
func (r *replay) checkLastSlice(b *contents, twap report) {
	if r.orders.book == nil {
		return
	}
	var taken unit.Lots
	for _, f := range b.fills {
		if f.Taker.Account == twap.account.address && f.Taker.Order == twap.id {
			taken += f.Size
		}
	}
	slices := unit.Lots(twap.schedule().Slices)
	tookTheMost := taken >= maxCatchUp*((twap.size+slices-1)/slices)

	best := r.orders.book.best(twap.market, twap.side.Opposite())
	restedBeforeSlices := best != nil && (best.rested < b.height || !best.hasTrigger())
	wasInReach := restedBeforeSlices && twap.side.Accepts(r.money.markets[twap.market].limitOf(twap.order), best.price)
	r.expect(Priority, tookTheMost || !wasInReach, b.height, "%v found no liquidity, though %v was resting", twap.order, best)
}

// sliceMayHaveMet reports whether a slice of this block could have met a resting order of the same account.
// Such a slice has no outcome unless it trades.
// The last reset has ended every order whose ID is at most floor.
func (l *accounts) sliceMayHaveMet(b *contents, resting report, floor unit.ID) bool {
	m := &l.markets[resting.market]
	if b.Header.CancelOnly || m.stale {
		return false
	}
	for _, o := range resting.account.orders {
		if !o.isTWAP() || o.id <= floor || o.market != resting.market || o.side == resting.side {
			continue
		}
		running := o.wasOpen() && o.ended == 0 || o.ended == b.height && o.end != block.Cancelled
		if running && !o.isOver(l.time) && o.mayTakeSlice(l.time) && o.side.Accepts(m.limitOf(o.order), resting.price) {
			return true
		}
	}
	return false
}
