package edwards8

import (
	"math/rand/v2"
	"testing"
)

// checkMoves holds each function of move.go, and squareBoth, to its twin limb by limb.
func checkMoves(t *testing.T, random *rand.Rand, digits [Width]int8, squarings int) {
	p := points{drawElement(random), drawElement(random), drawElement(random), drawElement(random)}
	if useFloats {
		p = points{drawFloats(random, 1), drawFloats(random, 2), drawFloats(random, 3), drawFloats(random, 4)}
	}
	var got, want [2 * Width]bucket // Those that are not chosen must stay as they are.
	var gotAt, wantAt [Width]*bucket
	for slot, i := range random.Perm(len(got))[:Width] {
		gotAt[slot], wantAt[slot] = &got[i], &want[i]
	}
	scatter(&p, &gotAt)
	if scatterPortable(&p, &wantAt); got != want {
		t.Fatal("scatter differs from its twin")
	}

	gotAt[random.IntN(Width)] = gotAt[0]
	var gathered, wantGathered points
	gather(&gathered, &gotAt)
	if gatherPortable(&wantGathered, &gotAt); gathered != wantGathered {
		t.Fatal("gather differs from its twin")
	}

	point := Point{p.x.wordsAt(0), p.y.wordsAt(1), p.z.wordsAt(2), p.t.wordsAt(3)}
	var spreadOut, wantSpread addends
	spread(&spreadOut, &point, &digits)
	if spreadPortable(&wantSpread, &point, &digits); spreadOut != wantSpread {
		t.Fatal("spread differs from its twin")
	}

	if useFloats {
		return
	}
	wantX, wantY := p.x, p.y
	squareBothPortable(&wantX, &wantY, squarings)
	squareBoth(&p.x, &p.y, squarings)
	for slot := range Width {
		x, y := p.x.get(slot), p.y.get(slot)
		if x.canonical() != wantX.get(slot).canonical() || y.canonical() != wantY.get(slot).canonical() {
			t.Fatal("squareBoth differs from its twin")
		}
		for limb := range x {
			if max(x[limb], y[limb])>>productBits != 0 {
				t.Fatal("squareBoth leaves a limb too large to multiply")
			}
		}
	}
}

func TestMovesAndSquaresAgreeWithTheirTwins(t *testing.T) {
	withEachAssembly(t, func() {
		random := rand.New(rand.NewPCG(1, 2))
		for i := range 2000 {
			var digits [Width]int8
			for slot := range digits {
				digits[slot] = int8(random.Uint32())
			}
			checkMoves(t, random, digits, 1+i%3)
		}
	})
}

func FuzzMovesAndSquares(f *testing.F) {
	f.Add(uint64(0), uint64(0x807f_ff00_0180_7f00), uint8(0))
	f.Fuzz(func(t *testing.T, seed, packedDigits uint64, squarings uint8) {
		var digits [Width]int8
		for slot := range digits {
			digits[slot] = int8(packedDigits >> (8 * slot))
		}
		withEachAssembly(t, func() { checkMoves(t, rand.New(rand.NewPCG(seed, 0)), digits, 1+int(squarings)) })
	})
}

func TestWidestDigitsAgreeWithTheGeneralOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	s := &sum{digitBits: widestDigit, rows: 4}
	for range 5000 {
		var scalar [32]byte
		for i := range scalar {
			scalar[i] = []byte{0, 0x7f, 0x80, 0xff, byte(random.Uint32())}[random.IntN(5)]
		}
		scalar[31] &= 0x1f
		s.digits = s.digits[:0]
		s.appendDigits(&scalar)
		if got := appendWidestDigits(nil, &scalar); [4][Width]int8(got) != [4][Width]int8(s.digits) {
			t.Fatalf("%x: %v, want %v", scalar, got, s.digits)
		}
	}
}
