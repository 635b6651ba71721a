package rig

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A trader is an account's key, in the form that signing needs.
type trader struct {
	secret  edwards25519.Scalar
	key     unit.Key
	address unit.Address
}

func newTrader(key ed25519.PrivateKey) *trader {
	t := &trader{key: signature.KeyOf(key)}
	t.address = t.key.Address()
	hash := sha512.Sum512(key.Seed())
	_, _ = t.secret.SetBytesWithClamping(hash[:32]) // It fails only for another length.
	return t
}

// A carelessSigner makes valid ed25519 signatures at about a tenth of the usual cost. Two of them give the key away,
// which does not matter for the lab's keys. They cost a validator as much to check as any others.
//
// Most of a signature's cost is to multiply the base point by a secret nonce. Here each nonce is the last one plus a
// fixed step, so its point takes one addition, and many points are encoded with one inversion.
type carelessSigner struct {
	nonce, step      edwards25519.Scalar
	point, stepPoint edwards25519.Point // the base point times each of those
	ready            []commitment
	hashed           []byte
}

// A commitment is a nonce and its encoded point, which is the first half of a signature.
type commitment struct {
	nonce edwards25519.Scalar
	point [32]byte
	hint  signature.Hint
}

func newCarelessSigner() *carelessSigner {
	s := new(carelessSigner)
	var random [128]byte
	rand.Read(random[:])
	s.nonce, s.step = uniformScalar([64]byte(random[:64])), uniformScalar([64]byte(random[64:]))
	s.point.ScalarBaseMult(&s.nonce)
	s.stepPoint.ScalarBaseMult(&s.step)
	return s
}

func uniformScalar(b [64]byte) (s edwards25519.Scalar) {
	_, _ = s.SetUniformBytes(b[:]) // It fails only for another length.
	return s
}

func (s *carelessSigner) sign(t *trader, message []byte) (sig signature.Signature, _ signature.Hint) {
	if len(s.ready) == 0 {
		s.prepare()
	}
	c := &s.ready[len(s.ready)-1]
	s.ready = s.ready[:len(s.ready)-1]
	s.hashed = append(append(append(s.hashed[:0], c.point[:]...), t.key[:]...), message...)
	challenge := uniformScalar(sha512.Sum512(s.hashed))
	copy(sig[:32], c.point[:])
	copy(sig[32:], challenge.MultiplyAdd(&challenge, &t.secret, &c.nonce).Bytes())
	return sig, c.hint
}

// prepare makes the next commitments. It inverts the product of their points' Z, and gets each inverse from that.
func (s *carelessSigner) prepare() {
	const count = 256
	var points [count]struct{ x, y, z, earlierZs field.Element }
	product := new(field.Element).One()
	for i := range points {
		s.nonce.Add(&s.nonce, &s.step)
		x, y, z, _ := s.point.Add(&s.point, &s.stepPoint).ExtendedCoordinates()
		p := &points[i]
		p.x, p.y, p.z, p.earlierZs = *x, *y, *z, *product
		product.Multiply(product, z)
		s.ready = append(s.ready, commitment{nonce: s.nonce})
	}
	inverse := product.Invert(product)
	for i := count - 1; i >= 0; i-- {
		p, encoded := &points[i], &s.ready[i].point
		var overZ field.Element
		overZ.Multiply(inverse, &p.earlierZs)
		inverse.Multiply(inverse, &p.z)
		copy(encoded[:], p.y.Multiply(&p.y, &overZ).Bytes())
		x := signature.Hint(p.x.Multiply(&p.x, &overZ).Bytes())
		encoded[31] |= x[0] << 7
		s.ready[i].hint = x
	}
}
