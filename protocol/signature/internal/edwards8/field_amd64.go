//go:build amd64 && !purego

package edwards8

import "golang.org/x/sys/cpu"

// Supported reports whether this processor has the instructions that the package
// needs. If it has not, nothing else in the package may be called.
func Supported() bool {
	return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA
}

// In these three operations, out may be the same element as a or b.

//go:noescape
func add(out, a, b *element)

//go:noescape
func subtract(out, a, b *element)

//go:noescape
func multiply(out, a, b *element)

// pick does what pickPortable describes.
//
//go:noescape
func pick(out *addend, multiples *[largestDigit + 1]addend, digits *[Width]int8)
