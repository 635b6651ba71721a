package signature

import (
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/halyard-exchange/halyard/protocol/signature/internal/edwards8"
)

// useVectors changes no verdict. Tests clear it, to run what other processors run.
var useVectors = edwards8.Supported()

// A term is an encoded point, and the weight by which it is to be multiplied.
type term struct {
	point  [32]byte
	weight [32]byte // little-endian, and below 2^253
	hint   *Hint    // may be nil
}

// terms is a sum of points, with the memory for adding it up.
type terms struct {
	// The two kinds are kept apart, because a key comes again and so its point is worth keeping.
	inR    []term
	inKeys []term

	vectorTerms []edwards8.Term
	pointsOfR   []edwards8.Point
	hinted      hinted
	undecoded   []*edwards8.Point
	encodings   [][32]byte
	keySlots    []*atomic.Pointer[knownKey[edwards8.Point]] // of inKeys
	prefetched  uint64                                      // only keeps the compiler from dropping the loads
}

// haveSmallOrder reports whether all the points are on the curve, and eight times their weighted sum is zero.
func (t *terms) haveSmallOrder() bool {
	if useVectors && len(t.inR) >= edwards8.FewestWorthwhile() {
		return t.askVectors()
	}
	return t.askLibrary()
}

func (t *terms) askLibrary() bool {
	points := make([]*curve.EdwardsPoint, 0, len(t.inR)+len(t.inKeys))
	weights := make([]*scalar.Scalar, 0, cap(points))
	for i := range t.inR {
		points = append(points, decodePoint(t.inR[i].point))
		weights = append(weights, forLibrary(&t.inR[i].weight))
	}
	for i := range t.inKeys {
		points = append(points, pointOf(t.inKeys[i].point))
		weights = append(weights, forLibrary(&t.inKeys[i].weight))
	}
	if slices.Contains(points, nil) {
		return false
	}
	var total curve.EdwardsPoint
	return total.MultiscalarMulVartime(weights, points).IsSmallOrder()
}

// forLibrary gives a scalar the curve library's form.
func forLibrary(s *[32]byte) *scalar.Scalar {
	converted, err := scalar.NewFromBits(s[:])
	if err != nil {
		panic(err) // only for a wrong length
	}
	return converted
}

func (t *terms) askVectors() bool {
	t.vectorTerms = t.vectorTerms[:0]
	t.undecoded = t.undecoded[:0]
	t.encodings = t.encodings[:0]

	t.pointsOfR = slices.Grow(t.pointsOfR[:0], len(t.inR))[:len(t.inR)]
	for i := range t.inR {
		point, r := &t.pointsOfR[i], &t.inR[i]
		t.addVectorTerm(point, &r.weight)
		if r.hint != nil {
			t.decodeHinted(point, r.point, r.hint)
		} else {
			t.decodeLater(point, r.point)
		}
	}
	t.flushHinted()
	var newKeys []*knownKey[edwards8.Point]
	t.prefetchKeys()
	for i := range t.inKeys {
		key := t.inKeys[i].point
		point := t.keySlots[i].Load().pointIfOf(key)
		if point == nil {
			newKey := &knownKey[edwards8.Point]{key: key}
			newKeys = append(newKeys, newKey)
			point = &newKey.point
			t.decodeLater(point, key)
		}
		t.addVectorTerm(point, &t.inKeys[i].weight)
	}

	if !edwards8.Decode(t.undecoded, t.encodings) {
		return false
	}
	for _, newKey := range newKeys {
		vectorKeys.keep(newKey)
	}
	return edwards8.HasSmallOrder(t.vectorTerms)
}

// prefetchKeys sets keySlots, and brings the points in them into the cache. Nearly all come
// from main memory, and in loops this short the processor waits for many at once.
func (t *terms) prefetchKeys() {
	t.keySlots = t.keySlots[:0]
	for i := range t.inKeys {
		t.keySlots = append(t.keySlots, vectorKeys.slotOf(t.inKeys[i].point))
	}
	var sum uint64
	for _, slot := range t.keySlots {
		if slot.Load() != nil {
			sum++
		}
	}
	for _, slot := range t.keySlots {
		if known := slot.Load(); known != nil {
			sum += uint64(known.key[0]) + known.point.Touch()
		}
	}
	t.prefetched += sum
}

func (t *terms) addVectorTerm(point *edwards8.Point, weight *[32]byte) {
	t.vectorTerms = append(t.vectorTerms, edwards8.Term{Point: point, Scalar: *weight})
}

func (t *terms) decodeLater(point *edwards8.Point, encoding [32]byte) {
	t.undecoded = append(t.undecoded, point)
	t.encodings = append(t.encodings, encoding)
}
