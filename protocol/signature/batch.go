package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// weightBytes makes the chance that a batch with a bad signature passes 2^-128.
const weightBytes = 16

// Batch checks many signatures at a fraction of the cost of checking each. The
// zero Batch is empty. It belongs to one goroutine.
//
// A signature (R, s) by key A is good if 8(R + kA - sB) is zero, where k hashes
// R, A and the message. A batch tests one sum of these, each with a random
// weight. The curve library has such a batch too, but gives every signature its
// own term in A, the dearer of the two. Here a key has one term however often
// it signs, and busy traders sign most of what there is.
type Batch struct {
	Memory *Memory // optional
	*sum           // nil while the batch is empty
}

// An equation is one signature, parsed.
type equation struct {
	vouched     bool // it was found good: earlier, or by another scheme
	wellFormed  bool // else the rest is not set
	signer      int  // index in sum.signers
	r           curve.EdwardsPoint
	s, k        scalar.Scalar
	weight      scalar.Scalar
	fingerprint fingerprint // if the batch has a Memory
}

type signer struct {
	point  *curve.EdwardsPoint // nil if the key is not on the curve
	weight scalar.Scalar
}

// A sum is a batch's equations and the memory for adding them up.
type sum struct {
	equations []equation
	signers   []signer
	index     map[unit.Key]int // of signers

	bytes   []byte
	weights []*scalar.Scalar
	points  []*curve.EdwardsPoint
}

var spareSums = sync.Pool{New: func() any { return &sum{index: map[unit.Key]int{}} }}

// Add queues a signature. It does not keep message.
func (b *Batch) Add(key unit.Key, message []byte, sig Signature) {
	c := b.next()
	b.bytes = append(append(append(b.bytes[:0], sig[:32]...), key[:]...), message...)
	challenge := sha512.Sum512(b.bytes)
	if b.Memory != nil {
		c.fingerprint = fingerprintOf(&challenge, &sig)
		c.vouched = b.Memory.holds(&c.fingerprint)
	}
	c.wellFormed = !c.vouched && b.parse(c, key, &challenge, sig)
}

// AddVerdict gives a place in the batch to a signature of a scheme that cannot be
// batched, which the caller has checked.
func (b *Batch) AddVerdict(good bool) { b.next().vouched = good }

func (b *Batch) next() *equation {
	if b.sum == nil {
		b.sum = spareSums.Get().(*sum)
	}
	b.equations = append(b.equations, equation{})
	return &b.equations[len(b.equations)-1]
}

// Len is the number of signatures queued.
func (b *Batch) Len() int {
	if b.sum == nil {
		return 0
	}
	return len(b.equations)
}

// Verify reports whether all are good, and which are, in the order added.
// It leaves the batch empty.
func (b *Batch) Verify() (all bool, each []bool) {
	if b.sum == nil {
		return true, nil
	}
	together := len(b.equations) > 1 && len(b.signers) > 0 && b.isZero()
	each = make([]bool, len(b.equations))
	for i := range b.equations {
		c := &b.equations[i]
		each[i] = c.vouched || c.wellFormed && (together || c.holds(b.signers[c.signer].point))
		if b.Memory != nil && c.wellFormed && each[i] {
			b.Memory.keep(&c.fingerprint)
		}
	}
	b.equations, b.signers = b.equations[:0], b.signers[:0]
	clear(b.index)
	spareSums.Put(b.sum)
	b.sum = nil
	return !slices.Contains(each, false), each
}

// parse follows ZIP-215: any encoding of a point will do, and s must be reduced.
func (s *sum) parse(c *equation, key unit.Key, challenge *[sha512.Size]byte, sig Signature) bool {
	if c.signer = s.enrol(key); s.signers[c.signer].point == nil {
		return false
	}
	r := curve.CompressedEdwardsY(sig[:32])
	if _, err := c.r.SetCompressedY(&r); err != nil {
		return false
	}
	if _, err := c.s.SetCanonicalBytes(sig[32:]); err != nil {
		return false
	}
	_, err := c.k.SetBytesModOrderWide(challenge[:])
	return err == nil
}

func (s *sum) enrol(key unit.Key) int {
	i, known := s.index[key]
	if !known {
		i = len(s.signers)
		s.index[key], s.signers = i, append(s.signers, signer{point: pointOf(key)})
	}
	return i
}

// isZero reports whether all the equations that are well formed hold.
func (s *sum) isZero() bool {
	s.drawWeights()
	s.weights, s.points = s.weights[:0], s.points[:0]
	var base, product scalar.Scalar
	for i := range s.equations {
		if c := &s.equations[i]; c.wellFormed {
			s.term(&c.weight, &c.r)
			key := &s.signers[c.signer].weight
			key.Add(key, product.Mul(&c.weight, &c.k))
			base.Add(&base, product.Mul(&c.weight, &c.s))
		}
	}
	for i := range s.signers {
		if key := &s.signers[i]; key.point != nil {
			s.term(&key.weight, key.point)
		}
	}
	s.term(base.Neg(&base), curve.ED25519_BASEPOINT_POINT)
	var total curve.EdwardsPoint
	return total.MultiscalarMulVartime(s.weights, s.points).IsSmallOrder()
}

func (s *sum) term(weight *scalar.Scalar, point *curve.EdwardsPoint) {
	s.weights, s.points = append(s.weights, weight), append(s.points, point)
}

// drawWeights must follow the last Add: whoever knew the weights could make errors cancel.
func (s *sum) drawWeights() {
	size := weightBytes * len(s.equations)
	s.bytes = slices.Grow(s.bytes[:0], size)[:size]
	rand.Read(s.bytes) // never fails
	for i := range s.equations {
		var weight [scalar.ScalarSize]byte
		copy(weight[:weightBytes], s.bytes[i*weightBytes:])
		if _, err := s.equations[i].weight.SetBits(weight[:]); err != nil {
			panic(err) // only for a wrong length
		}
	}
}

// holds checks one equation alone.
func (c *equation) holds(key *curve.EdwardsPoint) bool {
	var negated, difference curve.EdwardsPoint
	return difference.TripleScalarMulBasepointVartime(&c.k, negated.Neg(key), &c.s, &c.r).IsSmallOrder()
}
