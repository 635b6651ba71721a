package match

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Each four neighbours in an envelope have the same seal, and the same path above
// their own subtree. Those that rest share one copy, so a lone survivor holds no
// more than its own proof. A small envelope has too little to share.
const (
	neighbours   = 4
	leastToShare = 8 // actions
)

// commonEnds is what x's evidence has in common with its neighbours'.
func commonEnds(x *envelope.Excerpt, encoding []byte) book.Ends {
	if x.Request != nil && x.Count > 1 {
		return book.Ends{Front: len(x.Request.Encoding())} // all that comes before the index
	}
	if x.Count < leastToShare || x.Action.Order.Trigger != envelope.NoTrigger {
		return book.Ends{}
	}
	place := int(x.Index) % neighbours
	below := merkle.PathLen(place, min(neighbours, int(x.Count-x.Index)+place))
	return book.Ends{
		Front: bytes.Index(encoding, x.Signature[:]) + len(x.Signature), // which ends the seal
		Back:  (len(x.Path) - below) * len(unit.Hash{}),
	}
}

// pricesBytes end the evidence of an order with a trigger, which has two prices
// where the book knows one. They spare its excerpt, which may be a whole request,
// from being decoded for each of the many orders that one query lists or one cancel ends.
const pricesBytes = 16

// appendEvidence appends what the book keeps with an order.
func appendEvidence(b []byte, x *envelope.Excerpt) []byte {
	return appendPrices(x.Append(b), &x.Action.Order)
}

func appendPrices(b []byte, o *envelope.Order) []byte {
	if o.Trigger == envelope.NoTrigger {
		return b
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(o.Price)), uint64(o.TriggerPrice))
}

func pricesIn(evidence []byte) (price, trigger unit.Ticks) {
	both := evidence[len(evidence)-pricesBytes:]
	return unit.Ticks(binary.BigEndian.Uint64(both)), unit.Ticks(binary.BigEndian.Uint64(both[pricesBytes/2:]))
}

// readEvidence is the inverse of appendEvidence, for all of r.
func readEvidence(r *wire.Reader, x *envelope.Excerpt) error {
	var stack [pricesBytes]byte
	if x.Read(r); r.Err() == nil && !bytes.Equal(r.Rest(), appendPrices(stack[:0], &x.Action.Order)) {
		r.Fail("the excerpt is not followed by just its prices")
	}
	return r.Err()
}

// A block remembers so many of the requests that it has decoded, of those whose
// evidence is longer than any native order's. Takers meet their orders one after
// another, and a fill-or-kill that fails can meet them again for nothing.
const (
	rememberedRequests = 4096
	longEvidence       = 512
)

// excerpt returns a resting order with its proof, in memory that nothing will change.
func (r *run) excerpt(h book.Handle) *envelope.Excerpt {
	if r.evidence = r.book.AppendEvidence(r.evidence[:0], h); len(r.evidence) < longEvidence {
		return mustDecode(r.evidence)
	}
	end := len(r.evidence) - 1 // where a request's order has its index, which fits one byte
	if o, _ := r.book.Order(h); tagged(o.Tag).Trigger != envelope.NoTrigger {
		end -= pricesBytes
	}
	if known := r.requests[string(r.evidence[:end])]; known != nil {
		return new(known.Sibling(r.evidence[end]))
	}
	x := mustDecode(r.evidence)
	if x.Request != nil && len(r.requests) < rememberedRequests {
		r.requests[x.Request.Encoding()] = new(*x)
	}
	return x
}

// mustDecode reads evidence that this package encoded, or that Restore checked.
func mustDecode(evidence []byte) *envelope.Excerpt {
	x := new(envelope.Excerpt)
	if err := readEvidence(wire.NewReader(evidence), x); err != nil {
		panic(fmt.Sprintf("match: a resting order's evidence is damaged: %v", err))
	}
	return x
}
