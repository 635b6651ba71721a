package block

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// RefundAccount takes the number of a deposit that its own account cannot. An attestation may outlast a refusal, so
// only this makes sure that a refunded deposit is never credited too. It is a hash, so no key can spend from it.
var RefundAccount = func() unit.Address {
	hash := signature.Keccak([]byte("halyard/bridge/refunds"))
	return unit.Address(hash[:])
}()

// A Refund is a deposit that the ledger has credited to the RefundAccount.
type Refund struct {
	Number uint64
	Amount unit.Micros
}

// Append encodes f.
func (f *Refund) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendUint(b, f.Number), f.Amount)
}

// Read decodes f.
func (f *Refund) Read(r *wire.Reader) {
	f.Number, f.Amount = wire.Uint[uint64](r), wire.Int[unit.Micros](r)
}

// Refunds commits to a list of them, to which the ledger only adds. The zero value is the empty list.
type Refunds struct {
	Count uint64
	Hash  unit.Hash
}

// With adds one.
func (l Refunds) With(f Refund) Refunds {
	return Refunds{l.Count + 1, unit.Sum(f.Append(l.Hash[:]))}
}

// Append encodes l.
func (l *Refunds) Append(b []byte) []byte { return append(wire.AppendUint(b, l.Count), l.Hash[:]...) }

// Read decodes l.
func (l *Refunds) Read(r *wire.Reader) {
	l.Count = wire.Uint[uint64](r)
	r.Fill(l.Hash[:])
}

// A BridgeProof shows what custodians must know of a ledger of protocol 5 or later, given its CharterProof.
type BridgeProof struct {
	Epoch   unit.Time
	Refunds Refunds
	Rest    unit.Hash // of all else that the ledger holds, but for its charters
}

// Records is that field of the CharterProof.
func (p *BridgeProof) Records() unit.Hash {
	return unit.Sum(slices.Concat([]byte("halyard/bridge"), p.Append(nil)))
}

// Append encodes p.
func (p *BridgeProof) Append(b []byte) []byte {
	return append(p.Refunds.Append(wire.AppendInt(b, p.Epoch)), p.Rest[:]...)
}

// Read decodes p.
func (p *BridgeProof) Read(r *wire.Reader) {
	p.Epoch = wire.Int[unit.Time](r)
	p.Refunds.Read(r)
	r.Fill(p.Rest[:])
}
