// Package sha512x8 takes the SHA-512 of eight short messages side by side, as FIPS 180-4 defines it.
//
// With AVX-512 that is about four times as fast as hashing each alone. It takes only messages that fill
// two blocks once they are padded, which the challenge of every envelope's signature does.
package sha512x8

import (
	"encoding/binary"
	"math/bits"
)

// Width is how many messages a Group holds.
const Width = 8

const (
	blockBytes = 128
	// paddingBytes is the least that follows a message: a byte with one bit set, and its length.
	paddingBytes = 1 + 16
)

// Takes reports whether a Group can hash a message of that many bytes.
func Takes(length int) bool {
	return length+paddingBytes > blockBytes && length+paddingBytes <= 2*blockBytes
}

// The same words of all eight messages lie together, and fill one register.
type (
	state [8][Width]uint64
	block [16][Width]uint64
)

// A Group is some messages that wait to be hashed. The zero Group is empty.
type Group struct {
	blocks [2]block
	state  state
	count  int
}

// Len is the number of messages.
func (g *Group) Len() int { return g.count }

// Add copies a message of a length that the package Takes. The Group must have fewer than Width.
func (g *Group) Add(message []byte) {
	if !Takes(len(message)) {
		panic("sha512x8: a message is too short or too long")
	}
	var padded [2 * blockBytes]byte
	padded[copy(padded[:], message)] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(len(message)))
	slot := g.count
	for word := range 16 {
		g.blocks[0][word][slot] = binary.BigEndian.Uint64(padded[8*word:])
		g.blocks[1][word][slot] = binary.BigEndian.Uint64(padded[blockBytes+8*word:])
	}
	g.count++
}

// Sum writes the hash of each message where out says, given its place in the order added. It leaves the Group empty.
func (g *Group) Sum(out func(place int) *[64]byte) {
	for word := range g.state {
		for slot := range Width {
			g.state[word][slot] = initial[word]
		}
	}
	compress(&g.state, &g.blocks[0])
	compress(&g.state, &g.blocks[1])
	for slot := range g.count {
		hash := out(slot)
		for word := range g.state {
			binary.BigEndian.PutUint64(hash[8*word:], g.state[word][slot])
		}
	}
	g.count = 0
}

// compressPortable is the twin of compress. It takes one block of each message into its state.
func compressPortable(s *state, in *block) {
	right := func(x uint64, by int) uint64 { return bits.RotateLeft64(x, -by) }
	for slot := range Width {
		var w [len(roundConstants)]uint64
		for i := range w {
			if i < len(in) {
				w[i] = in[i][slot]
				continue
			}
			early, late := w[i-15], w[i-2]
			w[i] = w[i-16] + (right(early, 1) ^ right(early, 8) ^ early>>7) + w[i-7] + (right(late, 19) ^ right(late, 61) ^ late>>6)
		}
		a, b, c, d, e, f, g, h := s[0][slot], s[1][slot], s[2][slot], s[3][slot], s[4][slot], s[5][slot], s[6][slot], s[7][slot]
		for i, k := range roundConstants {
			fromE := h + w[i] + k + (e&f ^ ^e&g) + (right(e, 14) ^ right(e, 18) ^ right(e, 41))
			fromA := (a&b ^ a&c ^ b&c) + (right(a, 28) ^ right(a, 34) ^ right(a, 39))
			a, b, c, d, e, f, g, h = fromE+fromA, a, b, c, d+fromE, e, f, g
		}
		for word, x := range [...]uint64{a, b, c, d, e, f, g, h} {
			s[word][slot] += x
		}
	}
}
