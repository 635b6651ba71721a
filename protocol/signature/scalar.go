package signature

// The sums of a batch need its weights times each signature's two scalars, modulo the order of the group. A general
// library reduces after every step, which took a sixth of a batch's time. Here the products are added up as
// plain integers, and each sum is reduced once. Nothing here takes constant time, and nothing here is secret for long.

import (
	"encoding/binary"
	"math/bits"
)

// groupOrder is l = 2^252 + 27742317777372353535851937790883648493. Like all numbers here, its lowest word is first.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0x0000000000000000, 0x1000000000000000}

// minusInverse is -1/l modulo 2^64.
const minusInverse = 0xd2b51da312547e1b

// restoring is 2^768 modulo l, which makes up for the two divisions in productSum.reduced.
var restoring = [4]uint64{0x2a9e49687b83a2db, 0x278324e6aef7f3ec, 0x8065dc6c04ec5b65, 0x0e530b773599cec7}

// readWords fills words from a little-endian integer.
func readWords(words []uint64, b []byte) {
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
}

// isReduced reports whether a little-endian integer is below the order of the group.
func isReduced(scalar *[32]byte) bool {
	var borrow uint64
	for i, word := range groupOrder {
		_, borrow = bits.Sub64(binary.LittleEndian.Uint64(scalar[8*i:]), word, borrow)
	}
	return borrow == 1
}

// A productSum is a sum of weights times scalars. A product has at most 127 + 512 bits, so 2^64 of them leave the top word clear.
type productSum [13]uint64

// add takes a little-endian scalar of 32 or 64 bytes.
func (p *productSum) add(weight *[weightBytes]byte, scalar []byte) {
	var room [8]uint64
	words := room[:len(scalar)/8]
	readWords(words, scalar)
	addMultiple(p[0:], words, binary.LittleEndian.Uint64(weight[0:]))
	addMultiple(p[1:], words, binary.LittleEndian.Uint64(weight[8:]))
}

// reduced gives a little-endian integer below 2^253 that equals p modulo l. It may be l or more.
func (p productSum) reduced() (scalar [32]byte) {
	quotient := divide(p[:], 8)[:4] // below 2^192 + l
	var product [9]uint64
	for i, word := range restoring {
		addMultiple(product[i:], quotient, word)
	}
	for i, word := range divide(product[:], 4)[:4] { // below l/8 + l
		binary.LittleEndian.PutUint64(scalar[8*i:], word)
	}
	return scalar
}

// divide is Montgomery's reduction. It adds to n the multiple of l that clears so many low words, and returns the others.
func divide(n []uint64, words int) []uint64 {
	for i := range words {
		addMultiple(n[i:], groupOrder[:], n[i]*minusInverse)
	}
	return n[words:]
}

// addMultiple adds x × factor to sum, which must have room for the result.
func addMultiple(sum, x []uint64, factor uint64) {
	var carry uint64
	for i, word := range x {
		high, low := bits.Mul64(word, factor)
		low, first := bits.Add64(low, sum[i], 0)
		high, _ = bits.Add64(high, 0, first)
		low, second := bits.Add64(low, carry, 0)
		carry, _ = bits.Add64(high, 0, second)
		sum[i] = low
	}
	for i := len(x); carry != 0; i++ {
		sum[i], carry = bits.Add64(sum[i], carry, 0)
	}
}
