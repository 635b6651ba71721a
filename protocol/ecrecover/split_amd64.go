//go:build !purego

package ecrecover

import (
	"encoding/binary"
	"math/bits"
)

// Multiplying a point's x by beta multiplies the point by lambda. So k·R is k1·R + k2·(lambda·R) for two
// numbers of half the length, which needs half the doublings (Gallant, Lambert and Vanstone, 2001).
var (
	beta   = must(new(coordinate).SetString("0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee"))
	lambda = must(new(scalar).SetString("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72"))

	// For each of the short vectors (a, b) = (basisA, −basisB) and (basisA + basisB, basisA), a + b·lambda is zero.
	basisA = must(new(scalar).SetString("0x3086d221a7d46bcde86c90e49284eb15"))
	basisB = must(new(scalar).SetString("0xe4437ed6010e88286f547fa90abfe4c3"))

	// digitBias has maxDigit in every place.
	digitBias = must(new(scalar).SetString("0x888888888888888888888888888888888"))
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A half is written in so many digits of digitBits, each from −maxDigit to maxDigit−1.
// That reaches from below −8·2^128 to above 7·2^128.
const (
	digitCount = 33
	digitBits  = 4
	maxDigit   = 8
)

// A half is one of the two parts of a scalar. It is kept with digitBias added, so that it is positive.
type half words

func (h *half) digit(place int) int {
	bit := place * digitBits
	return int(h[bit/64]>>(bit%64)%(2*maxDigit)) - maxDigit
}

// split finds k1 and k2 with k = k1 + k2·lambda, by taking whole short vectors from (k, 0). It takes fewer
// than would bring it to zero: by under 1.25 of the first, and under 2.14 of the second. So both halves
// are within 2.6·2^128 of zero.
func split(k *scalar) (k1, k2 half) {
	ofFirst := quotient(k, basisA)
	ofSecond := quotient(k, basisB)
	var first, second scalar
	second.Sub(ofFirst.Mul(&ofFirst, basisB), ofSecond.Mul(&ofSecond, basisA))
	first.Sub(k, first.Mul(&second, lambda))
	return first.Add(&first, digitBias).Bits(), second.Add(&second, digitBias).Bits()
}

// quotient is k·b / 2^256, rounded down, for a b below 2^128. The group's order is so near 2^256 that
// this is less than k·b / order by under 1 + 1.28·b/2^128.
func quotient(k, b *scalar) scalar {
	long, short := k.Bits(), b.Bits()
	var product [6]uint64
	for i, factor := range short[:2] {
		var carry uint64
		for j, word := range long {
			high, low := bits.Mul64(factor, word)
			low, overflow := bits.Add64(low, carry, 0)
			high += overflow
			product[i+j], overflow = bits.Add64(product[i+j], low, 0)
			carry = high + overflow
		}
		product[i+len(long)] = carry
	}
	var encoded [32]byte
	binary.BigEndian.PutUint64(encoded[16:], product[5])
	binary.BigEndian.PutUint64(encoded[24:], product[4])
	return *new(scalar).SetBytes(encoded[:])
}
