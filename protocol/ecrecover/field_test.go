package ecrecover

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

// hostileElement mostly has words at the ends of their range or at the prime's, where carries go wrong.
// Random numbers would never reach those.
func hostileElement(random *rand.Rand) (e element) {
	const all = math.MaxUint64
	for i := range e {
		choices := []uint64{0, 0, 1, wrap - 1, wrap, prime[0] - 1, prime[0], all, all, all, all, random.Uint64()}
		e[i] = choices[random.IntN(len(choices))]
	}
	return e
}

func (e element) bigInt() *big.Int {
	n := new(big.Int)
	for i := len(e) - 1; i >= 0; i-- {
		n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(e[i]))
	}
	return n
}

func agreeWithBigIntegers(t *testing.T, a, b element) {
	expect := func(what string, got element, want *big.Int) {
		want.Mod(want, fp.Modulus())
		if got.reduced().bigInt().Cmp(want) != 0 || got.isZero() != (want.Sign() == 0) {
			t.Fatalf("for a = %x and b = %x, %s is %x, want %x", a.bigInt(), b.bigInt(), what, got.bigInt(), want)
		}
	}
	inPlace := func(operation func(out, a, b *element), second element) element {
		out := a
		operation(&out, &out, &second)
		return out
	}
	x, y := a.bigInt(), b.bigInt()
	expect("a + b", inPlace(add, b), new(big.Int).Add(x, y))
	expect("a − b", inPlace(subtract, b), new(big.Int).Sub(x, y))
	expect("a·b", inPlace(multiply, b), new(big.Int).Mul(x, y))
	expect("a·b in Go", inPlace(multiplyInGo, b), new(big.Int).Mul(x, y))

	var out element
	square(&out, &a)
	expect("a²", out, new(big.Int).Mul(x, x))
	scale(&out, b[0], &a)
	expect("a times b's lowest word", out, new(big.Int).Mul(x, element{b[0]}.bigInt()))
	both := []element{a, b}
	squareEach(both, 2)
	expect("a⁴", both[0], new(big.Int).Exp(x, big.NewInt(4), nil))
	expect("b⁴", both[1], new(big.Int).Exp(y, big.NewInt(4), nil))
}

func TestTheFieldAgreesWithBigIntegers(t *testing.T) {
	random := newRandom(t)
	for range 30_000 {
		agreeWithBigIntegers(t, hostileElement(random), hostileElement(random))
	}
}

// The last carry of a product is taken only if both factors are just below the prime, and the result is
// just above 2^64. Two small negative numbers do that, and even hostileElement never draws them.
func TestProductsThatLandBesideAPowerOfTwo(t *testing.T) {
	random := newRandom(t)
	negative := func(n *big.Int) element { return elementOf(new(bytesOf(new(big.Int).Sub(fp.Modulus(), n)))) }
	for _, power := range []uint{64, 128, 192} {
		result := new(big.Int).Lsh(big.NewInt(1), power)
		root := new(big.Int).Sqrt(result)
		agreeWithBigIntegers(t, negative(root), negative(root))
		for range 100 {
			first := big.NewInt(1 + random.Int64N(wrap))
			second := new(big.Int).Div(result, first)
			second.Add(second, big.NewInt(random.Int64N(3)))
			agreeWithBigIntegers(t, negative(first), negative(second))
		}
	}
}

func FuzzTheFieldAgreesWithBigIntegers(f *testing.F) {
	f.Add(prime[0], prime[1], prime[2], prime[3], prime[0], prime[1], prime[2], prime[3])
	f.Fuzz(func(t *testing.T, a0, a1, a2, a3, b0, b1, b2, b3 uint64) {
		agreeWithBigIntegers(t, element{a0, a1, a2, a3}, element{b0, b1, b2, b3})
	})
}
