package trie

import (
	"cmp"
	"math/bits"
)

// A Key is that of a Table's entry: up to 32 bytes as big-endian words, with zeros after them.
// All the keys of one Table have the same length.
type Key [4]uint64

// Compare orders keys as bytes.Compare does their bytes.
func (k *Key) Compare(other *Key) int {
	for i := range k {
		if k[i] != other[i] {
			return cmp.Compare(k[i], other[i])
		}
	}
	return 0
}

// Less reports whether k comes before other.
func (k *Key) Less(other *Key) bool {
	if k[0] != other[0] { // which nearly always decides
		return k[0] < other[0]
	}
	return k.Compare(other) < 0
}

// A depth is the number of a bit in a Key, from the highest.
type depth = uint8

// sharedBits is how many first bits two keys have in common. That is the depth of the branch between them, if they differ.
func sharedBits(a, b *Key) int {
	for i := range a {
		if x := a[i] ^ b[i]; x != 0 {
			return 64*i + bits.LeadingZeros64(x)
		}
	}
	return 64 * len(a)
}

func positionOf(d depth) position { return position(d)/8<<4 + 1 + position(d)%8 }
