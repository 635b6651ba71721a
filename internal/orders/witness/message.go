package witness

import (
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// slot names a block yet to be made: its height, and the ledger's root before
// it. The block before may still be awaiting its votes.
type slot struct {
	Height unit.Height
	Parent unit.Hash
}

func slotAfter(head voter.Head) slot { return slot{head.Height + 1, head.State.Root()} }

func (m *slot) Append(b []byte) []byte { return append(wire.AppendUint(b, m.Height), m.Parent[:]...) }

func (m *slot) Read(r *wire.Reader) {
	m.Height = wire.Uint[unit.Height](r)
	r.Fill(m.Parent[:])
}

// borrow asks for a cut on which to build that block.
type borrow struct{ slot }

// loan is the cut that its sender would have proposed.
type loan struct {
	slot
	Cut block.Cut
}

func (m *loan) Append(b []byte) []byte { return wire.AppendList(m.slot.Append(b), m.Cut) }

func (m *loan) Read(r *wire.Reader) {
	m.slot.Read(r)
	m.Cut = wire.List[block.Tip](r, genesis.MaxValidators)
}

// request asks a witness to match a cut and sign the result. A proposer never
// uses one Time twice, so that names the request.
type request struct {
	slot
	Time   unit.Time
	Source unit.Validator // who holds the cut's batches
	Cut    block.Cut
}

func (m *request) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(wire.AppendInt(m.slot.Append(b), m.Time), m.Source), m.Cut)
}

func (m *request) Read(r *wire.Reader) {
	m.slot.Read(r)
	m.Time, m.Source = wire.Int[unit.Time](r), wire.Uint[unit.Validator](r)
	m.Cut = wire.List[block.Tip](r, genesis.MaxValidators)
}

// verdict answers a request. A witness that abstains sends none.
type verdict struct {
	Request   unit.Time
	Signed    bool // or else refused
	Header    unit.Hash
	Signature signature.Signature
}

func (m *verdict) Append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendInt(b, m.Request), m.Signed)
	return append(append(b, m.Header[:]...), m.Signature[:]...)
}

func (m *verdict) Read(r *wire.Reader) {
	m.Request, m.Signed = wire.Int[unit.Time](r), r.Bool()
	r.Fill(m.Header[:])
	r.Fill(m.Signature[:])
}

// result is the block that a witness signed, with its body still encoded.
type result struct {
	Header block.Header
	Body   []byte
}

func (m *result) Append(b []byte) []byte { return wire.AppendBytes(m.Header.Append(b), m.Body) }

func (m *result) Read(r *wire.Reader) {
	m.Header.Read(r)
	m.Body = r.Bytes(block.MaxBytes)
}

// fetch asks a witness for the result that it signed.
type fetch struct {
	Header unit.Hash
}

func (m *fetch) Append(b []byte) []byte { return append(b, m.Header[:]...) }
func (m *fetch) Read(r *wire.Reader)    { r.Fill(m.Header[:]) }
