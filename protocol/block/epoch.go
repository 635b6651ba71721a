package block

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An EpochProof shows the epoch of a ledger of protocol 5 or later, given its CharterProof.
type EpochProof struct {
	Epoch unit.Time
	Rest  unit.Hash // of all else that the ledger holds, but for its charters
}

// Records is that field of the CharterProof.
func (p *EpochProof) Records() unit.Hash {
	return unit.Sum(slices.Concat([]byte("halyard/epoch"), p.Append(nil)))
}

// Append encodes p.
func (p *EpochProof) Append(b []byte) []byte { return append(wire.AppendInt(b, p.Epoch), p.Rest[:]...) }

// Read decodes p.
func (p *EpochProof) Read(r *wire.Reader) {
	p.Epoch = wire.Int[unit.Time](r)
	r.Fill(p.Rest[:])
}
