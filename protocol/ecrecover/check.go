package ecrecover

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file checks many claims at once, by adding them up.
//
// If the key Q of a claim's signer is known, the claim is true when R = (z/s)·G + (r/s)·Q. One sum
// of many such equations, each with a random weight, tests them all, and has one term for each key.
// A claim whose key is not known, or whose sum fails, is left to a recovery of its own.

const (
	// weightBytes makes the chance that a sum with a false equation holds 2^-128.
	weightBytes = 16

	// A sum of fewer than smallestSum equations costs more than recovering each.
	smallestSum = 3

	// A sum that fails is tried again in parts of partSize, so that one bad signature
	// sends only its own part to recovery.
	partSize = 32
)

// An equation says that R = ofG·G + ofKey·key.
type equation struct {
	claim      int // its index
	r          point
	key        *knownKey
	ofG, ofKey scalar
}

// A Claim says who signed.
type Claim struct {
	Signed
	Signer unit.Address
}

// Check reports for each claim whether Recover would give its signer, at a fraction of the cost.
// It takes nothing on trust, and a false claim changes no other's verdict.
func Check(claims []Claim) []bool {
	verdicts := make([]bool, len(claims))
	w := spareWorkspaces.Get().(*workspace)
	defer spareWorkspaces.Put(w)
	w.equations = w.equations[:0]
	w.divisors = w.divisors[:0]
	w.rs = w.rs[:0]
	w.oddY = w.oddY[:0]
	for i := range claims {
		claim := &claims[i]
		key := findKey(claim.Signer)
		if key == nil || len(claims) < smallestSum {
			verdicts[i] = checkAlone(claim)
		} else if p, inRange := parse(&claim.Signed); inRange {
			w.equations = append(w.equations, equation{claim: i, key: key, ofG: p.z, ofKey: p.r})
			w.divisors = append(w.divisors, p.s)
			w.rs = append(w.rs, point{x: p.x})
			w.oddY = append(w.oddY, p.oddY)
		}
	}
	lift(w.rs, w.oddY)
	for i, inverse := range fr.BatchInvert(w.divisors) {
		e := &w.equations[i]
		e.r = w.rs[i]
		e.ofG.Mul(&e.ofG, &inverse)
		e.ofKey.Mul(&e.ofKey, &inverse)
	}
	withR := slices.DeleteFunc(w.equations, func(e equation) bool { return e.r.isInfinity() })
	w.settle(withR, claims, verdicts)
	return verdicts
}

// A workspace is the memory of one call of Check.
type workspace struct {
	equations []equation
	divisors  []scalar // s, for each equation
	rs        []point
	oddY      []bool

	weights  []byte
	keys     []weightedKey
	keyIndex map[*knownKey]int
	terms    []term
	summer   summer
}

type weightedKey struct {
	point  *point
	weight scalar
}

var spareWorkspaces = sync.Pool{New: func() any { return &workspace{keyIndex: map[*knownKey]int{}} }}

// checkAlone recovers a claim's key, and remembers it if the claim is true.
func checkAlone(claim *Claim) bool {
	key := recoverKey(&claim.Signed)
	if signer, exists := signerOf(&key); !exists || signer != claim.Signer {
		return false
	}
	keepKey(&knownKey{claim.Signer, key})
	return true
}

// settle gives each equation's claim its verdict.
func (w *workspace) settle(equations []equation, claims []Claim, verdicts []bool) {
	switch {
	case len(equations) >= smallestSum && w.sumHolds(equations):
		for i := range equations {
			verdicts[equations[i].claim] = true
		}
	case len(equations) > partSize:
		for part := range slices.Chunk(equations, partSize) {
			w.settle(part, claims, verdicts)
		}
	default:
		for i := range equations {
			verdicts[equations[i].claim] = checkAlone(&claims[equations[i].claim])
		}
	}
}

// sumHolds draws new weights each time: whoever knew them could make two errors cancel.
func (w *workspace) sumHolds(equations []equation) bool {
	w.weights = resized(w.weights, weightBytes*len(equations))
	rand.Read(w.weights) // never fails

	const indexOfG = 0
	w.keys = append(w.keys[:0], weightedKey{point: &generator})
	clear(w.keyIndex)
	w.terms = w.terms[:0]
	for i := range equations {
		e := &equations[i]
		var padded [fr.Bytes]byte
		drawn := padded[fr.Bytes-weightBytes:]
		copy(drawn, w.weights[i*weightBytes:])
		w.terms = append(w.terms, term{half{binary.BigEndian.Uint64(drawn[8:]), binary.BigEndian.Uint64(drawn)}, e.r})

		index, seen := w.keyIndex[e.key]
		if !seen {
			index = len(w.keys)
			w.keyIndex[e.key] = index
			w.keys = append(w.keys, weightedKey{point: &e.key.point})
		}
		var weight, product scalar
		weight.SetBytes(padded[:])
		ofKey, ofG := &w.keys[index].weight, &w.keys[indexOfG].weight
		ofKey.Sub(ofKey, product.Mul(&weight, &e.ofKey))
		ofG.Sub(ofG, product.Mul(&weight, &e.ofG))
	}
	for i := range w.keys {
		key := &w.keys[i]
		k1, k2 := split(&key.weight)
		timesLambda := *key.point
		multiply(&timesLambda.x, &timesLambda.x, &beta)
		w.terms = append(w.terms, term{k1, *key.point}, term{k2, timesLambda})
	}
	total := w.summer.sum(w.terms)
	return total.isInfinity()
}
