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

// words are one value in the form that the vectors work on. With IFMA that is a number and a spare word. Without, it is floats.
type words [wordCount]uint64

const wordCount = 6

// An element is eight values. The same words of all eight lie together, and fill one register or two.
type element [wordCount][Width]uint64

// fourP is 4p, with every limb over 2^52. Adding it before a subtraction keeps each limb positive.
var fourP = number{4 * (limbMask + 1 - wrap), 4 * limbMask, 4 * limbMask, 4 * limbMask, 4 * limbMask}

func (e *element) get(slot int) number {
	w := e.wordsAt(slot)
	if useFloats {
		return w.floats().number()
	}
	return number(w[:limbCount])
}

// set takes a number whose limbs are below 2^51, unless the processor has IFMA.
func (e *element) set(slot int, n *number) {
	w := n.words()
	e.setWords(slot, &w)
}

func (n *number) words() words {
	if useFloats {
		return n.floats().words()
	}
	return words{n[0], n[1], n[2], n[3], n[4]}
}

func (e *element) wordsAt(slot int) words {
	return words{e[0][slot], e[1][slot], e[2][slot], e[3][slot], e[4][slot], e[5][slot]}
}

func (e *element) setWords(slot int, w *words) {
	for i, word := range w {
		e[i][slot] = word
	}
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

// bytes is the little-endian integer of a canonical number.
func (n number) bytes() (b [32]byte) {
	binary.LittleEndian.PutUint64(b[0:], n[0]|n[1]<<51)
	binary.LittleEndian.PutUint64(b[8:], n[1]>>13|n[2]<<38)
	binary.LittleEndian.PutUint64(b[16:], n[2]>>26|n[3]<<25)
	binary.LittleEndian.PutUint64(b[24:], n[3]>>39|n[4]<<12)
	return b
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

// addPortable is the twin of addIFMA.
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

// subtractPortable is the twin of subtractIFMA.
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

// multiplyPortable is the twin of multiplyIFMA. It is long multiplication.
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

// squareBothPortable is the twin of squareBothIFMA. It squares two different elements in place, once or more.
func squareBothPortable(a, b *element, times int) {
	for range times {
		multiplyPortable(a, a, a)
		multiplyPortable(b, b, b)
	}
}
