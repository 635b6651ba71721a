package book

import (
	"encoding/binary"
	"math/bits"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// golden is odd, and has no pattern in its bits.
const golden = 0x9e3779b97f4a7c15

// mix hashes a few words. The book's digest is a sum of such hashes, so that a
// change updates it in constant time. It catches bugs, not adversaries.
func mix(words ...uint64) (h uint64) {
	for _, w := range words {
		h = mixIn(h, w)
	}
	return h
}

// mixIn is the mix of one more word after those whose mix is h.
func mixIn(h, word uint64) uint64 {
	high, low := bits.Mul64((h^word)+golden, golden)
	return high ^ low
}

func mixAddress(a unit.Address) uint64 {
	le := binary.LittleEndian
	return mix(le.Uint64(a[:]), le.Uint64(a[8:]), uint64(le.Uint32(a[16:])))
}

// mix covers all of an order but its arrival.
func (r *record) mix(owner *Account) uint64 {
	kind := uint64(r.Visibility)<<32 | uint64(r.TiedTo)<<24 | uint64(r.Market)<<8 | uint64(r.Ladder)
	h := mixIn(mixIn(r.identity(owner), uint64(r.Price)), uint64(r.Size))
	return mixIn(mixIn(mixIn(h, uint64(r.Left)), uint64(r.Expiry)), kind)
}

// identity is a hash of which order this is. With its arrival number, it covers the order's place in its queues.
func (r *record) identity(owner *Account) uint64 { return mixIn(owner.hash, uint64(r.ID)) }

func (n note) mix() uint64 { return n.mixAfter(mix(mixAddress(n.account))) }

// mixAfter is mix, given the hash of the note's Account.
func (n *note) mixAfter(account uint64) uint64 {
	le := binary.LittleEndian
	h := mixIn(account, uint64(n.scope.kind)<<16|uint64(n.scope.market))
	return mixIn(mixIn(mixIn(h, le.Uint64(n.scope.name[:])), le.Uint64(n.scope.name[8:])), uint64(n.id))
}
