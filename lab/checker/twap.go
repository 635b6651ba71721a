package checker

// This file is what docs/trading.md says of TWAP orders.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// twapGrace is how long after its last slice was due a TWAP may still fill.
const twapGrace = 60 * unit.Second

func (o *order) isTWAP() bool { return o.terms != nil && o.terms.trigger == envelope.Clock }

func (o *order) schedule() envelope.Schedule { return envelope.ScheduleIn(o.terms.triggerPrice) }

// sliceTime is when a TWAP's slice k comes due, counting from 0.
func (o *order) sliceTime(k uint16) unit.Time {
	return unit.Time(o.id) + unit.Time(k)*unit.Time(o.schedule().Seconds)*unit.Second
}

func (o *order) lastSliceTime() unit.Time { return o.sliceTime(o.schedule().Slices - 1) }

// isOver reports whether o is a TWAP that may no longer fill at that time.
func (o *order) isOver(now unit.Time) bool { return o.isTWAP() && now > o.lastSliceTime()+twapGrace }

// checkSlice checks a fill of a TWAP, which its terms count already.
func (l *accounts) checkSlice(h unit.Height, sequence int, f *block.Fill, o *order) {
	l.Effects[SliceFilled]++
	s, m := o.schedule(), &l.markets[f.Market]
	var due uint16
	for due < s.Slices && o.sliceTime(due) <= l.time {
		due++
	}
	l.expect(Triggers, o.terms.traded*unit.Lots(s.Slices) <= o.size*unit.Lots(due), h,
		"fill %d puts %v ahead of its schedule: %d of its %d slices are due", sequence, o, due, s.Slices)
	l.expect(Triggers, unit.Ticks(o.side.Signed(1))*(f.Price-m.index) <= m.reach(s.Slippage), h,
		"fill %d of %v is further than its slippage from the index of %d", sequence, o, m.index)
	l.expect(Triggers, !m.stale && !o.isOver(l.time), h,
		"fill %d is of %v, which is over or has a stale index", sequence, o)
}

// checkTWAPEnds checks that a TWAP does not stay open once its last slice is due.
func (r *replay) checkTWAPEnds(h unit.Height, o *order, blockHadRoom bool) {
	lastIsDue := r.orders.time >= o.lastSliceTime()
	if lastIsDue && o.ended == 0 && blockHadRoom {
		o.terms.overdue++
		r.expect(Triggers, o.terms.overdue != maxTriggerDelay+1, h, "%v is still open, though its last slice is due", o)
	}
}

// hasTWAPAgainst reports whether t had a TWAP in this block whose slice could meet its own resting order.
// Such a slice has no outcome unless it trades.
func (t *trader) hasTWAPAgainst(resting *order, h unit.Height) bool {
	for _, o := range t.orders {
		running := o.isTWAP() && o.wasOpen() && (o.ended == 0 || o.ended == h)
		if running && o.market == resting.market && o.side != resting.side {
			return true
		}
	}
	return false
}
