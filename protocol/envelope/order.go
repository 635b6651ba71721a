package envelope

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// TimeInForce says what becomes of an order when it meets the book.
type TimeInForce uint8

// The times in force. A market order is an IOC priced at its slippage bound.
const (
	Limit    TimeInForce = iota // trade what crosses, and rest the remainder
	PostOnly                    // rest, or be rejected if any of it would trade
	IOC                         // trade what crosses, and drop the remainder
	FOK                         // trade in full, or not at all
)

// Rests reports whether such an order may stay on the book.
func (t TimeInForce) Rests() bool { return t <= PostOnly }

// Trigger keeps an order out of the book until the index reaches a price, or the clock a time.
type Trigger uint8

// The triggers.
const (
	NoTrigger  Trigger = iota
	Stop               // a buy at or above the trigger price, a sell at or below
	TakeProfit         // a buy at or below the trigger price, a sell at or above
	Clock              // a TWAP: see Schedule
)

// IsPrice reports whether t waits for the index.
func (t Trigger) IsPrice() bool { return t == Stop || t == TakeProfit }

// Order is what a trader signs to trade.
type Order struct {
	Market       unit.Market
	Side         unit.Side
	TimeInForce  TimeInForce
	ReduceOnly   bool
	Trigger      Trigger
	Link         Link
	Price        unit.Ticks // the worst at which it may trade
	Size         unit.Lots
	Expiry       unit.Height // the last block in which it may fill; but see Deadline
	TriggerPrice unit.Ticks  // or, for a TWAP, what SetSchedule put here
	Replaces     unit.ID     // if not 0: cancel that order, and place this one only if that succeeds
	ClientID     unit.ClientID
}

// FirstDeadline parts the two kinds of expiry. No chain will reach it as a height,
// and as a time it is in 2005.
const FirstDeadline = 1 << 50

// Deadline reads an expiry of FirstDeadline or more as what it is: a time. The
// order's last block is then the last whose time is at most that.
func Deadline(expiry unit.Height) (unit.Time, bool) {
	return unit.Time(min(expiry, math.MaxInt64)), expiry >= FirstDeadline
}

// Expired reports whether an expiry has passed, for a block of that height and time.
func Expired(expiry, height unit.Height, time unit.Time) bool {
	if deadline, ok := Deadline(expiry); ok {
		return deadline < time
	}
	return expiry < height
}

// HasTriggerPrice reports whether the order is a stop or a take-profit order.
func (o *Order) HasTriggerPrice() bool { return o.Trigger.IsPrice() }

// TriggersOnRise reports whether the order waits for an index at or above its
// trigger price, rather than at or below.
func (o *Order) TriggersOnRise() bool { return (o.Trigger == Stop) == (o.Side == unit.Buy) }

// An order's flags, from the lowest bit.
const (
	sideShift        = 0 // one bit
	timeInForceShift = 1 // two bits
	reduceOnlyFlag   = 1 << 3
	triggerShift     = 4 // two bits
	replacesFlag     = 1 << 6
	clientIDFlag     = 1 << 7
)

// The flags have no room for a link. So an order with one, or a TWAP, has linked in place of its
// trigger, and a second byte with the trigger in its two lowest bits and the link above them.
const (
	linked    = 3
	linkShift = 2
)

// encodable reports whether append keeps o's meaning. A value too large for
// its bits would spill into the next flag, and so sign a different order.
func (o *Order) encodable() bool {
	known := o.Side <= unit.Sell && o.TimeInForce <= FOK && o.Trigger <= Clock && o.Link <= PositionExit
	return known && (o.Trigger != NoTrigger || o.TriggerPrice == 0)
}

func (o *Order) append(b []byte) []byte {
	flags := byte(o.Side)<<sideShift | byte(o.TimeInForce)<<timeInForceShift | byte(o.Trigger)<<triggerShift
	if o.ReduceOnly {
		flags |= reduceOnlyFlag
	}
	if o.Replaces != 0 {
		flags |= replacesFlag
	}
	if o.ClientID != (unit.ClientID{}) {
		flags |= clientIDFlag
	}
	if o.Link == Unlinked && !o.IsTWAP() {
		b = append(b, flags)
	} else {
		b = append(b, flags|linked<<triggerShift, byte(o.Trigger)|byte(o.Link)<<linkShift)
	}
	b = wire.AppendUint(b, o.Market)
	b = wire.AppendUint(b, uint64(o.Price))
	b = wire.AppendUint(b, uint64(o.Size))
	b = wire.AppendUint(b, o.Expiry)
	if o.IsTWAP() {
		b = o.Schedule().append(b)
	} else if o.Trigger != NoTrigger {
		b = wire.AppendUint(b, uint64(o.TriggerPrice))
	}
	if flags&replacesFlag != 0 {
		b = wire.AppendUint(b, o.Replaces)
	}
	if flags&clientIDFlag != 0 {
		b = append(b, o.ClientID[:]...)
	}
	return b
}

func (o *Order) read(r *wire.Reader) {
	var first [1]byte
	r.Fill(first[:])
	flags := first[0]
	o.Side = unit.Side(flags >> sideShift & 1)
	o.TimeInForce = TimeInForce(flags >> timeInForceShift & 3)
	o.ReduceOnly = flags&reduceOnlyFlag != 0
	o.Trigger = Trigger(flags >> triggerShift & 3)
	if o.Trigger == linked {
		o.readLink(r)
		if o.IsTWAP() && (o.TimeInForce != IOC || flags&replacesFlag != 0) {
			r.Fail("a TWAP must be IOC, and cannot replace another order")
		}
	}
	o.Market = wire.Uint[unit.Market](r)
	o.Price = unit.Ticks(wire.UpTo[uint64](r, math.MaxInt64))
	o.Size = unit.Lots(wire.UpTo[uint64](r, math.MaxInt64))
	o.Expiry = wire.Uint[unit.Height](r)
	if o.IsTWAP() {
		o.readSchedule(r)
	} else if o.Trigger != NoTrigger {
		o.TriggerPrice = unit.Ticks(wire.UpTo[uint64](r, math.MaxInt64))
	}
	if flags&replacesFlag != 0 {
		if o.Replaces = wire.UpTo(r, unit.MaxID); o.Replaces == 0 {
			r.Fail("replaces order 0")
		}
	}
	if flags&clientIDFlag != 0 {
		o.ClientID = readClientID(r)
	}
}

func (o *Order) readLink(r *wire.Reader) {
	second := wire.Uint[uint8](r)
	o.Trigger = Trigger(second & 3)
	o.Link = Link(second >> linkShift)
	if o.IsTWAP() != (o.Link == Unlinked) || o.Link > PositionExit {
		r.Fail("unknown trigger or link")
	}
}

func readClientID(r *wire.Reader) (id unit.ClientID) {
	if r.Fill(id[:]); id == (unit.ClientID{}) {
		r.Fail("client id is zero")
	}
	return id
}

// ClosesAtOnce reports whether the order can only reduce a position, in its own block, and leaves nothing in the book.
// Such an order may exceed its account's message rate.
func (o *Order) ClosesAtOnce() bool {
	isImmediate := !o.TimeInForce.Rests() && o.Trigger == NoTrigger
	standsAlone := o.Link == Unlinked && o.Replaces == 0
	return o.ReduceOnly && isImmediate && standsAlone
}
