package ecrecover

import (
	"encoding/binary"
	"math/bits"
)

// Multiplying a point's x by beta multiplies the point by lambda. So k·R is k1·R + k2·(lambda·R) for two
// numbers of half the length, which needs half the doublings (Gallant, Lambert and Vanstone, 2001).
var (
	beta   = element{0xc1396c28719501ee, 0x9cf0497512f58995, 0x6e64479eac3434e9, 0x7ae96a2b657c0710}
	lambda = must(new(scalar).SetString("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72"))

	// For each of the short vectors (a, b) = (basisA, −basisB) and (basisA + basisB, basisA), a + b·lambda is zero.
	basisA = must(new(scalar).SetString("0x3086d221a7d46bcde86c90e49284eb15"))
	basisB = must(new(scalar).SetString("0xe4437ed6010e88286f547fa90abfe4c3"))
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// halfBits is enough for a half with its sign, in digits of any width.
const halfBits = 132

// A half is a number within 2.6·2^128 of zero, in two's complement with the lowest word first.
type half [3]uint64

// halfOffset, which is 2^130, makes any half positive.
var halfOffset = must(new(scalar).SetString("0x400000000000000000000000000000000"))

func halfOf(k *scalar) half {
	words := new(scalar).Add(k, halfOffset).Bits()
	return half{words[0], words[1], words[2] - 1<<(130-128)}
}

// places is how many digits of a width a half has.
func places(width int) int { return (halfBits + width - 1) / width }

// digit is one of h's digits of a width, from −2^(width−1) to 2^(width−1). This is Booth's recoding:
// a digit's top bit counts as negative, and the next digit makes up for that by adding the same bit.
func (h *half) digit(place, width int) int {
	var window uint64 // the digit's bits, and the one below them
	if first := place*width - 1; first < 0 {
		window = h[0] << 1
	} else if word, shift := first/64, uint(first%64); word < len(h)-1 {
		window = h[word]>>shift | h[word+1]<<1<<(63-shift)
	} else {
		window = h[word] >> shift
	}
	unused := uint(63 - width)
	signed := int64(window<<unused) >> unused
	return int((signed + 1) >> 1)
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
	return halfOf(&first), halfOf(&second)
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
