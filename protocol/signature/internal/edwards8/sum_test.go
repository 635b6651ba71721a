package edwards8

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

type encodedTerm struct{ Point, Scalar [32]byte }

// verdict reports whether every point is on the curve, and the sum has small order.
func verdict(encoded []encodedTerm) bool {
	var terms []Term
	var points []*Point
	var encodings [][32]byte
	for _, term := range encoded {
		p := new(Point)
		terms = append(terms, Term{Point: p, Scalar: term.Scalar})
		points = append(points, p)
		encodings = append(encodings, term.Point)
	}
	return Decode(points, encodings) && HasSmallOrder(terms)
}

// librarySum adds terms up with the curve library. It is nil if a point is not on the curve.
func librarySum(terms []encodedTerm) *curve.EdwardsPoint {
	total := curve.NewEdwardsPoint()
	for _, term := range terms {
		p, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&term.Point))
		if err != nil {
			return nil
		}
		factor, _ := scalar.NewFromBits(term.Scalar[:])
		total.Add(total, p.Mul(p, factor))
	}
	return total
}

func encode(p *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)
}

// closed appends the term that brings the sum to a point of small order.
func closed(terms []encodedTerm, torsion int) []encodedTerm {
	rest := new(curve.EdwardsPoint).Sub(curve.EIGHT_TORSION[torsion], librarySum(terms))
	return append(terms, encodedTerm{Point: encode(rest), Scalar: [32]byte{1}})
}

// awkwardEncodings are those of y from 0 up, and from just below p up to 2^255, with either sign.
// They include all that are not canonical, and many that are not on the curve.
func awkwardEncodings() (encodings [][32]byte) {
	for low := range byte(2 * wrap) {
		large := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		large[0] -= low
		for _, encoding := range [][32]byte{{low}, large} {
			encodings = append(encodings, encoding)
			encoding[31] ^= 0x80
			encodings = append(encodings, encoding)
		}
	}
	for _, p := range curve.EIGHT_TORSION {
		encodings = append(encodings, encode(p))
	}
	return encodings
}

// drawTerm gives a point of the curve, of any order, and a scalar of any length, often with extreme digits.
func drawTerm(source *rand.ChaCha8) (term encodedTerm) {
	random := rand.New(source)
	awkward := awkwardEncodings()
	for {
		source.Read(term.Point[:])
		if random.IntN(4) == 0 {
			term.Point = awkward[random.IntN(len(awkward))]
		}
		if librarySum([]encodedTerm{term}) != nil {
			break
		}
	}
	for i := range []int{0, 1, 16, 32, 32}[random.IntN(5)] {
		term.Scalar[i] = []byte{0x00, 0x77, 0x7f, 0x80, 0x88, 0xff, byte(random.Uint32())}[min(random.IntN(12), 6)]
	}
	term.Scalar[31] &= 0x1f
	return term
}

func libraryVerdict(terms []encodedTerm) bool {
	total := librarySum(terms)
	return total != nil && total.IsSmallOrder()
}

func TestEveryAwkwardEncodingIsDecodedAsTheLibraryDoes(t *testing.T) {
	withEachAssembly(t, func() {
		for _, encoding := range awkwardEncodings() {
			terms := []encodedTerm{{Point: encoding, Scalar: [32]byte{1}}}
			onCurve := librarySum(terms) != nil
			if onCurve {
				terms = closed(terms, 0)
			}
			if verdict(terms) != onCurve {
				t.Errorf("the library says %v of %x", onCurve, encoding)
			}
		}
	})
}

func TestSumsAgreeWithTheLibrary(t *testing.T) {
	withEachAssembly(t, func() {
		source := rand.NewChaCha8([32]byte{5})
		random := rand.New(source)
		verdicts := map[bool]int{}
		for round := range 200 {
			count := random.IntN(3 * Width)
			if round%20 == 0 {
				count = []int{130, 450}[round/20%2] // enough for each width of digit
			}
			var terms []encodedTerm
			for range count {
				terms = append(terms, drawTerm(source))
			}
			terms = closed(terms, random.IntN(8))
			spoiled := &terms[random.IntN(len(terms))]
			switch random.IntN(4) {
			case 0:
				spoiled.Point[random.IntN(32)] ^= 1 << random.IntN(8)
			case 1:
				spoiled.Scalar[random.IntN(31)] ^= 1 << random.IntN(8)
			}
			want := libraryVerdict(terms)
			verdicts[want]++
			if verdict(terms) != want {
				t.Fatalf("the library says %v of %x", want, terms)
			}
		}
		if verdicts[true] < 50 || verdicts[false] < 50 {
			t.Errorf("the verdicts were one-sided: %v", verdicts)
		}
	})
}

func TestAPointOffTheCurveFailsInEverySlot(t *testing.T) {
	withEachAssembly(t, func() {
		for place := range 2 * Width {
			terms := slices.Repeat([]encodedTerm{{Point: [32]byte{1}}}, 2*Width)
			terms[place].Point = [32]byte{2}
			if verdict(terms) {
				t.Errorf("it passed in place %d", place)
			}
		}
	})
}

// A told x must give Decode's very point or be refused, or else whoever tells it could make a forgery pass.
func TestOnlyTheRightXIsTaken(t *testing.T) {
	withEachAssembly(t, func() {
		source := rand.NewChaCha8([32]byte{6})
		random := rand.New(source)
		taken := 0
		for round := range 3000 {
			encodings := make([][32]byte, 1+random.IntN(2*Width+1))
			xs, want, got := slices.Clone(encodings), make([]*Point, len(encodings)), make([]*Point, len(encodings))
			for i := range encodings {
				encodings[i], want[i], got[i] = encode(curve.ED25519_BASEPOINT_POINT), new(Point), new(Point)
			}
			at := random.IntN(len(encodings))
			encodings[at] = drawTerm(source).Point
			if !Decode(want, encodings) || !FindX(xs, encodings) {
				t.Fatalf("%x is not on the curve", encodings[at])
			}
			right := numberOf(&xs[at])
			switch round % 5 {
			case 1:
				xs[at][random.IntN(31)] ^= 1 << random.IntN(8)
			case 2:
				xs[at] = right.negated().canonical().bytes()
			case 3: // This is p - x as an integer, so for x = 0 it is odd.
				xs[at] = [32]byte(new(big.Int).Sub(prime, right.integer()).FillBytes(make([]byte, 32)))
				slices.Reverse(xs[at][:])
			case 4:
				xs[at] = [32]byte{}
			}
			isRight := numberOf(&xs[at]).canonical() == right && right.isOdd() == wantsOdd(&encodings[at])
			if DecodeWithX(got, encodings, xs) != isRight {
				t.Fatalf("%x as the x of %x is right: %v", xs[at], encodings[at], isRight)
			}
			if !isRight {
				continue
			}
			taken++
			for i := range got {
				if valuesOf(got[i]) != valuesOf(want[i]) {
					t.Fatalf("%x gives another point with its x", encodings[i])
				}
			}
		}
		if taken < 500 {
			t.Errorf("only %d were taken", taken)
		}
	})
}

func valuesOf(p *Point) (values [4]number) {
	var e element
	for i := range p {
		e.setWords(0, &p[i])
		values[i] = e.get(0).canonical()
	}
	return values
}

func TestAllZeroesAreNotTheIdentity(t *testing.T) {
	if new(points).isIdentity(0) || !identity.isIdentity(0) {
		t.Error("the identity is mistaken")
	}
}

func FuzzSums(f *testing.F) {
	for _, encoding := range awkwardEncodings()[:8] {
		f.Add(append(encoding[:], encoding[:]...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var terms []encodedTerm
		for ; len(data) >= 64; data = data[64:] {
			term := encodedTerm{Point: [32]byte(data), Scalar: [32]byte(data[32:])}
			term.Scalar[31] &= 0x1f
			terms = append(terms, term)
		}
		withEachAssembly(t, func() {
			if want := libraryVerdict(terms); verdict(terms) != want {
				t.Fatalf("the library says %v", want)
			}
			if librarySum(terms) != nil && !verdict(closed(terms, len(data)%8)) {
				t.Fatal("the sum differs from the library's")
			}
		})
	})
}
