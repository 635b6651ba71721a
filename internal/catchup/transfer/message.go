package transfer

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on a checkpoint.
const (
	ChunkBytes = 512 << 10
	maxPath    = 32
)

// Want asks for a checkpoint. One older than From is of no use to the sender.
type Want struct{ From unit.Height }

func (m *Want) Append(b []byte) []byte { return wire.AppendUint(b, m.From) }
func (m *Want) Read(r *wire.Reader)    { m.From = wire.Uint[unit.Height](r) }

// Checkpoint names the book at a height by the list of its chunks.
type Checkpoint struct {
	Height unit.Height
	Chunks block.List
}

func (m *Checkpoint) Append(b []byte) []byte {
	return wire.AppendUint(append(wire.AppendUint(b, m.Height), m.Chunks.Root[:]...), m.Chunks.Count)
}

func (m *Checkpoint) Read(r *wire.Reader) {
	m.Height = wire.Uint[unit.Height](r)
	r.Fill(m.Chunks.Root[:])
	m.Chunks.Count = wire.Uint[uint32](r)
}

// Offer answers a want.
type Offer struct {
	HasBook     bool
	Checkpoints []Checkpoint
}

func (m *Offer) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendBool(b, m.HasBook), m.Checkpoints)
}

func (m *Offer) Read(r *wire.Reader) {
	m.HasBook, m.Checkpoints = r.Bool(), wire.List[Checkpoint](r, OfferedCheckpoints)
}

// Get asks for a chunk.
type Get struct {
	Height unit.Height
	Index  uint32
}

func (m *Get) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, m.Height), m.Index) }
func (m *Get) Read(r *wire.Reader) {
	m.Height, m.Index = wire.Uint[unit.Height](r), wire.Uint[uint32](r)
}

// Chunk answers a get.
type Chunk struct {
	Get
	Data []byte
	Path []unit.Hash
}

func (m *Chunk) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendBytes(m.Get.Append(b), m.Data), uint64(len(m.Path)))
	for i := range m.Path {
		b = append(b, m.Path[i][:]...)
	}
	return b
}

func (m *Chunk) Read(r *wire.Reader) {
	m.Get.Read(r)
	m.Data = r.Bytes(ChunkBytes)
	m.Path = make([]unit.Hash, r.Count(maxPath))
	for i := range m.Path {
		r.Fill(m.Path[i][:])
	}
}
