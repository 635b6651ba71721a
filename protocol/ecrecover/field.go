package ecrecover

import (
	"encoding/binary"
	"math/bits"
)

// An element is a number modulo the field's prime, 2^256 − wrap, with the lowest word first.
// It may be any number below 2^256, so a few have two forms: compare them only when reduced.
// In every function here, the result may be one of the inputs.
//
// The libraries' arithmetic takes no advantage of this prime's form, and is two to five times
// slower. journal/decisions/api/wallet-batches.md has the measurements.
type element [4]uint64

// wrap is what 2^256 is worth.
const wrap = 1<<32 + 977

var prime = element{1<<64 - wrap, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1}

func elementOf(bigEndian *[32]byte) (e element) {
	for i := range e {
		e[i] = binary.BigEndian.Uint64(bigEndian[24-8*i:])
	}
	return e
}

func (e *element) appendBytes(b []byte) []byte {
	r := e.reduced()
	for i := range r {
		b = binary.BigEndian.AppendUint64(b, r[3-i])
	}
	return b
}

func (e *element) reduced() element {
	if e[3]&e[2]&e[1] == prime[1] && e[0] >= prime[0] {
		return element{e[0] - prime[0]}
	}
	return *e
}

func (e *element) isZero() bool {
	return e[0]|e[1]|e[2]|e[3] == 0 || e[0] == prime[0] && e[1]&e[2]&e[3] == prime[1]
}

func (e *element) isOdd() bool { return e.reduced()[0]&1 == 1 }

// add sets out to a + b.
func add(out, a, b *element) {
	w0, carry := bits.Add64(a[0], b[0], 0)
	w1, carry := bits.Add64(a[1], b[1], carry)
	w2, carry := bits.Add64(a[2], b[2], carry)
	w3, carry := bits.Add64(a[3], b[3], carry)

	w0, carry = bits.Add64(w0, -carry&wrap, 0)
	out[1], carry = bits.Add64(w1, 0, carry)
	out[2], carry = bits.Add64(w2, 0, carry)
	out[3], carry = bits.Add64(w3, 0, carry)
	out[0] = w0 + -carry&wrap // after a second carry w0 is below wrap, so there is no third
}

// subtract sets out to a − b.
func subtract(out, a, b *element) {
	w0, borrow := bits.Sub64(a[0], b[0], 0)
	w1, borrow := bits.Sub64(a[1], b[1], borrow)
	w2, borrow := bits.Sub64(a[2], b[2], borrow)
	w3, borrow := bits.Sub64(a[3], b[3], borrow)

	w0, borrow = bits.Sub64(w0, -borrow&wrap, 0)
	out[1], borrow = bits.Sub64(w1, 0, borrow)
	out[2], borrow = bits.Sub64(w2, 0, borrow)
	out[3], borrow = bits.Sub64(w3, 0, borrow)
	out[0] = w0 - -borrow&wrap // after a second borrow w0 is within wrap of 2^64, so there is no third
}

func negate(out, a *element) { subtract(out, &element{}, a) }

// multiplyRow is a·k, as four words and a fifth.
func multiplyRow(a0, a1, a2, a3, k uint64) (w0, w1, w2, w3, w4 uint64) {
	high0, w0 := bits.Mul64(a0, k)
	high1, w1 := bits.Mul64(a1, k)
	high2, w2 := bits.Mul64(a2, k)
	w4, w3 = bits.Mul64(a3, k)
	w1, carry := bits.Add64(w1, high0, 0)
	w2, carry = bits.Add64(w2, high1, carry)
	w3, carry = bits.Add64(w3, high2, carry)
	return w0, w1, w2, w3, w4 + carry
}

// fold sets out to a number of five words.
func fold(out *element, w0, w1, w2, w3, w4 uint64) {
	high, low := bits.Mul64(w4, wrap)
	w0, carry := bits.Add64(w0, low, 0)
	w1, carry = bits.Add64(w1, high, carry)
	out[2], carry = bits.Add64(w2, 0, carry)
	out[3], carry = bits.Add64(w3, 0, carry)
	// After a carry the number is below 2^98, so one more wrap fits in two words.
	out[0], carry = bits.Add64(w0, -carry&wrap, 0)
	out[1] = w1 + carry
}

// scale sets out to k·a.
func scale(out *element, k uint64, a *element) {
	w0, w1, w2, w3, w4 := multiplyRow(a[0], a[1], a[2], a[3], k)
	fold(out, w0, w1, w2, w3, w4)
}

// multiplyInGo sets out to a·b, where there is no assembly for that.
func multiplyInGo(out, a, b *element) {
	var product [8]uint64
	for i, k := range b {
		w0, w1, w2, w3, w4 := multiplyRow(a[0], a[1], a[2], a[3], k)
		var carry uint64
		product[i], carry = bits.Add64(product[i], w0, 0)
		product[i+1], carry = bits.Add64(product[i+1], w1, carry)
		product[i+2], carry = bits.Add64(product[i+2], w2, carry)
		product[i+3], carry = bits.Add64(product[i+3], w3, carry)
		product[i+4] = w4 + carry
	}
	w0, w1, w2, w3, w4 := multiplyRow(product[4], product[5], product[6], product[7], wrap)
	w0, carry := bits.Add64(w0, product[0], 0)
	w1, carry = bits.Add64(w1, product[1], carry)
	w2, carry = bits.Add64(w2, product[2], carry)
	w3, carry = bits.Add64(w3, product[3], carry)
	fold(out, w0, w1, w2, w3, w4+carry)
}

//lint:ignore U1000 On amd64 only the assembly calls it.
func squareEachInGo(all []element, times int) {
	for range times {
		for i := range all {
			multiplyInGo(&all[i], &all[i], &all[i])
		}
	}
}

// maxPowers is how many numbers are raised to a power together. Each step of one depends on
// its last, so the processor works faster on several in turn.
const maxPowers = 4

// powers are some numbers, each raised to the same exponent.
type powers struct {
	of    [maxPowers]element
	count int
}

// followedBy has the exponent whose bits are those of p, and then those of low in so many places.
func (p powers) followedBy(places int, low *powers) powers {
	squareEach(p.of[:p.count], places)
	for i := range p.count {
		multiply(&p.of[i], &p.of[i], &low.of[i])
	}
	return p
}

// leadingBits raises numbers to the bits with which the prime begins: 223 ones, a zero and 22 ones.
// It also gives their cubes.
func leadingBits(a *powers) (leading, cubes powers) {
	ones2 := a.followedBy(1, a)
	ones3 := ones2.followedBy(1, a)
	ones11 := ones3.followedBy(3, &ones3).followedBy(3, &ones3).followedBy(2, &ones2)
	ones22 := ones11.followedBy(11, &ones11)
	ones44 := ones22.followedBy(22, &ones22)
	ones88 := ones44.followedBy(44, &ones44)
	ones223 := ones88.followedBy(88, &ones88).followedBy(44, &ones44).followedBy(3, &ones3)
	return ones223.followedBy(23, &ones22), ones2
}

// roots gives a square root of each number that has one. It raises them to (prime + 1)/4, which ends in 00001100.
func roots(a *powers) powers {
	leading, cubes := leadingBits(a)
	result := leading.followedBy(6, &cubes)
	squareEach(result.of[:result.count], 2)
	return result
}

// invert sets out to 1/a, or to zero if a is. It raises a to prime − 2, which ends in 0000101101.
func invert(out, a *element) {
	base := &powers{[maxPowers]element{*a}, 1}
	leading, cube := leadingBits(base)
	*out = leading.followedBy(5, base).followedBy(3, &cube).followedBy(2, base).of[0]
}
