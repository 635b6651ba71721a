package block

import (
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Index is every market's index price after a block, which is the one by which that block's rules judged.
// The ledger's root is the hash of an Index, so a header proves it and need not carry it.
type Index struct {
	Prices []IndexPrice // by market
	Rest   unit.Hash    // of all else in the ledger
}

// IndexPrice is one market's index.
type IndexPrice struct {
	Price unit.Ticks
	Stale bool // no quorum has reported it lately
}

// Root is that of the ledger.
func (x *Index) Root() unit.Hash { return unit.Sum(x.Append([]byte("halyard/index"))) }

// Append encodes x.
func (x *Index) Append(b []byte) []byte { return append(wire.AppendList(b, x.Prices), x.Rest[:]...) }

// Read decodes x.
func (x *Index) Read(r *wire.Reader) {
	x.Prices = wire.List[IndexPrice](r, genesis.MaxMarkets)
	r.Fill(x.Rest[:])
}

// Append encodes p.
func (p *IndexPrice) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendInt(b, p.Price), p.Stale)
}

// Read decodes p.
func (p *IndexPrice) Read(r *wire.Reader) {
	p.Price = wire.Int[unit.Ticks](r)
	p.Stale = r.Bool()
}
