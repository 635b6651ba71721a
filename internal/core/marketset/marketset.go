// Package marketset indexes a list that has an item for each of some markets, in their order.
//
// Every order asks for its market's item, and each probe of a search would wait for memory. A Set counts bits instead.
package marketset

import (
	"math/bits"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Set has a bit for each market. The zero Set is empty.
type Set [genesis.MaxMarkets / 64]uint64

// Add is for a market below genesis.MaxMarkets.
func (s *Set) Add(market unit.Market) { s[market/64] |= 1 << (market % 64) }

// Flip adds a market that s lacks, or removes one that it has.
func (s *Set) Flip(market unit.Market) { s[market/64] ^= 1 << (market % 64) }

// Find returns where a market's item is or belongs. A market that cannot exist is not found, and belongs nowhere.
func (s *Set) Find(market unit.Market) (i int, found bool) {
	word, bit := int(market/64), uint64(1)<<(market%64)
	if word >= len(s) {
		return 0, false
	}
	for _, earlier := range s[:word] {
		i += bits.OnesCount64(earlier)
	}
	return i + bits.OnesCount64(s[word]&(bit-1)), s[word]&bit != 0
}

// All yields the markets in order, each after the index of its item.
func (s *Set) All(yield func(int, unit.Market) bool) {
	i := 0
	for word := range s {
		for set := s[word]; set != 0; set &= set - 1 {
			if !yield(i, unit.Market(64*word+bits.TrailingZeros64(set))) {
				return
			}
			i++
		}
	}
}
