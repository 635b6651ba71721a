package signature

import (
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// A Hint is the x coordinate of the point that a signature begins with. The
// signature holds only y, and finding x from it is a third of the cost of a check
// in a batch. Confirming an x that someone else has found costs almost nothing.
//
// A Hint need not be trusted: a wrong one is ignored, and changes no answer.
type Hint [32]byte

// HintFor finds a signature's Hint, or returns nil if it is malformed.
func HintFor(sig Signature) *Hint {
	var r edwards25519.Point
	if _, err := r.SetBytes(sig[:32]); err != nil {
		return nil
	}
	x, _, _, _ := r.ExtendedCoordinates() // z is 1 in a point just decoded
	hint := Hint(x.Bytes())
	return &hint
}

// decode sets point to what encoded stands for, and reports whether it could
// tell. For any y, only one x is on the curve and has the encoding's sign.
func (h *Hint) decode(point *curve.EdwardsPoint, encoded *curve.CompressedEdwardsY) bool {
	var x, y, z, t field.Element
	_, _ = x.SetBytes(h[:]) // these fail only for a wrong length
	_, _ = y.SetBytes(encoded[:])
	if x.IsNegative() != int(encoded[31]>>7) {
		return false
	}
	var onCurve edwards25519.Point
	if _, err := onCurve.SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y)); err != nil {
		return false
	}
	*point = asEdwardsPoint(&onCurve)
	return true
}

// asEdwardsPoint carries a point from the library that can make one from its
// coordinates to the one that can add thousands quickly. Neither exports the
// means, but on 64-bit machines both hold X, Y, Z and T in five 51-bit limbs each.
func asEdwardsPoint(p *edwards25519.Point) curve.EdwardsPoint {
	return *(*curve.EdwardsPoint)(unsafe.Pointer(p))
}

// hintsWork says whether asEdwardsPoint is right in this build. If not, all hints are ignored.
var hintsWork = func() bool {
	if unsafe.Sizeof(edwards25519.Point{}) != unsafe.Sizeof(curve.EdwardsPoint{}) {
		return false
	}
	// A sum uses all four coordinates of both points.
	base := edwards25519.NewGeneratorPoint()
	double := new(edwards25519.Point).Add(base, base)
	sum := asEdwardsPoint(double)
	sum.Add(&sum, curve.ED25519_BASEPOINT_POINT)
	var encoded curve.CompressedEdwardsY
	return [32]byte(*encoded.SetEdwardsPoint(&sum)) == [32]byte(double.Add(double, base).Bytes())
}()
