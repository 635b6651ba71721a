// Package wide is a signed 128-bit integer, in which the ledger keeps money.
//
// A trade that would overflow can be refused, but a price move, a funding
// payment or a liquidation cannot. So rather than check each sum and have
// nothing to do when the check fails, the ledger bounds its inputs and adds
// them in a type that they cannot overflow; package margin has the argument.
// Add, Sub and Mul therefore wrap, like Go's own integers.
package wide

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Int is an integer in two's complement. The zero value is 0, and == works.
type Int struct {
	hi int64
	lo uint64
}

// Named values.
var (
	Zero    = Int{}
	Lowest  = Int{math.MinInt64, 0}
	Highest = Int{math.MaxInt64, math.MaxUint64}
)

// Of widens n.
func Of[N ~int64](n N) Int { return Int{int64(n) >> 63, uint64(n)} }

// Product is a×b, which always fits.
func Product[A, B ~int64](a A, b B) Int {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	return Int{int64(hi) - int64(a)>>63&int64(b) - int64(b)>>63&int64(a), lo}
}

// Add is a+b.
func (a Int) Add(b Int) Int {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	return Int{a.hi + b.hi + int64(carry), lo}
}

// Sub is a-b.
func (a Int) Sub(b Int) Int {
	lo, borrow := bits.Sub64(a.lo, b.lo, 0)
	return Int{a.hi - b.hi - int64(borrow), lo}
}

// Mul is a×n.
func (a Int) Mul(n int64) Int {
	hi, lo := bits.Mul64(a.lo, uint64(n))
	return Int{int64(hi) + a.hi*n + int64(a.lo)*(n>>63), lo}
}

// Neg is -a.
func (a Int) Neg() Int { return Zero.Sub(a) }

// Abs is a's magnitude.
func (a Int) Abs() Int { return Max(a, a.Neg()) }

// Less reports whether a < b.
func (a Int) Less(b Int) bool { return a.hi < b.hi || a.hi == b.hi && a.lo < b.lo }

// Cmp is -1, 0 or 1 as a is below, at or above b.
func (a Int) Cmp(b Int) int { return cmp.Or(cmp.Compare(a.hi, b.hi), cmp.Compare(a.lo, b.lo)) }

// Negative reports whether a < 0.
func (a Int) Negative() bool { return a.hi < 0 }

// Positive reports whether a > 0.
func (a Int) Positive() bool { return Zero.Less(a) }

// Min is the lesser of a and b.
func Min(a, b Int) Int {
	if b.Less(a) {
		return b
	}
	return a
}

// Max is the greater of a and b.
func Max(a, b Int) Int {
	if a.Less(b) {
		return b
	}
	return a
}

// Floor is a×b/c rounded down, for c > 0. The product is exact whatever its
// size, and a result beyond an Int becomes Lowest or Highest.
func Floor(a, b, c Int) Int {
	if !a.narrow() || !b.narrow() || !c.narrow() {
		product := new(big.Int).Mul(a.Big(), b.Big())
		return nearest(product.Div(product, c.Big()))
	}
	product := Product(int64(a.lo), int64(b.lo))
	if product.Negative() {
		return product.Neg().Add(c).Sub(Of[int64](1)).divide(c.lo).Neg()
	}
	return product.divide(c.lo)
}

// Ceil is Floor, but rounded up.
func Ceil(a, b, c Int) Int { return Max(Floor(a.Neg(), b, c), Highest.Neg()).Neg() }

// ProductLess reports whether a×b < c×d, for numbers that are not negative. Unlike Floor, it is quick whatever their size.
func ProductLess(a, b, c, d Int) bool {
	left, right := a.times(b), c.times(d)
	return slices.Compare(left[:], right[:]) < 0
}

// times gives the words of a×b, from the highest.
func (a Int) times(b Int) (product [4]uint64) {
	for i, x := range [2]uint64{a.lo, uint64(a.hi)} {
		for j, y := range [2]uint64{b.lo, uint64(b.hi)} {
			hi, lo := bits.Mul64(x, y)
			var carry uint64
			for k := 3 - i - j; k >= 0; k, hi, lo = k-1, 0, hi {
				product[k], carry = bits.Add64(product[k], lo, carry)
			}
		}
	}
	return product
}

// divide is a/n for a ≥ 0.
func (a Int) divide(n uint64) Int {
	if a.hi == 0 { // the usual case, which needs one division and not two
		return Int{0, a.lo / n}
	}
	hi := uint64(a.hi)
	lo, _ := bits.Div64(hi%n, a.lo, n)
	return Int{int64(hi / n), lo}
}

func (a Int) narrow() bool { return a.hi == int64(a.lo)>>63 }

// Int64 is the int64 nearest to a.
func (a Int) Int64() int64 {
	if a.narrow() {
		return int64(a.lo)
	}
	return math.MaxInt64 ^ a.hi>>63
}

// Micros is the unit.Micros nearest to a.
func (a Int) Micros() unit.Micros { return unit.Micros(a.Int64()) }

// Big converts a.
func (a Int) Big() *big.Int {
	n := big.NewInt(a.hi)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.lo))
}

func nearest(n *big.Int) Int {
	hi := new(big.Int).Rsh(n, 64)
	switch {
	case hi.IsInt64():
		return Int{hi.Int64(), new(big.Int).And(n, new(big.Int).SetUint64(math.MaxUint64)).Uint64()}
	case n.Sign() < 0:
		return Lowest
	}
	return Highest
}

func (a Int) String() string { return a.Big().String() }

// Append encodes a, in one byte more than an int64 if it fits one.
func (a Int) Append(b []byte) []byte {
	low, high := a.Varints()
	return wire.AppendUint(wire.AppendUint(b, low), high)
}

// Varints are the two numbers that Append writes.
func (a Int) Varints() (low, high uint64) {
	return wire.Zigzag(int64(a.lo)), wire.Zigzag(a.hi - int64(a.lo)>>63)
}

// Read decodes an Int.
func Read(r *wire.Reader) Int {
	low := wire.Int[int64](r)
	return Int{wire.Int[int64](r) + low>>63, uint64(low)}
}
