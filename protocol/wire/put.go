package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// This file writes the varints of AppendUint and AppendInt several times as fast, for long lists of numbers. The
// caller makes room once for many. Each is then written with no branch on its length, and may spoil the room after it.

// MaxVarint is the room that one needs.
const MaxVarint = binary.MaxVarintLen64

// Room returns b with room for so many more varints, and the place of the first. Cut it at the place after the last.
func Room(b []byte, varints int) (room []byte, at int) {
	return slices.Grow(b, varints*MaxVarint)[:len(b)+varints*MaxVarint], len(b)
}

// PutUint writes an unsigned varint at a place, and returns the place after it.
func PutUint(room []byte, at int, n uint64) int {
	if n >= 0x80 {
		return putLong(room, at, n)
	}
	room[at] = byte(n)
	return at + 1
}

// UintLen is how many bytes an unsigned varint takes.
func UintLen(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

// Zigzag is the number that stands for n in AppendInt.
func Zigzag(n int64) uint64 { return uint64(n<<1 ^ n>>63) }

//go:noinline
func putLong(room []byte, at int, n uint64) int {
	if n>>56 != 0 {
		return at + binary.PutUvarint(room[at:], n)
	}
	length := (bits.Len64(n) + 6) / 7
	binary.LittleEndian.PutUint64(room[at:], spread(n)|moreBits>>((64-8*length)&63))
	return at + length
}
