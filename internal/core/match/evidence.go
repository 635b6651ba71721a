package match

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/book"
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

// commonEnds is what the evidence of an envelope's order has in common with its neighbours'.
func commonEnds(seal *envelope.Seal, index int, o *envelope.Order) book.Ends {
	if seal.Request != nil && seal.Count > 1 {
		return book.Ends{Front: len(seal.Request.Encoding())} // all that comes before the index
	}
	if seal.Count < leastToShare || hasTrailer(tagOf(o)) {
		return book.Ends{}
	}
	above := merkle.PathLen(index/neighbours, (int(seal.Count)+neighbours-1)/neighbours)
	return book.Ends{Front: seal.Len(), Back: above * len(unit.Hash{})}
}

// An order keeps the whole of its EIP-712 request in the book, even if it is that request's last. So beyond
// ordinaryBytes, a request needs one more place among its account's open orders for each bulkBytes: see open_limit.go.
const (
	ordinaryBytes = 512
	bulkBytes     = 256
)

// bulkOf is how many more places q needs. A native order has no request.
func bulkOf(q *envelope.Request) uint8 {
	if q == nil {
		return 0
	}
	beyond := max(len(q.Encoding())-ordinaryBytes, 0)
	return uint8((beyond + bulkBytes - 1) / bulkBytes)
}

// A trailer ends the evidence of an order whose numbers in the book are not all that it
// was signed with. An order with a trigger has two prices where the book knows one, and a
// reduce-only order may be cut. The trailer spares its excerpt, which may be a whole request,
// from being decoded for each of the many orders that one query lists or one cancel ends.
type trailer struct {
	price, triggerPrice unit.Ticks
	size                unit.Lots
}

const trailerBytes = 24

// hasTrailer reports whether an order with that tag has one: it has a trigger, or is reduce-only.
func hasTrailer(tag uint16) bool { return tag&(3<<tagTrigger|tagReduceOnly) != 0 }

// evidence is what the book keeps with an order. It lasts until the next use of s.
func (p *placement) evidence(s *scratch) ([]byte, book.Ends) {
	if x := p.fired; x != nil {
		s.evidence = appendTrailer(x.Append(s.evidence[:0]), &x.Action.Order)
		return s.evidence, commonEnds(&x.Seal, int(x.Index), &x.Action.Order)
	}
	signed := &p.Actions[p.index].Order
	s.evidence = appendTrailer(p.AppendExcerpt(s.evidence[:0], p.index), signed)
	return s.evidence, commonEnds(&p.Seal, p.index, signed)
}

func appendTrailer(b []byte, o *envelope.Order) []byte {
	if !hasTrailer(tagOf(o)) {
		return b
	}
	b = binary.BigEndian.AppendUint64(b, uint64(o.Price))
	b = binary.BigEndian.AppendUint64(b, uint64(o.TriggerPrice))
	return binary.BigEndian.AppendUint64(b, uint64(o.Size))
}

func trailerOf(evidence []byte) trailer {
	b := evidence[len(evidence)-trailerBytes:]
	return trailer{
		price:        unit.Ticks(binary.BigEndian.Uint64(b)),
		triggerPrice: unit.Ticks(binary.BigEndian.Uint64(b[8:])),
		size:         unit.Lots(binary.BigEndian.Uint64(b[16:])),
	}
}

// readEvidence is the inverse of placement.evidence, for all of r. The room is for x's path, and may be nil.
func readEvidence(r *wire.Reader, x *envelope.Excerpt, room []unit.Hash) error {
	var stack [trailerBytes]byte
	if x.ReadWith(r, room); r.Err() == nil && !bytes.Equal(r.Rest(), appendTrailer(stack[:0], &x.Action.Order)) {
		r.Fail("the excerpt is not followed by just its trailer")
	}
	return r.Err()
}

// An excerptReader remembers so many of the requests that it has decoded, of those whose
// evidence is longer than any native order's. Takers meet their orders one after
// another, and a fill-or-kill that fails can meet them again for nothing.
const (
	rememberedRequests = 4096
	longEvidence       = 512
)

// An excerptReader decodes the evidence of resting orders, for one desk and one block.
type excerptReader struct {
	evidence []byte                       // of the last order read
	requests map[string]*envelope.Excerpt // an order of each request that it remembers, by encoding
}

// excerptOf returns a resting order with its proof, in memory that lasts until the block is sealed.
func (r *frame) excerptOf(h book.Handle) *envelope.Excerpt {
	d := &r.desks[r.book.ShardOf(h)]
	d.excerpts.evidence = r.book.AppendEvidence(d.excerpts.evidence[:0], h)
	o, _ := r.book.Order(h)
	return d.excerpts.decode(d.excerptRoom.New(), o.Tag)
}

// decode makes x the excerpt of the last evidence, which is that of an order with that tag.
func (r *excerptReader) decode(x *envelope.Excerpt, tag uint16) *envelope.Excerpt {
	if len(r.evidence) < longEvidence {
		return mustDecodeInto(x, r.evidence)
	}
	end := len(r.evidence) - 1 // where a request's order has its index, which fits one byte
	if hasTrailer(tag) {
		end -= trailerBytes
	}
	if known := r.requests[string(r.evidence[:end])]; known != nil {
		*x = known.Sibling(r.evidence[end])
		return x
	}
	if mustDecodeInto(x, r.evidence); x.Request != nil && len(r.requests) < rememberedRequests {
		if r.requests == nil {
			r.requests = map[string]*envelope.Excerpt{}
		}
		r.requests[x.Request.Encoding()] = x
	}
	return x
}

// mustDecodeInto reads evidence that this package encoded, or that Restore checked.
func mustDecodeInto(x *envelope.Excerpt, evidence []byte) *envelope.Excerpt {
	if err := readEvidence(wire.NewReader(evidence), x, nil); err != nil {
		panic(fmt.Sprintf("match: a resting order's evidence is damaged: %v", err))
	}
	return x
}

// stage stores an order that may rest, with the proof that a fill will need, and sets staged.
func (r *frame) stage(staged *book.Staged, p *placement, ladder book.Ladder, price unit.Ticks, left unit.Lots, s *scratch) {
	t, o := p.trader, &p.order
	var resting book.Order
	resting.ID, resting.Price, resting.Size, resting.Left, resting.Expiry = p.id, price, o.Size, left, o.Expiry
	resting.Market, resting.Tag, resting.Ladder = o.Market, tagOf(o), ladder
	resting.TiedTo, resting.Bulk, resting.Visibility = positionOf(o, ladder), bulkOf(p.request()), p.visibility
	evidence, ends := p.evidence(s)
	r.book.Stage(staged, t.Account, &resting, r.book.KeepInBracket(t.Account, o.ClientID, p.bracket, evidence, ends))
}
