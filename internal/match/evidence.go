package match

import (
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

// commonEnds is what x's encoding, of that length, has in common with its neighbours'.
func commonEnds(x *envelope.Excerpt, length int) book.Ends {
	if x.Count < leastToShare {
		return book.Ends{}
	}
	const hashBytes, indexBytes = len(unit.Hash{}), 1
	var stack [128]byte
	place := int(x.Index) % neighbours
	below := merkle.PathLen(place, min(neighbours, int(x.Count-x.Index)+place))
	return book.Ends{
		Front: length - indexBytes - len(x.Action.Append(stack[:0])) - len(x.Path)*hashBytes,
		Back:  (len(x.Path) - below) * hashBytes,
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
