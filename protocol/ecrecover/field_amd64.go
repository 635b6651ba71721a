//go:build !purego

package ecrecover

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

// hasLanes says that this processor can run the assembly.
var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

const (
	// lanes is how many numbers an element holds: two registers' worth.
	lanes = 16

	limbMask = 1<<52 - 1
	topMask  = 1<<48 - 1

	// wrap is 2^256 less the field's prime.
	wrap = 1<<32 + 977
)

// An element is one number of the field in each lane, as five limbs of 52 bits, the lowest first.
// The top limb is below 2^48 + 2^12, so a number may be a little above the prime. The functions
// below take and give such elements, and out may be one of their inputs.
type element [5][lanes]uint64

// multiply sets out to a·b.
//
//go:noescape
func multiply(out, a, b *element)

// square sets out to a².
//
//go:noescape
func square(out, a *element)

// sumOfProducts sets out to a·b + c·d.
//
//go:noescape
func sumOfProducts(out, a, b, c, d *element)

// addMultiple sets out to a + k·b, where k is from −255 to 255.
//
//go:noescape
func addMultiple(out, a *element, k int64, b *element)

// words are a number below 2^256, with the lowest word first.
type words = [4]uint64

func (e *element) set(lane int, w *words) {
	e[0][lane] = w[0] & limbMask
	e[1][lane] = (w[0]>>52 | w[1]<<12) & limbMask
	e[2][lane] = (w[1]>>40 | w[2]<<24) & limbMask
	e[3][lane] = (w[2]>>28 | w[3]<<36) & limbMask
	e[4][lane] = w[3] >> 16
}

func (e *element) setAll(w words) {
	for lane := range lanes {
		e.set(lane, &w)
	}
}

func (e *element) copyLane(lane int, from *element) {
	e[0][lane] = from[0][lane]
	e[1][lane] = from[1][lane]
	e[2][lane] = from[2][lane]
	e[3][lane] = from[3][lane]
	e[4][lane] = from[4][lane]
}

// get is a lane's number, reduced below the prime.
func (e *element) get(lane int) words {
	w := words{
		e[0][lane] | e[1][lane]<<52,
		e[1][lane]>>12 | e[2][lane]<<40,
		e[2][lane]>>24 | e[3][lane]<<28,
		e[3][lane]>>36 | e[4][lane]<<16,
	}
	// Subtracting the prime is adding wrap and dropping bit 256, which is set only if the number was that large.
	var reduced words
	carry := uint64(wrap)
	for i := range w {
		reduced[i], carry = bits.Add64(w[i], carry, 0)
	}
	if carry != 0 || e[4][lane] > topMask {
		return reduced
	}
	return w
}
