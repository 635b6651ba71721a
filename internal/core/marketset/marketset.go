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
type Set struct {
	before [words]uint16 // how many bits are set in the words before each
	words  [words]uint64
}

const words = genesis.MaxMarkets / 64

// Add is for a market below genesis.MaxMarkets.
func (s *Set) Add(market unit.Market) {
	if _, found := s.Find(market); !found {
		s.Flip(market)
	}
}

// Flip adds a market that s lacks, or removes one that it has.
func (s *Set) Flip(market unit.Market) {
	word := market / 64
	s.words[word] ^= 1 << (market % 64)
	added := 2*uint16(s.words[word]>>(market%64)&1) - 1
	for later := word + 1; later < words; later++ {
		s.before[later] += added
	}
}

// Find returns where a market's item is or belongs. A market that cannot exist is not found, and belongs nowhere.
func (s *Set) Find(market unit.Market) (i int, found bool) {
	word, bit := market/64, uint64(1)<<(market%64)
	if word >= words {
		return 0, false
	}
	return int(s.before[word]) + bits.OnesCount64(s.words[word]&(bit-1)), s.words[word]&bit != 0
}

// All yields the markets in order, each after the index of its item.
func (s *Set) All(yield func(int, unit.Market) bool) {
	i := 0
	for word := range s.words {
		for set := s.words[word]; set != 0; set &= set - 1 {
			if !yield(i, unit.Market(64*word+bits.TrailingZeros64(set))) {
				return
			}
			i++
		}
	}
}
