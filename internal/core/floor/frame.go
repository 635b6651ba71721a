package floor

import (
	"encoding/binary"
	"math/bits"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxNames is how many cuts a Frame names: those of the open height and the next, and one that lost a round.
const maxNames = 3

// A Frame tells a peer what is new in its sender's claims. Now and then one repeats them all, so any may be lost.
type Frame struct {
	Charter charter.Number // the newest that its sender knows
	Names   []unit.Hash    // of the last cuts that its sender has heard of
	// WantsHashes asks the recipient for Claims in place of Briefs, until a frame says otherwise.
	WantsHashes bool
	Claims      []Claim
	Salt        Salt // of the Briefs' tags
	Briefs      []Brief
}

// A Claim says that its sender holds a batch and the uncommitted ones before it, and has found them sound.
// It stands until the next in its lane.
type Claim struct {
	Origin unit.Validator
	Tip    block.Tip
	// Floor is the number of the batch among those at which the sender's floor is on its disk, or 0.
	Floor uint64
}

// A Brief is a Claim in a quarter of the bytes. It is enough for a peer that holds the batch on its own branch.
type Brief struct {
	Origin unit.Validator
	Run    uint8 // the low byte of the incarnation
	Number uint64
	Tag    Tag
	// Unfloored is one more than the batches that are claimed beyond the floor, or 0 if there is no floor.
	Unfloored uint16
}

// A Salt is drawn at random for each round of frames, after the batches that they claim were signed. So an origin
// cannot prepare two batches with one Tag. To match one afterwards takes 2^48 tries, and fools one peer about one claim.
type Salt [8]byte

// A Tag stands for a batch's hash under one Salt.
type Tag [6]byte

func (s Salt) tag(hash *unit.Hash) Tag {
	word := binary.LittleEndian.Uint64
	mix := func(a, b uint64) uint64 {
		high, low := bits.Mul64(a, b)
		return high ^ low
	}
	first, second := word(s[:]), bits.RotateLeft64(word(s[:]), 29)
	var sum [8]byte
	binary.LittleEndian.PutUint64(sum[:], mix(word(hash[0:])^first, word(hash[8:])^second)^mix(word(hash[16:])+first, word(hash[24:])+second))
	return Tag(sum[:])
}

func (c *Claim) brief(salt Salt) Brief {
	b := Brief{Origin: c.Origin, Run: uint8(c.Tip.Incarnation), Number: c.Tip.Number, Tag: salt.tag(&c.Tip.Hash)}
	if c.Floor > 0 {
		b.Unfloored = uint16(c.Tip.Number - c.Floor + 1) // No more than maxClaimed batches are claimed.
	}
	return b
}

func (b *Brief) floor() uint64 {
	if b.Unfloored == 0 || uint64(b.Unfloored) > b.Number {
		return 0
	}
	return b.Number + 1 - uint64(b.Unfloored)
}

// Append encodes f.
func (f *Frame) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, f.Charter), uint64(len(f.Names)))
	for _, name := range f.Names {
		b = append(b, name[:]...)
	}
	b = wire.AppendList(wire.AppendBool(b, f.WantsHashes), f.Claims)
	return wire.AppendList(append(b, f.Salt[:]...), f.Briefs)
}

// Read decodes f.
func (f *Frame) Read(r *wire.Reader) {
	f.Charter = wire.Uint[charter.Number](r)
	f.Names = make([]unit.Hash, r.Count(maxNames))
	for i := range f.Names {
		r.Fill(f.Names[i][:])
	}
	f.WantsHashes = r.Bool()
	f.Claims = wire.List[Claim](r, genesis.MaxValidators)
	r.Fill(f.Salt[:])
	f.Briefs = make([]Brief, r.Count(genesis.MaxValidators))
	for i := range f.Briefs {
		f.Briefs[i].Read(r)
	}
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

// Append encodes b.
func (b *Brief) Append(to []byte) []byte {
	to = wire.AppendUint(wire.AppendUint(wire.AppendUint(to, b.Origin), b.Run), b.Number)
	return wire.AppendUint(append(to, b.Tag[:]...), b.Unfloored)
}

// Read decodes b.
func (b *Brief) Read(r *wire.Reader) {
	b.Origin = wire.UpTo[unit.Validator](r, genesis.MaxValidators-1)
	b.Run, b.Number = wire.Uint[uint8](r), wire.Uint[uint64](r)
	r.Fill(b.Tag[:])
	b.Unfloored = wire.Uint[uint16](r)
}
