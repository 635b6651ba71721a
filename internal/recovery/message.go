package recovery

import (
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on a checkpoint.
const (
	chunkBytes = 512 << 10
	maxPath    = 32
)

// want asks for a checkpoint. One older than From is of no use to the sender.
type want struct{ From unit.Height }

func (m *want) Append(b []byte) []byte { return wire.AppendUint(b, m.From) }
func (m *want) Read(r *wire.Reader)    { m.From = wire.Uint[unit.Height](r) }

// checkpoint names the book at a height by the list of its chunks.
type checkpoint struct {
	Height unit.Height
	Chunks block.List
}

func (m *checkpoint) Append(b []byte) []byte {
	return wire.AppendUint(append(wire.AppendUint(b, m.Height), m.Chunks.Root[:]...), m.Chunks.Count)
}

func (m *checkpoint) Read(r *wire.Reader) {
	m.Height = wire.Uint[unit.Height](r)
	r.Fill(m.Chunks.Root[:])
	m.Chunks.Count = wire.Uint[uint32](r)
}

// offer answers a want.
type offer struct {
	HasBook     bool
	Checkpoints []checkpoint
}

func (m *offer) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendBool(b, m.HasBook), m.Checkpoints)
}

func (m *offer) Read(r *wire.Reader) {
	m.HasBook, m.Checkpoints = r.Bool(), wire.List[checkpoint](r, offeredCheckpoints)
}

// get asks for a chunk.
type get struct {
	Height unit.Height
	Index  uint32
}

func (m *get) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, m.Height), m.Index) }
func (m *get) Read(r *wire.Reader) {
	m.Height, m.Index = wire.Uint[unit.Height](r), wire.Uint[uint32](r)
}

// chunk answers a get.
type chunk struct {
	get
	Data []byte
	Path []unit.Hash
}

func (m *chunk) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendBytes(m.get.Append(b), m.Data), uint64(len(m.Path)))
	for i := range m.Path {
		b = append(b, m.Path[i][:]...)
	}
	return b
}

func (m *chunk) Read(r *wire.Reader) {
	m.get.Read(r)
	m.Data = r.Bytes(chunkBytes)
	m.Path = make([]unit.Hash, r.Count(maxPath))
	for i := range m.Path {
		r.Fill(m.Path[i][:])
	}
}

// bookless is the sender's signature of a block.ResetMessage.
type bookless struct {
	Ledger    unit.Hash
	Signature signature.Signature
}

func (m *bookless) Append(b []byte) []byte {
	return append(append(b, m.Ledger[:]...), m.Signature[:]...)
}

func (m *bookless) Read(r *wire.Reader) {
	r.Fill(m.Ledger[:])
	r.Fill(m.Signature[:])
}

// getPage asks for the records of blocks, from To downwards.
type getPage struct{ From, To unit.Height }

func (m *getPage) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, m.From), m.To) }
func (m *getPage) Read(r *wire.Reader) {
	m.From, m.To = wire.Uint[unit.Height](r), wire.Uint[unit.Height](r)
}

// page answers a getPage with as many records as its sender cares to, if any.
type page struct {
	Top     unit.Height
	Records [][]byte
}

func (m *page) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, m.Top), uint64(len(m.Records)))
	for _, record := range m.Records {
		b = wire.AppendBytes(b, record)
	}
	return b
}

func (m *page) Read(r *wire.Reader) {
	m.Top = wire.Uint[unit.Height](r)
	for range r.Count(pageRecords) {
		m.Records = append(m.Records, r.Bytes(mesh.MaxMessage))
	}
}
