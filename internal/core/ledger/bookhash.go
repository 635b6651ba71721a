package ledger

// Only protocol 3 has this; snapshots.go replaces it.
//
// There a copy of the book starts from an anchor that validators have signed, and a retired key's signature proves nothing.
// So the blocks around a change of seats hold the hash of the book that they began with. Whoever matches one of them
// again and gets its header has the true book, whoever signed the anchor.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// hashedHeights is how many heights before a change of seats hold the hash. The new seats may have too few books
	// to make a block, so the old ones must have made one that holds it.
	hashedHeights = 8

	// The hash follows farTargetBit among the body's Closed bits.
	firstHashBit = farTargetBit + 1
	hashBits     = 8 * len(unit.Hash{})
)

// NearsHandover reports whether a height is one of the last few before a change of seats, whose blocks hold the book's hash.
func (h *head) NearsHandover(height unit.Height) bool { return h.HashesBook(height, height) }

// HashesBook reports whether a block with a cut holds the book's hash, if it is the first to have one since that other
// height. Every notice is longer than hashedHeights, so all ledgers from that block's parent on give the same answer.
func (h *head) HashesBook(since, height unit.Height) bool {
	return h.ProtocolAt(height) == genesis.Protocol3 && h.charters.SeatedFrom(height+hashedHeights) != h.charters.SeatedFrom(since)
}

// HashBook has the block hold the hash of the book that it begins with, if it must. Only then does it call hash.
// Call it before BeginShadow. The witnesses vouch for it.
func (d *Draft) HashBook(hash func() unit.Hash) {
	if d.holdsBookHash {
		h := hash()
		d.setBookHash(block.Bits(h[:]).Has)
	}
}

func (d *Draft) replayBookHash(closed block.Bits) {
	if d.holdsBookHash {
		d.setBookHash(func(bit int) bool { return closed.Has(firstHashBit + bit) })
	}
}

func (d *Draft) setBookHash(has func(bit int) bool) {
	for bit := range hashBits {
		if has(bit) {
			d.body.Closed.Set(firstHashBit + bit)
		}
	}
}
