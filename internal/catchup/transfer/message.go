package transfer

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// ChunkBytes is the size of every chunk of a file but its last.
	ChunkBytes = 512 << 10
	// MaxOffered bounds the snapshots in an offer.
	MaxOffered = 3
	maxPath    = 32
	maxUsing   = 48 // so that they fit in wire.MaxGrowth
)

// Want asks for a snapshot.
type Want struct {
	// From is the oldest height whose ledger the sender has. It is for donors that write snapshots on demand.
	From unit.Height
	// Replays says that the sender can use an older book too. Releases up to protocol 3 cannot, and leave it out.
	Replays bool
	// Using is the heights of the snapshots that the sender is fetching or replaying. A donor goes on keeping and offering them.
	Using []unit.Height
}

func (m *Want) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendBool(wire.AppendUint(b, m.From), m.Replays), uint64(len(m.Using)))
	for _, height := range m.Using {
		b = wire.AppendUint(b, height)
	}
	return b
}

func (m *Want) Read(r *wire.Reader) {
	m.From = wire.Uint[unit.Height](r)
	m.Replays = len(r.Rest()) > 0 && r.Bool()
	if len(r.Rest()) > 0 {
		for range r.Count(maxUsing) {
			m.Using = append(m.Using, wire.Uint[unit.Height](r))
		}
	}
}

// A Name is that of a file: the height that it is of, and the list of its chunks.
type Name struct {
	Height unit.Height
	Chunks block.List
}

func (m *Name) Append(b []byte) []byte { return appendChunks(wire.AppendUint(b, m.Height), m.Chunks) }

func (m *Name) Read(r *wire.Reader) { m.Height, m.Chunks = wire.Uint[unit.Height](r), readChunks(r) }

func appendChunks(b []byte, l block.List) []byte {
	return wire.AppendUint(append(b, l.Root[:]...), l.Count)
}

func readChunks(r *wire.Reader) (l block.List) {
	r.Fill(l.Root[:])
	l.Count = wire.Uint[uint32](r)
	return l
}

// A Listing is a snapshot on offer: one file, and with a book the ledger of its height.
type Listing struct {
	Name
	Ledger block.List
}

// Offer answers a want.
type Offer struct {
	HasBook  bool
	Listings []Listing // oldest first
}

// Append puts the ledgers last, where releases up to protocol 3 pass over them.
func (m *Offer) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendBool(b, m.HasBook), uint64(len(m.Listings)))
	for _, l := range m.Listings {
		b = l.Name.Append(b)
	}
	for _, l := range m.Listings {
		b = appendChunks(b, l.Ledger)
	}
	return b
}

func (m *Offer) Read(r *wire.Reader) {
	m.HasBook = r.Bool()
	for _, name := range wire.List[Name](r, MaxOffered) {
		m.Listings = append(m.Listings, Listing{Name: name})
	}
	for i := 0; i < len(m.Listings) && len(r.Rest()) > 0; i++ {
		m.Listings[i].Ledger = readChunks(r)
	}
}

// Get asks for a chunk.
type Get struct {
	Height   unit.Height
	Index    uint32
	OfLedger bool // that goes with the book of that height
}

func (m *Get) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(b, m.Height), m.Index), m.OfLedger)
}

func (m *Get) Read(r *wire.Reader) {
	m.Height, m.Index = wire.Uint[unit.Height](r), wire.Uint[uint32](r)
	m.OfLedger = len(r.Rest()) > 0 && r.Bool()
}

// Chunk answers a get. Its path shows which file it is of.
type Chunk struct {
	Height unit.Height
	Index  uint32
	Data   []byte
	Path   []unit.Hash
}

func (m *Chunk) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, m.Height), m.Index)
	b = wire.AppendUint(wire.AppendBytes(b, m.Data), uint64(len(m.Path)))
	for i := range m.Path {
		b = append(b, m.Path[i][:]...)
	}
	return b
}

func (m *Chunk) Read(r *wire.Reader) {
	m.Height, m.Index = wire.Uint[unit.Height](r), wire.Uint[uint32](r)
	m.Data = r.Bytes(ChunkBytes)
	m.Path = make([]unit.Hash, r.Count(maxPath))
	for i := range m.Path {
		r.Fill(m.Path[i][:])
	}
}
