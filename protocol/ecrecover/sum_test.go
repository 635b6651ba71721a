package ecrecover

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// bigInt adds up h's digits of a width.
func (h half) bigInt(width int) *big.Int {
	n := new(big.Int)
	for place := places(width) - 1; place >= 0; place-- {
		n.Lsh(n, uint(width)).Add(n, big.NewInt(int64(h.digit(place, width))))
	}
	return n
}

func randomScalar(random *rand.Rand) *scalar {
	encoded := randomBytes(random)
	return new(scalar).SetBytes(encoded[:])
}

func TestTheHalvesAreShortAndMakeUpTheScalar(t *testing.T) {
	random := newRandom(t)
	bound := number("2a0000000000000000000000000000000") // a little over 2.6·2^128
	for i := range 10_000 {
		k := randomScalar(random)
		if i < len(edges) {
			k.SetBigInt(edges[i])
		}
		k1, k2 := split(k)
		width := narrowest + i%(widest-narrowest+1)
		first, second := k1.bigInt(width), k2.bigInt(width)
		sum := new(big.Int).Mul(second, lambda.BigInt(new(big.Int)))
		sum.Add(sum, first).Mod(sum, fr.Modulus())
		if bytesOf(sum) != k.Bytes() || first.CmpAbs(bound) > 0 || second.CmpAbs(bound) > 0 {
			t.Fatalf("in digits of %d bits, the halves of %x are %x and %x", width, k.Bytes(), first, second)
		}
	}
}

// timesG is worked out by gnark's library.
func timesG(k *big.Int) point {
	var p secp256k1.G1Affine
	p.ScalarMultiplicationBase(new(big.Int).Mod(k, fr.Modulus()))
	return point{p.X.Bits(), p.Y.Bits()}
}

// A sum that is wrong only sends its claims to recovery, so the tests of Check would not notice.
// Here the points are small multiples of G, so that many in a bucket are equal, opposite or at infinity.
func TestSumsOfPointsThatMeet(t *testing.T) {
	random := newRandom(t)
	const reach = 3
	var points [2*reach + 1]point
	for i := range points {
		points[i] = timesG(big.NewInt(int64(i - reach)))
	}
	var s summer
	for _, count := range []int{0, 1, 2, 2, 3, 5, 10, 30, 100, 300, 1000, 3000, pointsPerPass + 1} {
		terms := make([]term, count)
		total := new(big.Int)
		for i := range terms {
			which := random.IntN(len(points))
			factor, _ := split(randomScalar(random))
			if random.IntN(2) == 0 {
				_, factor = split(randomScalar(random))
			}
			terms[i] = term{factor, points[which]}
			total.Add(total, new(big.Int).Mul(factor.bigInt(narrowest), big.NewInt(int64(which-reach))))
		}
		sum := s.sum(terms)
		got := sum.point()
		if want := timesG(total); got.x.reduced() != want.x || got.y.reduced() != want.y {
			t.Errorf("%d terms make %x, want %x", count, got, want)
		}
	}
}

func TestTrueClaimsNeedNoRecoveryOnceTheirKeysAreKnown(t *testing.T) {
	claims := traffic(newRandom(t), 1, 50)
	Check(claims)
	known := findKey(claims[0].Signer)
	Check(claims)
	if known == nil || findKey(claims[0].Signer) != known {
		t.Error("the key was recovered again")
	}
}
