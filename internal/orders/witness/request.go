package witness

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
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

// A Request asks every validator to match its sender's cut.
type Request struct {
	slot
	Time unit.Time
	Cut  block.Cut
}

// isSameAs is false if either is nil.
func (m *Request) isSameAs(other *Request) bool {
	return m != nil && other != nil && m.slot == other.slot && m.Time == other.Time && slices.Equal(m.Cut, other.Cut)
}

// Append encodes m.
func (m *Request) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendInt(m.slot.Append(b), m.Time), m.Cut)
}

// Read decodes m.
func (m *Request) Read(r *wire.Reader) {
	m.slot.Read(r)
	m.Time = wire.Int[unit.Time](r)
	m.Cut = wire.List[block.Tip](r, genesis.MaxValidators)
}
