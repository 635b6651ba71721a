package block

import (
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A CharterProof shows that a ledger of protocol 2 or later has these charters and no others.
//
// No later protocol may change its layout or its hashes. It is how a binary that cannot read
// a newer ledger learns, with no peer to trust, that it needs an upgrade.
type CharterProof struct {
	Charters charter.History
	Prices   []IndexPrice
	Records  unit.Hash // of all else that the ledger holds
	Notes    unit.Hash // of the notes on its last block
}

// Root is that of the ledger of which p is a proof.
func (p *CharterProof) Root() unit.Hash {
	index := Index{Prices: p.Prices, Rest: RestOf(WithCharters(p.Records, p.Charters), p.Notes)}
	return index.Root()
}

// WithCharters is the hash of all that a ledger holds, given that of its other records.
func WithCharters(records unit.Hash, charters charter.History) unit.Hash {
	hash := charters.Hash()
	return unit.Sum(slices.Concat([]byte("halyard/charters"), records[:], hash[:]))
}

// RestOf is an Index's Rest, given the hashes of all that the ledger holds and of the notes on its last block.
func RestOf(held, notes unit.Hash) unit.Hash {
	return unit.Sum(slices.Concat([]byte("halyard/notes"), held[:], notes[:]))
}

// Append encodes p.
func (p *CharterProof) Append(b []byte) []byte {
	b = wire.AppendList(p.Charters.Append(b), p.Prices)
	return append(append(b, p.Records[:]...), p.Notes[:]...)
}

// Read decodes p.
func (p *CharterProof) Read(r *wire.Reader) {
	p.Charters.Read(r)
	p.Prices = wire.List[IndexPrice](r, len(r.Rest()))
	r.Fill(p.Records[:])
	r.Fill(p.Notes[:])
}

// A body's decree shares one byte string with its Closed bits. Clients of protocol 1 decode a whole body to prove the
// orders behind a fill, and would refuse a new field or kind of action. But they make nothing of those bits.
//
// The bits alone never end in a zero byte. So a string that does is the bits, the decree's excerpt, and a trailer:
// the excerpt's length in two bytes, and that zero. The BookDigests are added after all this, and taken off before it.
const (
	maxClosedBytes     = MaxSpans/8 - DigestsBytes
	decreeTrailerBytes = 3
)

// HasRoomForDecree reports whether y could carry one of any size, beside its Closed bits.
func (y *Body) HasRoomForDecree() bool {
	return y.Decree == nil && len(y.Closed)+envelope.MaxBytes+1+decreeTrailerBytes <= maxClosedBytes // an excerpt adds its index
}

func (y *Body) closedAndDecree() []byte {
	if y.Decree == nil {
		return y.Closed
	}
	both := y.Decree.Append(slices.Clone(y.Closed))
	both = binary.BigEndian.AppendUint16(both, uint16(len(both)-len(y.Closed)))
	return append(both, 0)
}

func (y *Body) splitClosedAndDecree(both []byte, r *wire.Reader) {
	y.Closed, y.Decree = append(Bits(nil), both...), nil
	end := len(both) - decreeTrailerBytes
	if end < 0 || both[len(both)-1] != 0 {
		return
	}
	start := end - int(binary.BigEndian.Uint16(both[end:]))
	if start < 0 {
		r.Fail("the decree is cut short")
		return
	}
	x, err := wire.Decode[envelope.Excerpt](both[start:end])
	if err != nil || x.Action.Kind != envelope.Decree {
		r.Fail("what follows the closed spans is no decree")
		return
	}
	y.Closed, y.Decree = append(Bits(nil), both[:start]...), x
}
