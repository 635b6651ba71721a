package handover

// This file has the links by which a header names some of its ancestors. protocol/spec/old-blocks.md specifies them.

import (
	"fmt"
	"iter"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Stride is the distance between the blocks that links name.
const Stride = 32

// spans has one entry for each link, which names the last earlier block whose height is a multiple of it.
var spans = [...]unit.Height{Stride, Stride * Stride, Stride * Stride * Stride, Stride * Stride * Stride * Stride}

const (
	hashBytes = len(unit.Hash{})
	// LinksBytes is the size of the links. From protocol 2 they follow the ledger's root in a header's app hash.
	LinksBytes = len(spans) * hashBytes
)

// HasLinks is false for the headers of protocol 1, and for the first after them. Those name only their parents.
func HasLinks(header *cmt.Header) bool { return len(header.AppHash) >= hashBytes+LinksBytes }

// linksOf gives zero for a block that there never was, or that came before protocol 2.
func linksOf(header *cmt.Header) (links [len(spans)]unit.Hash) {
	if HasLinks(header) {
		for i := range links {
			links[i] = unit.Hash(header.AppHash[(1+i)*hashBytes:])
		}
	}
	return links
}

// AppendLinksAfter appends the links of the block that follows a header.
func AppendLinksAfter(b []byte, header *cmt.Header) []byte {
	for i, link := range linksOf(header) {
		if unit.Height(header.Height)%spans[i] == 0 {
			copy(link[:], header.Hash())
		}
		b = append(b, link[:]...)
	}
	return b
}

// named yields the heights and hashes of the ancestors that a header names, nearest first.
func named(header *cmt.Header) iter.Seq2[unit.Height, unit.Hash] {
	return func(yield func(unit.Height, unit.Hash) bool) {
		parent := unit.Height(header.Height - 1)
		if len(header.LastBlockID.Hash) != hashBytes || !yield(parent, unit.Hash(header.LastBlockID.Hash)) {
			return
		}
		for i, link := range linksOf(header) {
			if link != (unit.Hash{}) && !yield(parent-parent%spans[i], link) {
				return
			}
		}
	}
}

// NextToward is the step from one height's SignedHeader towards a lower height: the oldest block that it names, of those not below that.
func NextToward(encoded []byte, from, to unit.Height) (unit.Height, error) {
	header, err := decodeHeader(encoded)
	if err != nil {
		return 0, err
	}
	if unit.Height(header.Height) != from || from <= to {
		return 0, fmt.Errorf("the header of block %d is no step from block %d to block %d", header.Height, from, to)
	}
	next := from - 1
	for ancestor := range named(&header) {
		if ancestor >= to {
			next = ancestor
		}
	}
	return next, nil
}
