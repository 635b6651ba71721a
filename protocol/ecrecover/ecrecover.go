// Package ecrecover finds the Ethereum address that made a secp256k1 signature.
//
// A signature (r, s, parity) names a point R, whose x is r and whose y has that parity.
// Its signer's public key is Q = (s·R − z·G) / r, where z is the digest and G the
// curve's generator. The signer's address is the end of the Keccak-256 hash of Q.
//
// A signature is nobody's if r or s is zero or not below the group's order, if s is in the
// upper half, if the parity is not 0 or 1, if there is no such R, or if Q is at infinity.
//
// Nothing here is secret, so nothing takes constant time.
package ecrecover

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"golang.org/x/crypto/sha3"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Signed is a digest with a signature on it: r, s, and the parity of R.
type Signed struct {
	Digest    [32]byte
	Signature [65]byte
}

// A scalar is a number modulo the group's order.
type scalar = fr.Element

// parsed is a signature whose numbers are in range. Its R may still not exist.
type parsed struct {
	r, s, z scalar
	x       element // of R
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
	p.x = elementOf((*[32]byte)(sig[:32]))
	p.oddY = sig[64] == 1
	return p, true
}

// Recover finds who made one signature. Nearly any signature is somebody's, so the
// caller must know whom it expects.
func Recover(signed *Signed) (signer unit.Address, exists bool) {
	return signerOf(new(recoverKey(signed)))
}

// recoverKey gives the signature's key, or infinity if it is nobody's.
func recoverKey(signed *Signed) point {
	p, inRange := parse(signed)
	if !inRange {
		return point{}
	}
	r := []point{{x: p.x}}
	lift(r, []bool{p.oddY})
	if r[0].isInfinity() {
		return point{}
	}
	var inverse, ofG, ofR scalar
	inverse.Inverse(&p.r)
	ofG.Neg(ofG.Mul(&p.z, &inverse))
	ofR.Mul(&p.s, &inverse)

	key := multiple(&ofR, &r[0])
	table := generatorMultiples()
	for place, digit := range ofG.Bytes() {
		key.add(new(table[place][digit].projective()))
	}
	return key.point()
}

// multiple is k·p. It goes through the digits of both halves of k together, from the top.
func multiple(k *scalar, p *point) projective {
	const width = 5
	var table [1<<(width-1) + 1]projective // of the multiples that a digit can stand for
	table[0] = infinity
	table[1] = p.projective()
	for n := 2; n < len(table); n++ {
		table[n] = table[n-1]
		table[n].add(&table[1])
	}
	lookUp := func(digit int) projective {
		term := table[max(digit, -digit)]
		if digit < 0 {
			negate(&term.y, &term.y)
		}
		return term
	}

	k1, k2 := split(k)
	sum := infinity
	for place := places(width) - 1; ; place-- {
		first := lookUp(k1.digit(place, width))
		second := lookUp(k2.digit(place, width))
		multiply(&second.x, &second.x, &beta)
		sum.add(&first)
		sum.add(&second)
		if place == 0 {
			return sum
		}
		for range width {
			sum.double()
		}
	}
}

// generatorMultiples has the multiple of G that each byte of a big-endian scalar
// stands for, by the byte's place and value. It takes 512 KiB.
var generatorMultiples = sync.OnceValue(func() *[fr.Bytes][256]point {
	table := new([fr.Bytes][256]point)
	step := generator.projective()
	for place := fr.Bytes - 1; place >= 0; place-- {
		table[place][1] = step.point()
		for range 8 {
			step.double()
		}
	}
	var adder adder
	for digit := 2; digit < 256; digit++ {
		for place := range table {
			row := &table[place]
			row[digit] = row[digit-1]
			adder.queue(&row[digit], &row[1])
		}
		adder.finish()
	}
	return table
})

func signerOf(key *point) (signer unit.Address, exists bool) {
	if key.isInfinity() {
		return signer, false
	}
	encoded := key.y.appendBytes(key.x.appendBytes(make([]byte, 0, 64)))
	return AddressOf([64]byte(encoded)), true
}

// AddressOf is the address of a public key, which is given as its big-endian x and y.
func AddressOf(key [64]byte) unit.Address {
	var hash [32]byte
	keccak := sha3.NewLegacyKeccak256()
	keccak.Write(key[:])
	keccak.Sum(hash[:0])
	return unit.Address(hash[len(hash)-len(unit.Address{}):])
}
