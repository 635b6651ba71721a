package book

import (
	"math"
	"math/bits"
)

// A rank is a price as one ladder sorts it: the best is the lowest. It is neither zero nor noRank.
type rank uint64

// noRank is beyond all others.
const noRank rank = math.MaxUint64

func (r rank) key() [1]uint64 { return [1]uint64{uint64(r)} }

// A rankSet keeps ranks in order, as a tree of bitmaps. A word at depth 0 has a bit for each of 64 neighbouring ranks,
// and a word at any greater depth has one for each of 64 words of the depth before. Only words with a bit set are stored.
//
// Quotes crowd into neighbouring prices, so nearly every change and every search ends at depth 0.
type rankSet struct{ words table[[1]uint64, uint64] }

const (
	wordBits = 6  // a word has 1<<wordBits bits
	depths   = 11 // which cover 64 bits
)

// wordKey names the word that has the bit with that number, among all those of its depth.
func wordKey(depth int, bit uint64) [1]uint64 { return [1]uint64{bit>>wordBits<<4 | uint64(depth+1)} }

func maskOf(bit uint64) uint64 { return 1 << (bit % (1 << wordBits)) }

func (s *rankSet) add(r rank) {
	for depth, bit := 0, uint64(r); depth < depths; depth, bit = depth+1, bit>>wordBits {
		word := s.words.insert(wordKey(depth, bit))
		wasStored := *word != 0
		*word |= maskOf(bit)
		if wasStored {
			return
		}
	}
}

// remove takes out a rank that is in the set.
func (s *rankSet) remove(r rank) {
	for depth, bit := 0, uint64(r); depth < depths; depth, bit = depth+1, bit>>wordBits {
		word := s.words.find(wordKey(depth, bit))
		*word &^= maskOf(bit)
		if *word != 0 {
			return
		}
		s.words.delete(wordKey(depth, bit))
	}
}

// next is the lowest rank in the set that is at least first, or noRank.
func (s *rankSet) next(first rank) rank {
	depth, bit := 0, uint64(first)
	for s.bitsFrom(depth, bit) == 0 {
		depth, bit = depth+1, bit>>wordBits+1
		if depth == depths {
			return noRank
		}
	}
	for {
		bit += uint64(bits.TrailingZeros64(s.bitsFrom(depth, bit)))
		if depth == 0 {
			return rank(bit)
		}
		depth, bit = depth-1, bit<<wordBits
	}
}

// bitsFrom is the word that has a bit, shifted to begin with it.
func (s *rankSet) bitsFrom(depth int, bit uint64) uint64 {
	if word := s.words.find(wordKey(depth, bit)); word != nil {
		return *word >> (bit % (1 << wordBits))
	}
	return 0
}
