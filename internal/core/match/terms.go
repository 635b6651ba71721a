package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Terms is what was ordered. An outcome does not say, and nothing outside the
// book could remember it for millions of orders, so the matcher hands it over
// beside each outcome. See block.BookDigests for how a block commits to it.
type Terms struct {
	Price        unit.Ticks
	Size         unit.Lots // of an exit of the whole position: envelope.WholePosition until it fires
	TriggerPrice unit.Ticks
	Market       unit.Market // as signed: a dropped order may name one that does not exist
	Side         unit.Side
	TimeInForce  envelope.TimeInForce
	Trigger      envelope.Trigger
	Link         envelope.Link // as signed, or as a replacement has inherited it
	ReduceOnly   bool
	// IsVoidReplacement is true of a replacement that expired or was dropped before its order could meet the book.
	IsVoidReplacement bool
	// Known is false, and all else zero, for an action that is not an order, and
	// for an order whose cancel was heard before it.
	Known bool
}

// TermsOf is the terms of a signed order.
func TermsOf(o *envelope.Order) (t Terms) {
	t.set(o)
	return t
}

// set is TermsOf in place, which spares copying many small fields just after they were written.
func (t *Terms) set(o *envelope.Order) {
	t.Price, t.Size, t.TriggerPrice, t.Market = o.Price, o.Size, o.TriggerPrice, o.Market
	t.Side, t.TimeInForce, t.Trigger, t.Link, t.ReduceOnly = o.Side, o.TimeInForce, o.Trigger, o.Link, o.ReduceOnly
	t.IsVoidReplacement, t.Known = false, true
}

// ClosesWholePosition reports whether the order is an exit that has yet to take its size from the position.
func (t *Terms) ClosesWholePosition() bool {
	return t.ReduceOnly && t.Trigger.IsPrice() && t.Size == envelope.WholePosition
}

// IsTWAP reports whether the order has a Schedule.
func (t *Terms) IsTWAP() bool { return t.Trigger == envelope.Clock }

// Schedule is that of a TWAP.
func (t *Terms) Schedule() envelope.Schedule { return envelope.ScheduleIn(t.TriggerPrice) }

// ShownSize is the size that the APIs give. It is 0 while an exit of the whole position has none of its own.
func (t *Terms) ShownSize() unit.Lots {
	if t.ClosesWholePosition() {
		return 0
	}
	return t.Size
}

// A tag is the terms that are not numbers, in one number that is never zero. The
// book keeps it with each order, so that ending one need not read its evidence.
const (
	tagKnown       = 1 << 0
	tagReduceOnly  = 1 << 1
	tagSide        = 2      // shifts: one bit,
	tagTimeInForce = 3      // two bits
	tagTrigger     = 5      // two bits
	tagLink        = 7      // and two bits
	tagVoid        = 1 << 9 // No order in the book has this.
	maxTag         = 1<<10 - 1
)

func tagOf(o *envelope.Order) uint16 {
	return packTag(o.Side, o.TimeInForce, o.Trigger, o.Link, o.ReduceOnly)
}

func (t *Terms) tag() uint16 {
	tag := packTag(t.Side, t.TimeInForce, t.Trigger, t.Link, t.ReduceOnly)
	if t.IsVoidReplacement {
		tag |= tagVoid
	}
	return tag
}

func packTag(side unit.Side, inForce envelope.TimeInForce, trigger envelope.Trigger, link envelope.Link, reduceOnly bool) uint16 {
	tag := tagKnown | uint16(side)<<tagSide | uint16(inForce)<<tagTimeInForce | uint16(trigger)<<tagTrigger | uint16(link)<<tagLink
	if reduceOnly {
		tag |= tagReduceOnly
	}
	return tag
}

func tagged(tag uint16) (t Terms) {
	t.setTag(tag)
	return t
}

// setTag sets all but the numbers.
func (t *Terms) setTag(tag uint16) {
	t.Known, t.ReduceOnly, t.IsVoidReplacement = tag&tagKnown != 0, tag&tagReduceOnly != 0, tag&tagVoid != 0
	t.Side, t.TimeInForce = unit.Side(tag>>tagSide&1), envelope.TimeInForce(tag>>tagTimeInForce&3)
	t.Trigger, t.Link = envelope.Trigger(tag>>tagTrigger&3), envelope.Link(tag>>tagLink&3)
}

// termsAt is the terms of a resting order. It may overwrite scratch.
func termsAt(b *book.Book, h book.Handle, o *book.Order, scratch *[]byte) (t Terms) {
	t.setAt(b, h, o, scratch)
	return t
}

// setAt is termsAt in place.
func (t *Terms) setAt(b *book.Book, h book.Handle, o *book.Order, scratch *[]byte) {
	t.setTag(o.Tag)
	t.Market, t.Price, t.Size, t.TriggerPrice = o.Market, o.Price, o.Size, 0
	if !hasTrailer(o.Tag) {
		return
	}
	*scratch = b.AppendEvidence((*scratch)[:0], h)
	signed := trailerOf(*scratch)
	t.Price, t.TriggerPrice = signed.price, signed.triggerPrice
	if signed.size != envelope.WholePosition {
		t.Size = signed.size // the book's may have been cut
	}
}

// Append encodes t.
func (t *Terms) Append(b []byte) []byte {
	if !t.Known {
		return append(b, 0)
	}
	b, at := wire.Room(b, 5)
	at = wire.PutUint(b, wire.PutUint(b, at, uint64(t.tag())), uint64(t.Market))
	at = wire.PutUint(b, wire.PutUint(b, at, wire.Zigzag(int64(t.Price))), wire.Zigzag(int64(t.Size)))
	if t.Trigger != envelope.NoTrigger {
		at = wire.PutUint(b, at, wire.Zigzag(int64(t.TriggerPrice)))
	}
	return b[:at]
}

// Read decodes t.
func (t *Terms) Read(r *wire.Reader) {
	*t = tagged(wire.UpTo[uint16](r, maxTag))
	if !t.Known {
		return
	}
	t.Market, t.Price, t.Size = wire.Uint[unit.Market](r), wire.Int[unit.Ticks](r), wire.Int[unit.Lots](r)
	if t.Trigger != envelope.NoTrigger {
		t.TriggerPrice = wire.Int[unit.Ticks](r)
	}
}
