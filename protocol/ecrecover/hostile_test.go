package ecrecover

import (
	"flag"
	"math"
	"math/big"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
)

var hostileBatches = flag.Int("batches", 3, "how many batches each forger sends")

// related is mostly a small multiple of 1, lambda or its square. So the keys and the Rs of a batch
// are equal or opposite to each other, to the generator, and to the points that split makes of them.
func related(random *rand.Rand) *scalar {
	if random.IntN(4) == 0 {
		return randomScalar(random)
	}
	k := new(scalar).SetInt64([]int64{-2, -1, 1, 2}[random.IntN(4)])
	for range random.IntN(3) {
		k.Mul(k, lambda)
	}
	return k
}

// hostileClaim is true, and made by a signer who chose its secret, its nonce and often its digest.
func hostileClaim(random *rand.Rand) Claim {
	secret, nonce := related(random), related(random)
	ofR := related(random)
	ofG := new(scalar).Sub(secret, new(scalar).Mul(ofR, nonce))

	var key secp256k1.G1Affine
	key.ScalarMultiplicationBase(secret.BigInt(new(big.Int)))
	return Claim{craft(nonce, ofG, ofR), AddressOf(key.RawBytes())}
}

// Several forgers share the cache of keys, as a validator's peers do.
func TestHostileBatchesGetTheReferencesVerdicts(t *testing.T) {
	var forgers sync.WaitGroup
	for range 3 {
		random := newRandom(t)
		forgers.Go(func() {
			for range *hostileBatches {
				checkHostileBatch(t, random)
			}
		})
	}
	forgers.Wait()
}

func checkHostileBatch(t *testing.T, random *rand.Rand) {
	sizes := []int{smallestSum, 10, partSize, 2 * partSize, 200}
	claims := make([]Claim, sizes[random.IntN(len(sizes))]+random.IntN(3)-1)
	for i := range claims {
		claims[i] = hostileClaim(random)
	}
	for range random.IntN(3) {
		spoiled, other := &claims[random.IntN(len(claims))], hostileClaim(random)
		switch random.IntN(4) {
		case 0:
			spoiled.Signature[64] ^= 1
		case 1:
			spoiled.Signer = other.Signer
		case 2:
			spoiled.Digest = other.Digest
		case 3:
			copy(spoiled.Signature[:32], other.Signature[:])
		}
	}

	Check(claims) // so that the keys are known
	for i, got := range Check(claims) {
		signer, exists := reference(&claims[i].Signed)
		if want := exists && signer == claims[i].Signer; got != want {
			t.Errorf("claim %d of %d is %v: %x", i, len(claims), got, claims[i])
		}
	}
}

// Whoever could guess the weights could make two errors cancel, and no verdict of any other test would show it.
func TestEveryBitOfAWeightIsDrawnAfresh(t *testing.T) {
	equations := []equation{{r: generator, key: &knownKey{point: generator}}}
	w := spareWorkspaces.New().(*workspace)
	var wasSet, wasClear half
	for range 64 {
		w.sumHolds(equations)
		for i, word := range w.terms[0].factor {
			wasSet[i] |= word
			wasClear[i] |= ^word
		}
	}
	if wasSet[0]&wasClear[0]&wasSet[1]&wasClear[1] != math.MaxUint64 {
		t.Errorf("the bits that were ever set are %x, and those ever clear %x", wasSet, wasClear)
	}
}
