package ecrecover

import (
	"crypto/rand"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file checks claims by adding them up, which any processor can do.
//
// If the key Q of a claim's signer is known, the claim is true when R = (z/s)·G + (r/s)·Q. One sum
// of many such equations, each with a random weight, tests them all, and has one term for each key.
// Only a sum that holds decides anything. Any other claim is left to a recovery of its own.

const (
	// weightBytes makes the chance that a sum with a false equation holds 2^-128.
	weightBytes = 16

	// A sum of fewer than smallestSum equations costs more than recovering each.
	smallestSum = 8

	// A sum that fails is tried again in parts of partSize, so that one bad signature
	// sends only its own part to recovery.
	partSize = 32

	// keySlots bounds the keys that are remembered, at about 100 bytes each.
	keySlots = 1 << 17
)

// A knownKey is a key that this process has recovered itself. It is immutable.
type knownKey struct {
	address unit.Address
	point   point
}

// Each key has one slot, which it takes from whichever key was there, so the cache needs no lock.
// The seed keeps anyone from aiming at another's slot.
var (
	knownKeys [keySlots]atomic.Pointer[knownKey]
	slotSeed  = maphash.MakeSeed()
)

func slotOf(address unit.Address) *atomic.Pointer[knownKey] {
	return &knownKeys[maphash.Bytes(slotSeed, address[:])%keySlots]
}

// An equation says that R = ofG·G + ofKey·key.
type equation struct {
	claim      *Claim
	verdict    *bool
	r          point
	key        *knownKey
	ofG, ofKey scalar
}

func checkBySums(claims []Claim) []bool {
	verdicts := make([]bool, len(claims))
	equations := make([]equation, 0, len(claims))
	divisors := make([]scalar, 0, len(claims))
	for i := range claims {
		claim := &claims[i]
		key := slotOf(claim.Signer).Load()
		if key == nil || key.address != claim.Signer || len(claims) < smallestSum {
			verdicts[i] = checkAlone(claim)
			continue
		}
		p, inRange := parse(&claim.Signed)
		if !inRange {
			continue
		}
		if r, exists := p.lift(); exists {
			equations = append(equations, equation{claim, &verdicts[i], r, key, p.z, p.r})
			divisors = append(divisors, p.s)
		}
	}
	for i, inverse := range fr.BatchInvert(divisors) {
		e := &equations[i]
		e.ofG.Mul(&e.ofG, &inverse)
		e.ofKey.Mul(&e.ofKey, &inverse)
	}
	settle(equations)
	return verdicts
}

// checkAlone recovers a claim's key, and remembers it if the claim is true.
func checkAlone(claim *Claim) bool {
	key := recoverKey(&claim.Signed)
	if !claim.isBy(&key) {
		return false
	}
	slotOf(claim.Signer).Store(&knownKey{claim.Signer, key})
	return true
}

// settle gives each equation its verdict.
func settle(equations []equation) {
	switch {
	case len(equations) >= smallestSum && sumHolds(equations):
		for i := range equations {
			*equations[i].verdict = true
		}
	case len(equations) > partSize:
		for part := range slices.Chunk(equations, partSize) {
			settle(part)
		}
	default:
		for i := range equations {
			*equations[i].verdict = checkAlone(equations[i].claim)
		}
	}
}

// sumHolds draws new weights each time: whoever knew them could make two errors cancel.
func sumHolds(equations []equation) bool {
	weights := make([]byte, weightBytes*len(equations))
	rand.Read(weights) // never fails

	const termOfG = 0
	_, generator := secp256k1.Generators()
	points := append(make([]point, 0, 1+2*len(equations)), generator)
	factors := make([]scalar, 1, cap(points))
	termOfKey := make(map[*knownKey]int, len(equations))
	for i := range equations {
		e := &equations[i]
		var padded [fr.Bytes]byte
		copy(padded[fr.Bytes-weightBytes:], weights[i*weightBytes:])
		var weight, product scalar
		weight.SetBytes(padded[:])
		points = append(points, e.r)
		factors = append(factors, weight)

		term, seen := termOfKey[e.key]
		if !seen {
			term = len(points)
			termOfKey[e.key] = term
			points = append(points, e.key.point)
			factors = append(factors, scalar{})
		}
		factors[term].Sub(&factors[term], product.Mul(&weight, &e.ofKey))
		factors[termOfG].Sub(&factors[termOfG], product.Mul(&weight, &e.ofG))
	}
	var sum secp256k1.G1Jac
	if _, err := sum.MultiExp(points, factors, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		panic(err) // only for lists of different lengths
	}
	return sum.Z.IsZero()
}
