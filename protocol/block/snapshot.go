package block

import (
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Snapshot names the book as it was written out after the block of a height, by the list of its chunks.
type Snapshot struct {
	Height unit.Height
	Chunks List
}

// Append encodes s. The last byte is not zero unless s has no chunks.
func (s *Snapshot) Append(b []byte) []byte {
	b = wire.AppendUint(b, s.Height)
	return wire.AppendUint(append(b, s.Chunks.Root[:]...), s.Chunks.Count)
}

// Read decodes s.
func (s *Snapshot) Read(r *wire.Reader) {
	s.Height = wire.Uint[unit.Height](r)
	r.Fill(s.Chunks.Root[:])
	s.Chunks.Count = wire.Uint[uint32](r)
}

// A SnapshotVote is a validator's word that its own book gave a snapshot. It travels in that validator's lane, which signs it.
type SnapshotVote struct {
	Validator unit.Validator
	Snapshot
}

// MaxSnapshotVoteBytes bounds an encoded SnapshotVote.
const MaxSnapshotVoteBytes = 50

// Append encodes v.
func (v *SnapshotVote) Append(b []byte) []byte {
	return v.Snapshot.Append(wire.AppendUint(b, v.Validator))
}

// Read decodes v.
func (v *SnapshotVote) Read(r *wire.Reader) {
	v.Validator = wire.Uint[unit.Validator](r)
	v.Snapshot.Read(r)
}
