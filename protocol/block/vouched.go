package block

// This file has the validators' word on what no block proves. protocol/spec/old-blocks.md specifies it.

import (
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// MaxVouchedBytes bounds an answer.
const MaxVouchedBytes = 2 << 20

// A Topic is the first byte of a question.
type Topic = byte

// The topics. Clients ask only AboutHash.
const (
	AboutCandles  Topic = iota // + a span of time
	AboutBookmark              // + a height: the ledger's time and root there
	AboutHash                  // + a height: the hash of that block's CometBFT header
	AboutEntries               // + a list of history and a page of it: its entries
	AboutDigests               // + a part, a height and a count: the hashes of the terms or endings of blocks of protocol 1
)

// HashQuestion asks for the hash of the block at a height.
func HashQuestion(height unit.Height) []byte { return wire.AppendUint([]byte{AboutHash}, height) }

// VouchMessage says: my own records give the answer with this hash. A validator signs it with its node key.
func VouchMessage(chainID string, question []byte, answer unit.Hash) []byte {
	return signature.Message("halyard/vouch", chainID, append(answer[:], question...))
}

// Vouched is an answer with the validators that vouch for it, in any order.
type Vouched struct {
	Answer  []byte
	Signers []Endorsement
}

// Power is that of the signers. It is 0 if one is repeated, or has not signed this answer to that question.
func (v *Vouched) Power(chainID string, seats genesis.Validators, question []byte) (power int64) {
	message, hasSigned := VouchMessage(chainID, question, unit.Sum(v.Answer)), map[unit.Validator]bool{}
	for _, e := range v.Signers {
		if int(e.Validator) >= len(seats) || hasSigned[e.Validator] || !signature.Verify(seats[e.Validator].Node(), message, e.Signature) {
			return 0
		}
		hasSigned[e.Validator] = true
		power += seats[e.Validator].Power
	}
	return power
}

// Append encodes v.
func (v *Vouched) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendBytes(b, v.Answer), v.Signers)
}

// Read decodes v.
func (v *Vouched) Read(r *wire.Reader) {
	v.Answer, v.Signers = r.Bytes(MaxVouchedBytes), wire.List[Endorsement](r, genesis.MaxValidators)
}
