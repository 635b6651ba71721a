package edwards8

import (
	"encoding/binary"
	"math/bits"
)

// Width is the number of slots in a vector.
const Width = 8

const (
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1

	// productBits is where the processor splits a product into a low and a high half.
	// It also ignores all but this many bits of each factor.
	productBits = 52

	// wrap is 2^255 modulo p: what one overflow of the top limb is worth in the lowest.
	wrap = 19
)

// A number is one value modulo p, as the sum of number[i] × 2^(51 i).
//
// Every limb is below 2^52, so the processor can multiply it. The spare bit lets
// each operation finish with a single round of carries. It also means that one
// value has several forms: compare only canonical ones.
type number [limbCount]uint64

// An element is eight numbers. The same limbs of all eight lie together, and fill one register.
type element [limbCount][Width]uint64

// fourP is 4p, with every limb over 2^52. Adding it before a subtraction keeps each limb positive.
var fourP = number{4 * (limbMask + 1 - wrap), 4 * limbMask, 4 * limbMask, 4 * limbMask, 4 * limbMask}

func (e *element) get(slot int) number {
	return number{e[0][slot], e[1][slot], e[2][slot], e[3][slot], e[4][slot]}
}

// set and copyOut are written out limb by limb, because without IFMA they take a fifth of the time of a sum.

func (e *element) set(slot int, n *number) {
	e[0][slot] = n[0]
	e[1][slot] = n[1]
	e[2][slot] = n[2]
	e[3][slot] = n[3]
	e[4][slot] = n[4]
}

func (e *element) copyOut(slot int, n *number) {
	n[0] = e[0][slot]
	n[1] = e[1][slot]
	n[2] = e[2][slot]
	n[3] = e[3][slot]
	n[4] = e[4][slot]
}

// everywhere is the element with n in every slot.
func everywhere(n number) (e element) {
	for slot := range Width {
		e.set(slot, &n)
	}
	return e
}

// numberOf reads the low 255 bits of a little-endian integer, which may be p or more.
func numberOf(b *[32]byte) number {
	return number{
		binary.LittleEndian.Uint64(b[0:]) & limbMask,
		binary.LittleEndian.Uint64(b[6:]) >> 3 & limbMask,
		binary.LittleEndian.Uint64(b[12:]) >> 6 & limbMask,
		binary.LittleEndian.Uint64(b[19:]) >> 1 & limbMask,
		binary.LittleEndian.Uint64(b[24:]) >> 12 & limbMask,
	}
}

// carried brings limbs of any size back below 2^52, without changing the value.
func (n number) carried() number {
	return number{
		n[0]&limbMask + n[4]>>limbBits*wrap,
		n[1]&limbMask + n[0]>>limbBits,
		n[2]&limbMask + n[1]>>limbBits,
		n[3]&limbMask + n[2]>>limbBits,
		n[4]&limbMask + n[3]>>limbBits,
	}
}

// canonical is the one form of n that is below p and has every limb below 2^51.
func (n number) canonical() number {
	// After this the value is below 2p, so p has to be taken off once at most.
	n = n.carried()

	// The value is p or more exactly if adding 19 makes it overflow 255 bits.
	overflow := uint64(wrap)
	for _, limb := range n {
		overflow = (limb + overflow) >> limbBits
	}

	// Adding 19 and dropping bit 255 takes off p.
	carry := overflow * wrap
	for i := range n {
		n[i] += carry
		carry = n[i] >> limbBits
		n[i] &= limbMask
	}
	return n
}

func (n number) negated() number {
	for limb := range n {
		n[limb] = fourP[limb] - n[limb]
	}
	return n.carried()
}

func (n number) isZero() bool { return n.canonical() == number{} }

func (n number) isOdd() bool { return n.canonical()[0]&1 == 1 }

// addPortable is the twin of add.
func addPortable(out, a, b *element) {
	for slot := range Width {
		var sum number
		for limb := range sum {
			sum[limb] = a[limb][slot] + b[limb][slot]
		}
		sum = sum.carried()
		out.set(slot, &sum)
	}
}

// subtractPortable is the twin of subtract.
func subtractPortable(out, a, b *element) {
	for slot := range Width {
		var difference number
		for limb := range difference {
			difference[limb] = a[limb][slot] + fourP[limb] - b[limb][slot]
		}
		difference = difference.carried()
		out.set(slot, &difference)
	}
}

// multiplyPortable is the twin of multiply. It is long multiplication.
func multiplyPortable(out, a, b *element) {
	for slot := range Width {
		// A column gets at most five low halves and five doubled high ones, so it stays below 2^56.
		var columns [2 * limbCount]uint64
		for i := range limbCount {
			for j := range limbCount {
				low, high := splitProduct(a[i][slot], b[j][slot])
				columns[i+j] += low
				// The high half begins at bit 52, and the next column at bit 51.
				columns[i+j+1] += 2 * high
			}
		}
		var product number
		for limb := range product {
			product[limb] = columns[limb] + wrap*columns[limb+limbCount]
		}
		product = product.carried()
		out.set(slot, &product)
	}
}

// splitProduct does for one slot what the instructions VPMADD52LUQ and VPMADD52HUQ do for eight.
func splitProduct(a, b uint64) (low, high uint64) {
	upper, lower := bits.Mul64(a, b)
	return lower & (1<<productBits - 1), upper<<(64-productBits) | lower>>productBits
}

// squareBothPortable is the twin of squareBoth. It squares two different elements in place, once or more.
func squareBothPortable(a, b *element, times int) {
	for range times {
		multiplyPortable(a, a, a)
		multiplyPortable(b, b, b)
	}
}
