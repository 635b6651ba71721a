// Package ecrecover finds the Ethereum address that made a secp256k1 signature.
//
// A signature (r, s, parity) names a point R, whose x is r and whose y has that parity.
// Its signer's public key is Q = (s·R − z·G) / r, where z is the digest and G the
// curve's generator. The signer's address is the end of the Keccak-256 hash of Q.
//
// A signature is nobody's if r or s is zero or not below the group's order, if s is in the
// upper half, if the parity is not 0 or 1, if there is no such R, or if Q is at infinity.
//
// There are two ways to do many at once, with the same answers. A processor that has AVX-512 IFMA
// recovers them side by side (lanes_amd64.go). Any other checks one sum of them (sums.go).
//
// Nothing here is secret, so nothing takes constant time.
package ecrecover

import (
	"math/big"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"golang.org/x/crypto/sha3"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Signed is a digest with a signature on it: r, s, and the parity of R.
type Signed struct {
	Digest    [32]byte
	Signature [65]byte
}

// A Claim says who signed.
type Claim struct {
	Signed
	Signer unit.Address
}

// Check reports for each claim whether Recover would give its signer, at a fraction of the cost.
// It takes nothing on trust, and a false claim changes no other's verdict.
func Check(claims []Claim) []bool {
	if hasLanes {
		return checkInLanes(claims)
	}
	return checkBySums(claims)
}

func checkInLanes(claims []Claim) []bool {
	keys := recoverInLanes(len(claims), func(i int) *Signed { return &claims[i].Signed })
	verdicts := make([]bool, len(claims))
	for i := range keys {
		verdicts[i] = claims[i].isBy(&keys[i])
	}
	return verdicts
}

// A scalar is a number modulo the group's order, and a coordinate one modulo the field's prime.
type (
	scalar     = fr.Element
	coordinate = fp.Element
	point      = secp256k1.G1Affine
)

// curveB is the constant in the curve's equation, y² = x³ + 7.
const curveB = 7

// parsed is a signature whose numbers are in range. Its R may still not exist.
type parsed struct {
	r, s, z scalar
	x       [32]byte // of R: r as it was written
	oddY    bool
}

func parse(signed *Signed) (p parsed, inRange bool) {
	sig := &signed.Signature
	if p.r.SetBytesCanonical(sig[:32]) != nil || p.s.SetBytesCanonical(sig[32:64]) != nil {
		return p, false
	}
	highS := p.s.LexicographicallyLargest()
	if p.r.IsZero() || p.s.IsZero() || highS || sig[64] > 1 {
		return p, false
	}
	p.z.SetBytes(signed.Digest[:]) // which reduces it
	p.x = [32]byte(sig[:32])
	p.oddY = sig[64] == 1
	return p, true
}

// lift finds the point R.
func (p *parsed) lift() (r point, exists bool) {
	r.X.SetBytes(p.x[:])
	square := fp.NewElement(curveB)
	square.Add(&square, new(coordinate).Cube(&r.X))
	if r.Y.Sqrt(&square) == nil {
		return r, false
	}
	if isOdd := r.Y.Bits()[0]&1 == 1; isOdd != p.oddY {
		r.Y.Neg(&r.Y)
	}
	return r, true
}

// factors gives the two numbers for which the key is ofG·G + ofR·R.
func (p *parsed) factors(inverseOfR *scalar) (ofG, ofR scalar) {
	ofG.Mul(&p.z, inverseOfR)
	ofG.Neg(&ofG)
	ofR.Mul(&p.s, inverseOfR)
	return ofG, ofR
}

// Recover finds who made one signature. Nearly any signature is somebody's, so the
// caller must know whom it expects.
func Recover(signed *Signed) (signer unit.Address, exists bool) {
	if hasLanes {
		return signerOf(&recoverInLanes(1, func(int) *Signed { return signed })[0])
	}
	return signerOf(new(recoverKey(signed)))
}

// recoverKey gives the signature's key, or the point at infinity if it is nobody's.
func recoverKey(signed *Signed) (key point) {
	p, inRange := parse(signed)
	if !inRange {
		return key
	}
	r, exists := p.lift()
	if !exists {
		return key
	}
	ofG, ofR := p.factors(new(scalar).Inverse(&p.r))
	var sum secp256k1.G1Jac
	sum.FromAffine(&r)
	sum.ScalarMultiplication(&sum, ofR.BigInt(new(big.Int)))
	multiples := generatorMultiples()
	for place, digit := range ofG.Bytes() {
		sum.AddMixed(&multiples[place][digit])
	}
	key.FromJacobian(&sum)
	return key
}

// generatorMultiples has the multiple of G that each byte of a big-endian scalar
// stands for, by the byte's place and value. It takes 512 KiB.
var generatorMultiples = sync.OnceValue(func() *[fr.Bytes][256]point {
	table := new([fr.Bytes][256]point)
	step, _ := secp256k1.Generators()
	for place := fr.Bytes - 1; place >= 0; place-- {
		row := make([]secp256k1.G1Jac, 257) // the first is at infinity, and the last is the next place's step
		for digit := 1; digit < len(row); digit++ {
			row[digit].Set(&row[digit-1]).AddAssign(&step)
		}
		step = row[256]
		copy(table[place][:], secp256k1.BatchJacobianToAffineG1(row))
	}
	return table
})

func signerOf(key *point) (signer unit.Address, exists bool) {
	if key.IsInfinity() {
		return signer, false
	}
	return AddressOf(key.RawBytes()), true
}

func (c *Claim) isBy(key *point) bool {
	signer, exists := signerOf(key)
	return exists && signer == c.Signer
}

// AddressOf is the address of a public key, which is given as its big-endian x and y.
func AddressOf(key [64]byte) unit.Address {
	var hash [32]byte
	keccak := sha3.NewLegacyKeccak256()
	keccak.Write(key[:])
	keccak.Sum(hash[:0])
	return unit.Address(hash[len(hash)-len(unit.Address{}):])
}
