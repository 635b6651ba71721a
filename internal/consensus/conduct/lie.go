// Package conduct keeps the evidence of other validators' lies, for operators and traders to see.
// A liar keeps its seat and its vote.
package conduct

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Kind is a sort of lie that the liar's own signature proves.
type Kind uint8

// The kinds, each with what its proof holds.
const (
	InvalidProposal Kind = iota // the signed tendermint.types.Proposal, then the Block that it names
	DoubleVote                  // a tendermint.types.DuplicateVoteEvidence
	ForkedLane                  // two signed headers (lane.SignedHeader) for one place in a lane
	VoidBatch                   // a signed batch that carries a bad signature
	kinds
)

func (k Kind) String() string {
	return [kinds]string{"invalid_proposal", "double_vote", "forked_lane", "void_batch"}[k]
}

// Lie is evidence against one validator. Whoever reports it has verified it.
type Lie struct {
	Validator unit.Validator
	Kind      Kind
	Time      unit.Time // when it was told, as near as is known
	Detail    string    // for a person
	Proof     [][]byte
}

// Append encodes l.
func (l *Lie) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendUint(wire.AppendUint(b, l.Validator), l.Kind), l.Time)
	b = wire.AppendUint(wire.AppendBytes(b, l.Detail), uint64(len(l.Proof)))
	for _, part := range l.Proof {
		b = wire.AppendBytes(b, part)
	}
	return b
}

// Read decodes l.
func (l *Lie) Read(r *wire.Reader) {
	const maxPart = 2 * block.MaxBytes
	l.Validator, l.Kind, l.Time = wire.Uint[unit.Validator](r), wire.UpTo(r, kinds-1), wire.Int[unit.Time](r)
	l.Detail = string(r.Bytes(maxPart))
	for range r.Count(2) {
		l.Proof = append(l.Proof, r.Bytes(maxPart))
	}
}
