//go:build !purego

package ecrecover

import "testing"

// This test must not run in parallel with others, which would read hasADX.
func TestTheAssemblyPassesItsCallsOnWithoutADX(t *testing.T) {
	had := hasADX
	t.Cleanup(func() { hasADX = had })
	hasADX = false
	random := newRandom(t)
	for range 1000 {
		agreeWithBigIntegers(t, hostileElement(random), hostileElement(random))
	}
	agree(t, atRandom(random, 20))
}
