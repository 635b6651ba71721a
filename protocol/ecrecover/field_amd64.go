//go:build !purego

package ecrecover

import "golang.org/x/sys/cpu"

// hasADX says that this processor has the instructions that the assembly uses, as those
// since about 2015 do. Without them, each function there passes its call on to Go.
var hasADX = cpu.X86.HasADX && cpu.X86.HasBMI2

// multiply sets out to a·b.
//
//go:noescape
func multiply(out, a, b *element)

// square sets out to a².
//
//go:noescape
func square(out, a *element)

// squareEach squares each of one or more elements so many times, which is at least once.
//
//go:noescape
func squareEach(all []element, times int)

//lint:ignore U1000 Only the assembly calls it.
func squareInGo(out, a *element) { multiplyInGo(out, a, a) }
