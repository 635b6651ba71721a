//go:build !amd64 || purego

package ecrecover

// The tag purego selects this file on amd64 too, which tests the Go that other processors run. It gains no speed, and
// is off because the assembly is faster. Turn it on to check the one against the other. See journal/signature-
// review.md.

func multiply(out, a, b *element) { multiplyInGo(out, a, b) }

func square(out, a *element) { multiplyInGo(out, a, a) }

func squareEach(all []element, times int) { squareEachInGo(all, times) }
