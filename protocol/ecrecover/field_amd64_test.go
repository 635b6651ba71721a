//go:build !purego

package ecrecover

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// largestTop is the most that an element's top limb may be.
const largestTop = topMask + 1<<12

// hostileElement mostly has limbs at the ends of their ranges or at the prime's, where carries go wrong.
// Random numbers would never reach those.
func hostileElement(random *rand.Rand) *element {
	e := new(element)
	for lane := range lanes {
		for limb := range 4 {
			const ofPrime = limbMask + 1 - wrap
			choices := []uint64{0, 1, ofPrime - 1, ofPrime, limbMask, limbMask, limbMask, random.Uint64() & limbMask}
			e[limb][lane] = choices[random.IntN(len(choices))]
		}
		choices := []uint64{0, topMask, topMask, topMask + 1, largestTop, random.Uint64() & topMask}
		e[4][lane] = choices[random.IntN(len(choices))]
	}
	return e
}

func (e *element) bigInt(lane int) *big.Int {
	n := new(big.Int)
	for limb := len(e) - 1; limb >= 0; limb-- {
		n.Lsh(n, 52).Add(n, new(big.Int).SetUint64(e[limb][lane]))
	}
	return n
}

func expectElement(t *testing.T, what string, got *element, want func(lane int) *big.Int) {
	t.Helper()
	for lane := range lanes {
		inBounds := got[0][lane]|got[1][lane]|got[2][lane]|got[3][lane] <= limbMask && got[4][lane] <= largestTop
		reduced := new(big.Int).Mod(want(lane), fp.Modulus())
		if !inBounds || got.get(lane) != wordsOf(new(bytesOf(reduced))) {
			t.Fatalf("%s is %x in lane %d, want %x", what, got.bigInt(lane), lane, reduced)
		}
	}
}

func TestTheFieldAgreesWithBigIntegers(t *testing.T) {
	if !hasLanes {
		t.Skip("this processor has no AVX-512 IFMA")
	}
	random := newRandom(t)
	for range 2000 {
		a, b, c, d := hostileElement(random), hostileElement(random), hostileElement(random), hostileElement(random)
		product := func(x, y *element, lane int) *big.Int { return new(big.Int).Mul(x.bigInt(lane), y.bigInt(lane)) }
		expectElement(t, "a", a, a.bigInt)

		var out element
		multiply(&out, a, b)
		expectElement(t, "a·b", &out, func(lane int) *big.Int { return product(a, b, lane) })
		square(&out, a)
		expectElement(t, "a²", &out, func(lane int) *big.Int { return product(a, a, lane) })
		sumOfProducts(&out, a, b, c, d)
		expectElement(t, "a·b + c·d", &out, func(lane int) *big.Int {
			return new(big.Int).Add(product(a, b, lane), product(c, d, lane))
		})
		k := []int64{-255, -63, -1, 0, 1, 21, 255}[random.IntN(7)]
		addMultiple(&out, a, k, b)
		expectElement(t, "a + k·b", &out, func(lane int) *big.Int {
			return new(big.Int).Add(a.bigInt(lane), new(big.Int).Mul(big.NewInt(k), b.bigInt(lane)))
		})
	}
}

func TestTheHalvesAreShortAndMakeUpTheScalar(t *testing.T) {
	random := newRandom(t)
	bound := number("2a0000000000000000000000000000000") // a little over 2.6·2^128
	valueOf := func(h half) *big.Int {
		n := new(big.Int)
		for place := digitCount - 1; place >= 0; place-- {
			n.Lsh(n, digitBits).Add(n, big.NewInt(int64(h.digit(place))))
		}
		if n.CmpAbs(bound) > 0 {
			t.Fatalf("a half is %x", n)
		}
		return n
	}
	for i := range 20_000 {
		encoded := randomBytes(random)
		if i < len(edges) {
			encoded = bytesOf(edges[i])
		}
		k := new(scalar).SetBytes(encoded[:])
		k1, k2 := split(k)
		sum := new(big.Int).Mul(valueOf(k2), lambda.BigInt(new(big.Int)))
		sum.Add(sum, valueOf(k1)).Mod(sum, fr.Modulus())
		if bytesOf(sum) != k.Bytes() {
			t.Fatalf("the halves of %x make %x", encoded, sum)
		}
	}
}
