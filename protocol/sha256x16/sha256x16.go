// Package sha256x16 takes the SHA-256 of many short messages side by side, as FIPS 180-4 defines it.
//
// With AVX-512 it hashes sixteen at once, several times as fast as the standard library hashes each alone.
// With only the instructions for SHA-256 it hashes two. On other processors, and for long messages, it calls that library.
// The hashes are the same either way.
package sha256x16

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	width      = 16 // messages in one vector register
	blockBytes = sha256.BlockSize
	mostBlocks = 4
	// paddingBytes is the least that follows a message: a byte with one bit set, and its length.
	paddingBytes = 1 + 8

	// fewestWorthwhile is how many messages take as long without the vectors as sixteen take with them.
	fewestWorthwhile = 5
)

// These change no hash. Tests clear them, to run what other processors run.
var useVectors, usePairs = hasVectors(), hasSHA()

// A Group is messages that wait to be hashed. The zero Group is empty. It takes 17 KiB, so keep it for reuse.
type Group struct {
	byBlocks [mostBlocks]set
	tagged   []byte // room for a message that the library hashes
}

// A set is messages that fill the same number of blocks.
type set struct {
	padded [width][mostBlocks * blockBytes]byte
	outs   [width]*[sha256.Size]byte
	count  int
}

// Add has the hash of message written to out, at the latest by the next Flush. It does not keep message.
func (g *Group) Add(out *[sha256.Size]byte, message []byte) {
	if room := g.reserve(out, len(message)); room != nil {
		copy(room, message)
	} else {
		*out = sha256.Sum256(message)
	}
}

// AddTagged is Add for a message that is one byte and then the rest.
func (g *Group) AddTagged(out *[sha256.Size]byte, tag byte, rest []byte) {
	if room := g.reserve(out, 1+len(rest)); room != nil {
		room[0] = tag
		copy(room[1:], rest)
		return
	}
	g.tagged = append(append(g.tagged[:0], tag), rest...)
	*out = sha256.Sum256(g.tagged)
}

// reserve returns the place for a message of that length, which it has padded, or nil if it is left to the library.
func (g *Group) reserve(out *[sha256.Size]byte, length int) []byte {
	blocks := (length + paddingBytes + blockBytes - 1) / blockBytes
	if !useVectors && !usePairs || blocks > mostBlocks {
		return nil
	}
	s := &g.byBlocks[blocks-1]
	if s.count == width {
		s.sum(blocks)
	}
	padded := s.padded[s.count][:blocks*blockBytes]
	s.outs[s.count] = out
	s.count++

	// The padding is at most a block and eight bytes long. Clearing a fixed length takes no call.
	last := (*[blockBytes]byte)(padded[len(padded)-blockBytes:])
	*last = [blockBytes]byte{}
	binary.BigEndian.PutUint64(last[blockBytes-8:], 8*uint64(length))
	binary.BigEndian.PutUint64(padded[min(length, len(padded)-16):], 0)
	padded[length] = 0x80
	return padded[:length:length]
}

// Flush writes every hash that is still owed, and leaves the Group empty.
func (g *Group) Flush() {
	for i := range g.byBlocks {
		if s := &g.byBlocks[i]; s.count > 0 {
			s.sum(i + 1)
		}
	}
}

func (s *set) sum(blocks int) {
	outs := s.outs[:s.count]
	var hashes [width][sha256.Size]byte
	if useVectors && (len(outs) >= fewestWorthwhile || !usePairs) {
		sumAll(&hashes, &s.padded, blocks)
	} else {
		for i := 0; i < len(outs); i += 2 {
			sumPair((*[2][sha256.Size]byte)(hashes[i:]), (*[2][mostBlocks * blockBytes]byte)(s.padded[i:]), blocks)
		}
	}
	for i, out := range outs {
		*out = hashes[i]
	}
	clear(outs)
	s.count = 0
}
