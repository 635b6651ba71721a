package archive

import (
	"hash/maphash"
	"math/bits"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A fillIndex finds an account's fills in a block. Every client's news of the block waits while it is built,
// so it is a hash table of chains in two flat lists, and allocates nothing for an account.
type fillIndex struct {
	fills []block.Fill
	first []party // of each chain
	next  []party // by party
}

// A party is one side of a fill: 2×sequence+1 for its maker, and one more for its taker. Zero ends a chain.
type party uint32

func (p party) sequence() uint32 { return uint32(p-1) / 2 }

// fillSeed keeps traders from choosing addresses that share a chain.
var fillSeed = maphash.MakeSeed()

func newFillIndex(fills []block.Fill) fillIndex {
	parties := 2 * len(fills)
	x := fillIndex{fills, make([]party, 1<<bits.Len(uint(parties))), make([]party, parties+1)}
	for p := party(parties); p > 0; p-- { // backwards, so that each chain is in order
		first := x.chainOf(x.account(p))
		x.next[p], *first = *first, p
	}
	return x
}

func (x *fillIndex) account(p party) *unit.Address {
	f := &x.fills[p.sequence()]
	if p%2 == 1 {
		return &f.Maker.Account
	}
	return &f.Taker.Account
}

func (x *fillIndex) chainOf(account *unit.Address) *party {
	return &x.first[maphash.Bytes(fillSeed, account[:])&uint64(len(x.first)-1)]
}

// visit gives a fill once, even if the account is on both of its sides.
func (x *fillIndex) visit(account unit.Address, first uint32, yield func(sequence uint32) bool) {
	for p := x.start(&account, first); p != 0; p = x.next[p] {
		if p.sequence() < first || !x.account(p).Is(&account) {
			continue
		}
		if !yield(p.sequence()) {
			return
		}
		first = p.sequence() + 1
	}
}

// start is a party in the account's chain that none of its fills from a sequence on comes before.
func (x *fillIndex) start(account *unit.Address, first uint32) party {
	if int(first) < len(x.fills) {
		for p := party(2*first + 1); p.sequence() == first; p++ {
			if x.account(p).Is(account) {
				return p
			}
		}
	}
	return *x.chainOf(account)
}
