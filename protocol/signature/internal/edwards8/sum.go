package edwards8

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// A Term is a point times a scalar.
type Term struct {
	// Point is encoded as in a public key.
	Point [32]byte
	// Scalar is little-endian, and below 2^253.
	Scalar [32]byte
}

// A scalar is written in base 16, with digits from -8 to 7. Negating a point is
// free, so that needs only the multiples of a point up to the eighth.
const (
	digitBits    = 4
	digitCount   = 256 / digitBits
	largestDigit = 1 << (digitBits - 1)

	// cofactorBits doublings send every point of small order to the identity.
	cofactorBits = 3
)

// nothing fills the slots for which there is no term. Its point is the identity.
var nothing = Term{Point: [32]byte{1}}

// HasSmallOrder reports whether every term's point is on the curve, and eight times their sum is the identity.
// It is quickest if terms with scalars of the same length lie together.
func HasSmallOrder(terms []Term) bool {
	s := takeSums()
	defer spareSums.Put(s)
	for start := 0; start < len(terms); start += Width {
		var row [Width]*Term
		for slot := range row {
			row[slot] = &nothing
			if start+slot < len(terms) {
				row[slot] = &terms[start+slot]
			}
		}
		s.addRow(&row)
	}
	s.finish()
	s.addSlotsTogether()
	return !s.offCurve && s.total.isIdentity(0)
}

// sums is eight running totals, one in each slot.
//
// It works like adding up a list of numbers by columns. Column i is the sum of
// every point times its scalar's digit i. Only at the end are the columns
// weighted by 16^i, so the doublings are paid once, however many terms there are.
//
// Its vectors come first, so that they are aligned as the whole allocation is.
type sums struct {
	columns [digitCount]point
	total   point

	// The rest is about the row of terms that is being added.
	point     point
	multiples [largestDigit + 1]addend // the point times 0 to 8
	addend    addend

	calculator
	decoder

	// offCurve says that some term's point was not on the curve.
	offCurve bool
}

var spareSums = sync.Pool{New: func() any { return new(sums) }}

func takeSums() *sums {
	s := spareSums.Get().(*sums)
	for i := range s.columns {
		s.columns[i] = identity
	}
	s.multiples[0].setPoint(&identity)
	s.offCurve = false
	return s
}

// addRow adds one term to each slot's total.
func (s *sums) addRow(row *[Width]*Term) {
	var encodings [Width]*[32]byte
	var digits [digitCount][Width]int8
	for slot, term := range row {
		encodings[slot] = &term.Point
		writeDigits(&digits, slot, &term.Scalar)
	}
	if !s.decode(&s.point, &encodings) {
		s.offCurve = true
		return
	}

	s.multiples[1].setPoint(&s.point)
	for i := 2; i <= largestDigit; i++ {
		s.addTo(&s.point, &s.multiples[1])
		s.multiples[i].setPoint(&s.point)
	}

	for i := range s.columns {
		if digits[i] != [Width]int8{} {
			pick(&s.addend, &s.multiples, &digits[i])
			s.addTo(&s.columns[i], &s.addend)
		}
	}
}

// writeDigits puts a scalar's digits in one slot, lowest first.
func writeDigits(digits *[digitCount][Width]int8, slot int, scalar *[32]byte) {
	// Adding 8 to every ordinary digit, with carries, and then taking 8 off each, gives digits from -8 to 7.
	const eights = 0x8888_8888_8888_8888
	const digitsInWord = 64 / digitBits
	var word, carry uint64
	for i := range digitCount / digitsInWord {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(scalar[8*i:]), eights, carry)
		for j := range digitsInWord {
			digits[i*digitsInWord+j][slot] = int8(word&0xf) - largestDigit
			word >>= digitBits
		}
	}
	if carry != 0 {
		panic("edwards8: a scalar is too large")
	}
}

// pickPortable is the twin of pick. It sets each slot of out to that slot's point times that slot's digit.
func pickPortable(out *addend, multiples *[largestDigit + 1]addend, digits *[Width]int8) {
	for slot, digit := range digits {
		m := &multiples[max(digit, -digit)]
		yPlusX := m.yPlusX.get(slot)
		yMinusX := m.yMinusX.get(slot)
		twoDT := m.twoDT.get(slot)
		if digit < 0 {
			// The negative of (x, y) is (-x, y).
			yPlusX, yMinusX = yMinusX, yPlusX
			for limb := range twoDT {
				twoDT[limb] = fourP[limb] - twoDT[limb]
			}
		}
		out.yPlusX.set(slot, yPlusX)
		out.yMinusX.set(slot, yMinusX)
		out.twoZ.set(slot, m.twoZ.get(slot))
		out.twoDT.set(slot, twoDT.carried())
	}
}

// finish sets the total to eight times the weighted sum of the columns.
func (s *sums) finish() {
	s.total = s.columns[digitCount-1]
	for i := digitCount - 2; i >= 0; i-- {
		s.doubleTotal(digitBits)
		s.addToTotal(&s.columns[i])
	}
	s.doubleTotal(cofactorBits)
}

func (s *sums) doubleTotal(times int) {
	for range times {
		s.addToTotal(&s.total)
	}
}

func (s *sums) addToTotal(p *point) {
	s.addend.setPoint(p)
	s.addTo(&s.total, &s.addend)
}

// addSlotsTogether leaves the sum of all eight totals in every slot.
func (s *sums) addSlotsTogether() {
	for distance := 1; distance < Width; distance *= 2 {
		for slot := range Width {
			partner := slot ^ distance
			s.point.x.set(slot, s.total.x.get(partner))
			s.point.y.set(slot, s.total.y.get(partner))
			s.point.z.set(slot, s.total.z.get(partner))
			s.point.t.set(slot, s.total.t.get(partner))
		}
		s.addToTotal(&s.point)
	}
}
