package block

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Endorsement is one validator's signature in a certificate.
type Endorsement struct {
	Validator unit.Validator
	Signature signature.Signature
}

// Certificate is what entitles a block to a vote: f+1 witnesses' signatures of
// its WitnessMessage, or for a reset a quorum's of the ResetMessage. It is
// sorted by validator.
type Certificate []Endorsement

// WitnessMessage says: my own book gave the header with this hash.
func WitnessMessage(chainID string, header unit.Hash) []byte {
	return signature.Message("halyard/witness", chainID, header[:])
}

// ResetMessage says: with the ledger at this root, I have no book and can get
// none. Every block that is not empty changes the root, and so voids it.
func ResetMessage(chainID string, ledger unit.Hash) []byte {
	return signature.Message("halyard/reset", chainID, ledger[:])
}

// Verify checks that c is enough for the block with header h.
func (c Certificate) Verify(g *genesis.Genesis, h *Header) error {
	message, need := WitnessMessage(g.ChainID, h.Hash()), g.Validators.OneHonest()
	if h.Reset {
		message, need = ResetMessage(g.ChainID, h.Parent), g.Validators.Quorum()
	}
	var batch signature.Batch
	var power int64
	for i, e := range c {
		if int(e.Validator) >= len(g.Validators) || (i > 0 && c[i-1].Validator >= e.Validator) {
			return fmt.Errorf("certificate: validator %d is unknown, repeated or out of order", e.Validator)
		}
		power += g.Validators[e.Validator].Power
		batch.Add(g.Validators[e.Validator].Node(), message, e.Signature)
	}
	if power < need {
		return fmt.Errorf("certificate: signed by power %d of the %d needed", power, need)
	}
	if ok, _ := batch.Verify(); !ok {
		return errors.New("certificate: bad signature")
	}
	return nil
}

// Append encodes e.
func (e *Endorsement) Append(b []byte) []byte {
	return append(wire.AppendUint(b, e.Validator), e.Signature[:]...)
}

// Read decodes e.
func (e *Endorsement) Read(r *wire.Reader) {
	e.Validator = wire.Uint[unit.Validator](r)
	r.Fill(e.Signature[:])
}
