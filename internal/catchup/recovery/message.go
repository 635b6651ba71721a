package recovery

import (
	"github.com/halyard-exchange/halyard/internal/store/archive"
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

// getPage asks for the items of a part of the past, from the number To downwards.
type getPage struct {
	Part     archive.Part
	Hashes   bool // Only the hash of each item is wanted.
	Locate   bool // Only the highest number of a receipt, record or block that is held is wanted, as the page's one item.
	From, To uint64
	Offset   uint64 // in the encoded page, of the piece that is wanted
}

func (m *getPage) Append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBool(wire.AppendUint(b, m.Part), m.Hashes), m.Locate)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, m.From), m.To), m.Offset)
}

func (m *getPage) Read(r *wire.Reader) {
	m.Part = wire.UpTo(r, archive.Records)
	m.Hashes = r.Bool()
	m.Locate = r.Bool()
	m.From = wire.Uint[uint64](r)
	m.To = wire.Uint[uint64](r)
	m.Offset = wire.Uint[uint64](r)
}

// piece answers a getPage with some of an encoded page.
type piece struct {
	getPage
	More  bool // The page goes on after these bytes.
	Bytes []byte
}

func (m *piece) Append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(m.getPage.Append(b), m.More), m.Bytes)
}

func (m *piece) Read(r *wire.Reader) {
	m.getPage.Read(r)
	m.More = r.Bool()
	m.Bytes = r.Bytes(pieceBytes)
}

// A page is as many items as its sender cares to give. One that the sender lacks is empty.
// It ends before an item that the sender's book has yet to reach, so it may have none.
type page [][]byte

func (m *page) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(*m)))
	for _, item := range *m {
		b = wire.AppendBytes(b, item)
	}
	return b
}

func (m *page) Read(r *wire.Reader) {
	for range r.Count(pageItems) {
		*m = append(*m, r.Bytes(maxPageBytes))
	}
}
