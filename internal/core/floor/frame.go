package floor

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxNames is how many cuts a Frame names: those of the open height and the next, and one that lost a round.
const maxNames = 3

// A Frame is all that a validator claims. It is the same for every peer, and replaces the last, so any may be lost.
type Frame struct {
	Charter charter.Number // the newest that its sender knows
	Names   []unit.Hash    // of the last cuts that its sender has heard of
	Claims  []Claim        // by lane
}

// A Claim says that its sender holds a batch and the uncommitted ones before it, and has found them sound.
// The zero Claim claims nothing.
type Claim struct {
	Tip block.Tip
	// Floor is the number of the batch among those at which the sender's floor is on its disk, or 0.
	Floor uint64
}

// Append encodes f.
func (f *Frame) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, f.Charter), uint64(len(f.Names)))
	for _, name := range f.Names {
		b = append(b, name[:]...)
	}
	return wire.AppendList(b, f.Claims)
}

// Read decodes f.
func (f *Frame) Read(r *wire.Reader) {
	f.Charter = wire.Uint[charter.Number](r)
	f.Names = make([]unit.Hash, r.Count(maxNames))
	for i := range f.Names {
		r.Fill(f.Names[i][:])
	}
	f.Claims = wire.List[Claim](r, genesis.MaxValidators)
}

// Append encodes c. Most lanes of a quiet network have no claim, so that takes one byte.
func (c *Claim) Append(b []byte) []byte {
	if *c == (Claim{}) {
		return wire.AppendBool(b, false)
	}
	return wire.AppendUint(c.Tip.Append(wire.AppendBool(b, true)), c.Floor)
}

// Read decodes c.
func (c *Claim) Read(r *wire.Reader) {
	if !r.Bool() {
		return
	}
	c.Tip.Read(r)
	if c.Floor = wire.UpTo(r, c.Tip.Number); c.Tip.Number == 0 {
		r.Fail("a claim names no batch")
	}
}
