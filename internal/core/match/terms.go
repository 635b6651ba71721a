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
func TermsOf(o *envelope.Order) Terms {
	return Terms{
		Price: o.Price, Size: o.Size, TriggerPrice: o.TriggerPrice, Market: o.Market,
		Side: o.Side, TimeInForce: o.TimeInForce, Trigger: o.Trigger, Link: o.Link, ReduceOnly: o.ReduceOnly,
		Known: true,
	}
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
	terms := TermsOf(o)
	return terms.tag()
}

func (t *Terms) tag() uint16 {
	tag := tagKnown | uint16(t.Side)<<tagSide | uint16(t.TimeInForce)<<tagTimeInForce
	tag |= uint16(t.Trigger)<<tagTrigger | uint16(t.Link)<<tagLink
	if t.ReduceOnly {
		tag |= tagReduceOnly
	}
	if t.IsVoidReplacement {
		tag |= tagVoid
	}
	return tag
}

func tagged(tag uint16) Terms {
	return Terms{
		Known: tag&tagKnown != 0, ReduceOnly: tag&tagReduceOnly != 0, Side: unit.Side(tag >> tagSide & 1),
		TimeInForce: envelope.TimeInForce(tag >> tagTimeInForce & 3), Trigger: envelope.Trigger(tag >> tagTrigger & 3),
		Link: envelope.Link(tag >> tagLink & 3), IsVoidReplacement: tag&tagVoid != 0,
	}
}

// termsAt is the terms of a resting order. It may overwrite scratch.
func termsAt(b *book.Book, h book.Handle, o *book.Order, scratch *[]byte) Terms {
	terms := tagged(o.Tag)
	terms.Market, terms.Price, terms.Size = o.Market, o.Price, o.Size
	if !hasTrailer(terms) {
		return terms
	}
	*scratch = b.AppendEvidence((*scratch)[:0], h)
	signed := trailerOf(*scratch)
	terms.Price, terms.TriggerPrice = signed.price, signed.triggerPrice
	if signed.size != envelope.WholePosition {
		terms.Size = signed.size // the book's may have been cut
	}
	return terms
}

// Append encodes t.
func (t *Terms) Append(b []byte) []byte {
	if !t.Known {
		return append(b, 0)
	}
	b = wire.AppendUint(b, t.tag())
	b = wire.AppendInt(wire.AppendInt(wire.AppendUint(b, t.Market), t.Price), t.Size)
	if t.Trigger != envelope.NoTrigger {
		b = wire.AppendInt(b, t.TriggerPrice)
	}
	return b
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
