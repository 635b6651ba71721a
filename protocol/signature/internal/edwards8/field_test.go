package edwards8

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"runtime"
	"testing"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(wrap))

// withEachAssembly runs a check with each set of instructions that this processor has.
func withEachAssembly(t *testing.T, check func()) {
	if runtime.GOARCH == "amd64" && !Supported() {
		t.Skip("this processor or build has no AVX2")
	}
	check()
	if Supported() && !useFloats {
		defer chooseFloats(false)
		chooseFloats(true)
		check()
	}
}

func chooseFloats(chosen bool) {
	useFloats = chosen
	setConstants()
}

func needIntegers(t *testing.T) {
	if useFloats {
		t.Skip("this processor works on floats, which have tests of their own")
	}
}

func (n number) integer() *big.Int {
	sum := new(big.Int)
	for i, limb := range n {
		sum.Add(sum, new(big.Int).Lsh(new(big.Int).SetUint64(limb), uint(limbBits*i)))
	}
	return sum
}

func (e *element) integersAt(slot int) number {
	w := e.wordsAt(slot)
	return number(w[:limbCount])
}

// awkwardLimbs are those at which a carry begins or ends, and the largest allowed.
var awkwardLimbs = []uint64{
	0, 1, wrap - 1, wrap, limbMask - wrap, limbMask - wrap + 1, limbMask - wrap + 2,
	limbMask - 1, limbMask, limbMask + 1, 1<<productBits - 2*wrap, 1<<productBits - 2, 1<<productBits - 1,
}

func drawElement(random *rand.Rand) (e element) {
	for slot := range Width {
		// Slots range from all awkward limbs to none, and some repeat one limb throughout.
		repeated := awkwardLimbs[random.IntN(len(awkwardLimbs))]
		for limb := range limbCount {
			switch {
			case random.IntN(Width) < slot:
				e[limb][slot] = random.Uint64N(1 << productBits)
			case limb > 0 && slot%2 == 0:
				e[limb][slot] = repeated
			default:
				e[limb][slot] = awkwardLimbs[random.IntN(len(awkwardLimbs))]
			}
		}
	}
	return e
}

// checkArithmetic holds each operation and its twin to big integers.
func checkArithmetic(t *testing.T, a, b *element) {
	for _, operation := range []struct {
		name       string
		fast, twin func(out, a, b *element)
		exact      func(out, a, b *big.Int) *big.Int
	}{
		{"add", add, addPortable, (*big.Int).Add},
		{"subtract", subtract, subtractPortable, (*big.Int).Sub},
		{"multiply", multiply, multiplyPortable, (*big.Int).Mul},
	} {
		var twin element
		operation.twin(&twin, a, b)
		overA := *a
		operation.fast(&overA, &overA, b)
		overB := *b
		operation.fast(&overB, a, &overB)
		for slot := range Width {
			want := operation.exact(new(big.Int), a.get(slot).integer(), b.get(slot).integer())
			want.Mod(want, prime)
			for _, got := range []number{twin.get(slot), overA.get(slot), overB.get(slot)} {
				if got.canonical().integer().Cmp(want) != 0 {
					t.Fatalf("%s of %x and %x is %x", operation.name, a.get(slot), b.get(slot), got)
				}
				if max(got[0], got[1], got[2], got[3], got[4]) >= 1<<productBits {
					t.Fatalf("%s of %x and %x leaves too large a limb", operation.name, a.get(slot), b.get(slot))
				}
			}
		}
	}
}

func TestArithmeticAgreesWithBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	needIntegers(t)
	for range 1500 {
		a, b := drawElement(random), drawElement(random)
		checkArithmetic(t, &a, &b)
	}
}

func FuzzArithmetic(f *testing.F) {
	f.Add(make([]byte, 2*limbCount*8))
	f.Fuzz(func(t *testing.T, data []byte) {
		var limbs [2 * limbCount]uint64
		if _, err := binary.Decode(data, binary.LittleEndian, &limbs); err != nil {
			return
		}
		for i := range limbs {
			limbs[i] %= 1 << productBits
		}
		a := everywhere(number(limbs[:limbCount]))
		b := everywhere(number(limbs[limbCount:]))
		needIntegers(t)
		checkArithmetic(t, &a, &b)
	})
}

func TestEqualValuesHaveOneCanonicalForm(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 3000 {
		e := drawElement(random)
		for slot := range Width {
			n := e.integersAt(slot)
			got := n.canonical()
			want := new(big.Int).Mod(n.integer(), prime)
			if got.integer().Cmp(want) != 0 || got != got.carried() {
				t.Fatalf("the canonical form of %x is given as %x", n, got)
			}
		}
	}
}

// Products are nearly always below p, so decoding points would hardly ever show a wrong parity.
func TestParityIsThatOfTheValueAndNotOfItsForm(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 100 {
		e := drawElement(random)
		for slot := range Width {
			n := e.integersAt(slot)
			if odd := new(big.Int).Mod(n.integer(), prime).Bit(0) == 1; n.isOdd() != odd {
				t.Fatalf("%x is odd: %v", n, n.isOdd())
			}
		}
	}
}
