package edwards8

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

var places = [wordCount + 1]int{0, 43, 85, 128, 170, 213, 255}

// mostIn is the size of a limb at a spread, in units of its place. The second carry can add 2^9 to a product's.
func mostIn(limb, spread int) int64 {
	return int64(spread) * (1<<(places[limb+1]-places[limb]-1) + 1<<9)
}

// drawFloats gives the first slots the largest limbs of a spread: all positive, all negative, and mixed.
func drawFloats(random *rand.Rand, spread int) (e element) {
	for slot := range Width {
		var f floats
		for limb := range f {
			most := mostIn(limb, spread)
			choices := []int64{most, -most, most - 1, 1 - most, 0, 1, -1, random.Int64N(2*most) - most, random.Int64N(2*most) - most}
			units := choices[random.IntN(len(choices))]
			switch slot {
			case 0, 1:
				units = choices[slot]
			case 2, 3:
				units = choices[random.IntN(4)]
			case 4:
				units = choices[len(choices)-1]
			}
			f[limb] = math.Ldexp(float64(units), places[limb])
		}
		w := f.words()
		e.setWords(slot, &w)
	}
	return e
}

func (e *element) floatsAt(slot int) floats {
	w := e.wordsAt(slot)
	return w.floats()
}

// integer is f modulo p.
func (f floats) integer() *big.Int {
	sum := new(big.Int)
	for _, limb := range f {
		exact, _ := big.NewFloat(limb).Int(nil)
		sum.Add(sum, exact)
	}
	return sum.Mod(sum, prime)
}

func (f floats) hasSpread(spread int) bool {
	for limb := range f {
		units := math.Ldexp(f[limb], -places[limb])
		if units != math.Trunc(units) || math.Abs(units) > float64(mostIn(limb, spread)) {
			return false
		}
	}
	return true
}

func checkFloats(t *testing.T, random *rand.Rand, spreadOfA int) {
	spreadOfB := maxSpread / spreadOfA
	a, b := drawFloats(random, spreadOfA), drawFloats(random, spreadOfB)
	sum, difference, overA, overB := a, b, a, b
	add(&sum, &sum, &b)
	subtract(&difference, &a, &difference)
	multiply(&overA, &overA, &b)
	multiply(&overB, &a, &overB)
	unsquared := drawFloats(random, 3)
	squared, other := unsquared, unsquared
	squareBoth(&squared, &other, 1)
	for slot := range Width {
		x, y, z := a.floatsAt(slot), b.floatsAt(slot), unsquared.floatsAt(slot)
		product, square := new(big.Int).Mul(x.integer(), y.integer()), new(big.Int).Mul(z.integer(), z.integer())
		for _, result := range []struct {
			name   string
			got    floats
			want   *big.Int
			spread int
		}{
			{"sum", sum.floatsAt(slot), new(big.Int).Add(x.integer(), y.integer()), spreadOfA + spreadOfB},
			{"difference", difference.floatsAt(slot), new(big.Int).Sub(x.integer(), y.integer()), spreadOfA + spreadOfB},
			{"twin's product", x.times(y), product, 1},
			{"product over a", overA.floatsAt(slot), product, 1},
			{"product over b", overB.floatsAt(slot), product, 1},
			{"first square", squared.floatsAt(slot), square, 1},
			{"second square", other.floatsAt(slot), square, 1},
		} {
			if result.got.integer().Cmp(result.want.Mod(result.want, prime)) != 0 || !result.got.hasSpread(result.spread) {
				t.Fatalf("the %s of %x and %x, or of %x, is %x", result.name, x, y, z, result.got)
			}
			n := result.got.number().canonical()
			if back := n.floats(); n.integer().Cmp(result.want) != 0 || back.integer().Cmp(result.want) != 0 || !back.hasSpread(2) {
				t.Fatalf("%x becomes %x, and then %x", result.got, n, back)
			}
		}
	}
}

func TestFloatsAgreeWithBigIntegersAtTheLargestSpreads(t *testing.T) {
	withEachAssembly(t, func() {
		random := rand.New(rand.NewPCG(7, 8))
		for i := 0; useFloats && i < 1300; i++ {
			checkFloats(t, random, 1+i%maxSpread)
		}
	})
}

func FuzzFloats(f *testing.F) {
	f.Add(uint64(0), uint8(0))
	f.Fuzz(func(t *testing.T, seed uint64, spread uint8) {
		withEachAssembly(t, func() {
			if useFloats {
				checkFloats(t, rand.New(rand.NewPCG(seed, 0)), 1+int(spread)%maxSpread)
			}
		})
	})
}
