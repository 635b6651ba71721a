package model

import (
	"math"
	"math/big"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// num is an immutable rational number. The zero value is 0.
type num struct{ r *big.Rat }

var (
	zero       num
	zeroRat    = new(big.Rat)
	one        = of(1)
	million    = of(unit.Million)
	oneAndHalf = of(3).div(of(2))
)

func of[N ~int | ~int64 | ~uint16](n N) num { return num{new(big.Rat).SetInt64(int64(n))} }

func rate(d unit.Decimal) num { return of(d).div(million) }

func (a num) rat() *big.Rat {
	if a.r == nil {
		return zeroRat
	}
	return a.r
}

// apply takes the quicker operation when both numbers are whole, as most are.
func apply(a, b *big.Rat, whole func(z, a, b *big.Int) *big.Int, general func(z, a, b *big.Rat) *big.Rat) num {
	z := new(big.Rat)
	if a.IsInt() && b.IsInt() {
		whole(z.Num(), a.Num(), b.Num())
		return num{z}
	}
	return num{general(z, a, b)}
}

func (a num) add(b num) num { return apply(a.rat(), b.rat(), (*big.Int).Add, (*big.Rat).Add) }
func (a num) sub(b num) num { return apply(a.rat(), b.rat(), (*big.Int).Sub, (*big.Rat).Sub) }
func (a num) mul(b num) num { return apply(a.rat(), b.rat(), (*big.Int).Mul, (*big.Rat).Mul) }
func (a num) div(b num) num { return num{new(big.Rat).Quo(a.rat(), b.rat())} }
func (a num) neg() num      { return num{new(big.Rat).Neg(a.rat())} }
func (a num) abs() num      { return num{new(big.Rat).Abs(a.rat())} }
func (a num) ceil() num     { return a.neg().floor().neg() }

func (a num) floor() num {
	return num{new(big.Rat).SetInt(new(big.Int).Div(a.rat().Num(), a.rat().Denom()))}
}

func (a num) sign() int       { return a.rat().Sign() }
func (a num) cmp(b num) int   { return a.rat().Cmp(b.rat()) }
func (a num) less(b num) bool { return a.cmp(b) < 0 }
func (a num) String() string  { return a.rat().RatString() }

func (a num) min(b num) num {
	if b.less(a) {
		return b
	}
	return a
}

func (a num) max(b num) num {
	if a.less(b) {
		return b
	}
	return a
}

// shown is the nearest int64 to a whole number.
func (a num) shown() int64 {
	switch n := a.rat().Num(); {
	case !a.rat().IsInt():
		panic("the document leaves a fraction unrounded: " + a.String())
	case n.IsInt64():
		return n.Int64()
	case n.Sign() > 0:
		return math.MaxInt64
	}
	return math.MinInt64
}

func (a num) micros() unit.Micros { return unit.Micros(a.shown()) }
func (a num) lots() unit.Lots     { return unit.Lots(a.shown()) }
func (a num) ticks() unit.Ticks   { return unit.Ticks(a.shown()) }
