package wide

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// edgy is often at or next to a power of two.
func edgy(r *rand.Rand) int64 {
	if r.IntN(2) == 0 {
		return int64(r.Uint64()) >> r.IntN(64)
	}
	return (1<<r.IntN(64) + r.Int64N(3) - 1) * (1 - 2*r.Int64N(2))
}

func edgyInt(r *rand.Rand) Int {
	if r.IntN(2) == 0 {
		return Of(edgy(r))
	}
	return Int{edgy(r), uint64(edgy(r))}
}

func TestAgreesWithBigIntegers(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	low, high := Lowest.Big(), Highest.Big()
	clamp := func(n, low, high *big.Int) *big.Int {
		if n.Cmp(low) < 0 {
			return low
		} else if n.Cmp(high) > 0 {
			return high
		}
		return n
	}
	for range 50_000 {
		a, b, c, m, n := edgyInt(r), edgyInt(r), edgyInt(r), edgy(r), edgy(r)
		check := func(name string, got Int, want *big.Int) {
			if clamp(want, low, high) == want && got.Big().Cmp(want) != 0 {
				t.Fatalf("%s gave %v, want %v; a=%v b=%v c=%v m=%d n=%d", name, got, want, a, b, c, m, n)
			}
		}
		check("Of", Of(m), big.NewInt(m))
		check("Product", Product(m, n), new(big.Int).Mul(big.NewInt(m), big.NewInt(n)))
		check("Add", a.Add(b), new(big.Int).Add(a.Big(), b.Big()))
		check("Sub", a.Sub(b), new(big.Int).Sub(a.Big(), b.Big()))
		check("Mul", a.Mul(n), new(big.Int).Mul(a.Big(), big.NewInt(n)))
		check("Abs", a.Abs(), new(big.Int).Abs(a.Big()))
		check("Min+Max", Min(a, b).Sub(Max(a, b)), new(big.Int).Neg(new(big.Int).Abs(new(big.Int).Sub(a.Big(), b.Big()))))
		check("Cmp", Of(int64(a.Cmp(b))), big.NewInt(int64(a.Big().Cmp(b.Big()))))
		check("Int64", Of(a.Int64()), clamp(a.Big(), big.NewInt(math.MinInt64), big.NewInt(math.MaxInt64)))
		check("Read", Read(wire.NewReader(a.Append(nil))), a.Big())
		if w, x, y := Max(a, Zero), Max(b, Zero), Max(c, Zero); y.Positive() {
			z := Floor(w, x, y) // so that the products are close
			for _, z := range []Int{z, Max(z.Add(Of[int64](1)), z), Max(Of(m), Zero)} {
				if want := new(big.Int).Mul(w.Big(), x.Big()).Cmp(new(big.Int).Mul(y.Big(), z.Big())); ProductLess(w, x, y, z) != (want < 0) || ProductLess(y, z, w, x) != (want > 0) {
					t.Fatalf("ProductLess is wrong for %v×%v and %v×%v", w, x, y, z)
				}
			}
		}
		if c.Positive() {
			floor, rest := new(big.Int).DivMod(new(big.Int).Mul(a.Big(), b.Big()), c.Big(), new(big.Int))
			check("Floor", Floor(a, b, c), clamp(floor, low, high))
			if a != Lowest {
				check("Ceil", Ceil(a, b, c), floor.Add(floor, big.NewInt(int64(rest.Sign()))))
			}
		}
	}
}
