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

// A Frame tells every peer alike what is new in its sender's claims. Now and then one repeats them all, so any may be lost.
type Frame struct {
	Charter charter.Number // the newest that its sender knows
	Names   []unit.Hash    // of the last cuts that its sender has heard of
	Claims  []Claim
}

// A Claim says that its sender holds a batch and the uncommitted ones before it, and has found them sound.
// It stands until the next in its lane.
type Claim struct {
	Origin unit.Validator
	Tip    block.Tip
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

// Append encodes c.
func (c *Claim) Append(b []byte) []byte {
	return wire.AppendUint(c.Tip.Append(wire.AppendUint(b, c.Origin)), c.Floor)
}

// Read decodes c.
func (c *Claim) Read(r *wire.Reader) {
	c.Origin = wire.UpTo[unit.Validator](r, genesis.MaxValidators-1)
	c.Tip.Read(r)
	c.Floor = wire.UpTo(r, c.Tip.Number)
}
