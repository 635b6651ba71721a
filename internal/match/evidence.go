package match

import (
	"bytes"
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

// commonEnds is what x's encoding has in common with its neighbours'.
func commonEnds(x *envelope.Excerpt, encoding []byte) book.Ends {
	if x.Request != nil && x.Count > 1 {
		return book.Ends{Front: len(x.Request.Encoding())} // all but the index
	}
	if x.Count < leastToShare {
		return book.Ends{}
	}
	place := int(x.Index) % neighbours
	below := merkle.PathLen(place, min(neighbours, int(x.Count-x.Index)+place))
	return book.Ends{
		Front: bytes.Index(encoding, x.Signature[:]) + len(x.Signature), // which ends the seal
		Back:  (len(x.Path) - below) * len(unit.Hash{}),
	}
}

// excerpt returns a resting order with its proof, in memory of its own.
func (r *run) excerpt(h book.Handle) *envelope.Excerpt {
	r.evidence = r.book.AppendEvidence(r.evidence[:0], h)
	return mustDecode(r.evidence)
}

// mustDecode reads evidence that this package encoded, or that Restore checked.
func mustDecode(evidence []byte) *envelope.Excerpt {
	x, err := wire.Decode[envelope.Excerpt](evidence)
	if err != nil {
		panic(fmt.Sprintf("match: a resting order's evidence is damaged: %v", err))
	}
	return x
}
