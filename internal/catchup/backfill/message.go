package backfill

import (
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// getPage asks for the items of a part of the past, from the number To downwards.
type getPage struct {
	Part     archive.Part
	Hashes   bool // Only a55afadd sets it, for a block of protocol 1. It gets an empty page, and so asks again.
	Locate   bool // Only the highest number of a receipt, record or block that is held is wanted, as the page's one item.
	From, To uint64
	Offset   uint64 // in the encoded page, of the piece that is wanted
}

func (m *getPage) Append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBool(wire.AppendUint(b, m.Part), m.Hashes), m.Locate)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, m.From), m.To), m.Offset)
}

func (m *getPage) Read(r *wire.Reader) {
	m.Part = wire.UpTo(r, archive.Headers)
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

// lackingAtTop counts the items before the first that the sender has.
func (m page) lackingAtTop() (count uint64) {
	for count < uint64(len(m)) && len(m[count]) == 0 {
		count++
	}
	return count
}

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
