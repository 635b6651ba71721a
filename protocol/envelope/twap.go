package envelope

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A TWAP is an IOC order whose trigger is the clock. It takes from the book in slices,
// at the times that its Schedule gives, and never rests. All its fills are those of the
// one signed order, so a voter checks a slice from that order, the block's time and the index.

// Schedule says when a TWAP trades, and how far from the index.
type Schedule struct {
	Slices   uint16       // at least 2. The first is due at the time in the order's ID.
	Seconds  uint16       // from one slice to the next; at least 1
	Slippage unit.Decimal // the share of the index by which a fill may be worse than it; at most 1
	Uneven   bool         // the slices differ in size
}

// TWAPGrace is how late a block may take a TWAP's last slice. After that nothing of it
// fills, whatever its expiry, so a halt cannot make it trade long after its owner meant.
const TWAPGrace = 60 * unit.Second

// NoLimit is the Price of a TWAP that only its slippage bounds.
func NoLimit(side unit.Side) unit.Ticks {
	if side == unit.Buy {
		return math.MaxInt64
	}
	return 1
}

// A TWAP has no trigger price, and keeps its Schedule in that field. So the millions of
// other orders that are decoded, stored and reported are no larger for it.
const (
	secondsShift  = 16
	unevenFlag    = 1 << 32
	slippageShift = 33
)

// SetSchedule makes o a TWAP.
func (o *Order) SetSchedule(s Schedule) {
	o.Trigger = Clock
	o.TimeInForce = IOC
	slippage := min(max(s.Slippage, 0), unit.Million)
	o.TriggerPrice = unit.Ticks(s.Slices) | unit.Ticks(s.Seconds)<<secondsShift | unit.Ticks(slippage)<<slippageShift
	if s.Uneven {
		o.TriggerPrice |= unevenFlag
	}
}

// IsTWAP reports whether o has a Schedule.
func (o *Order) IsTWAP() bool { return o.Trigger == Clock }

// Schedule is that of a TWAP.
func (o *Order) Schedule() Schedule { return ScheduleIn(o.TriggerPrice) }

// ScheduleIn is the Schedule in a TWAP's TriggerPrice.
func ScheduleIn(packed unit.Ticks) Schedule {
	return Schedule{
		Slices:   uint16(packed),
		Seconds:  uint16(packed >> secondsShift),
		Slippage: unit.Decimal(packed >> slippageShift),
		Uneven:   packed&unevenFlag != 0,
	}
}

// Interval is the time from one slice to the next.
func (s Schedule) Interval() unit.Time { return unit.Time(s.Seconds) * unit.Second }

// Duration is the time from the first slice to the last.
func (s Schedule) Duration() unit.Time { return unit.Time(s.Slices-1) * s.Interval() }

// Due is how many slices of the order with that ID have come due by a time.
func (s Schedule) Due(id unit.ID, now unit.Time) int64 {
	if now < id.Time() {
		return 0
	}
	return min(1+int64((now-id.Time())/s.Interval()), int64(s.Slices))
}

// Over reports whether it is too late for any slice of the order with that ID.
func (s Schedule) Over(id unit.ID, now unit.Time) bool {
	return now > id.Time()+s.Duration()+TWAPGrace
}

// Allowed is the most of its size that the TWAP with that ID may have filled by a time.
// The size must be at most WholePosition, or the product could overflow.
func (o *Order) Allowed(id unit.ID, now unit.Time) unit.Lots {
	s := o.Schedule()
	return o.Size * unit.Lots(s.Due(id, now)) / unit.Lots(s.Slices)
}

// SliceLimit is the worst price at which a TWAP may trade while the index is at that price.
func (o *Order) SliceLimit(index unit.Ticks) unit.Ticks {
	slippage := unit.Ticks(o.Schedule().Slippage)
	room := index/unit.Million*slippage + index%unit.Million*slippage/unit.Million // in two parts, so as not to overflow
	if o.Side == unit.Buy {
		return min(o.Price, index+room)
	}
	return max(o.Price, index-room)
}

func (s Schedule) append(b []byte) []byte {
	b = wire.AppendUint(b, s.Slices)
	b = wire.AppendUint(b, s.Seconds)
	b = wire.AppendUint(b, uint64(s.Slippage))
	return wire.AppendBool(b, s.Uneven)
}

func (o *Order) readSchedule(r *wire.Reader) {
	var s Schedule
	s.Slices = wire.Uint[uint16](r)
	s.Seconds = wire.Uint[uint16](r)
	s.Slippage = unit.Decimal(wire.UpTo[uint64](r, unit.Million))
	s.Uneven = r.Bool()
	if s.Slices < 2 || s.Seconds < 1 {
		r.Fail("a TWAP needs at least two slices, at least a second apart")
	}
	o.SetSchedule(s)
}
