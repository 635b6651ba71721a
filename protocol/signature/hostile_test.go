package signature

import (
	"crypto/sha512"
	"flag"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

var hostileBatches = flag.Int("batches", 12, "how many batches each forger sends")

// A forger knows the secrets of its keys, so it can make signatures that are good, or very nearly, in unusual ways.
type forger struct{ *rand.Rand }

func (f forger) bytes() (b [64]byte) {
	for i := range b {
		b[i] = byte(f.Uint32())
	}
	return b
}

// secret is often 0, 1, 2 or -1, so that the points in a sum are equal, opposite or of small order.
func (f forger) secret() *scalar.Scalar {
	switch f.IntN(4) {
	case 0:
		return scalar.NewFromUint64(f.Uint64N(3))
	case 1:
		return scalar.New().Neg(scalar.One())
	}
	wide := f.bytes()
	secret, _ := scalar.NewFromBytesModOrderWide(wide[:])
	return secret
}

// commit encodes secret times the base point, plus any point of small order, in any way that it can be encoded.
func (f forger) commit(secret *scalar.Scalar) [32]byte {
	if secret.Equal(scalar.New()) == 1 {
		return [32]byte(unhex(smallOrder[f.IntN(len(smallOrder))]))
	}
	point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	point.Add(point, curve.EIGHT_TORSION[f.IntN(8)])
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(point)
}

func (f forger) sign(key unit.Key, secret *scalar.Scalar) claim {
	nonce := f.secret()
	r := f.commit(nonce)
	c := claim{name: "hostile", key: key, message: append(make([]byte, f.IntN(220)), byte(f.Uint32()))} // Some lengths are hashed in vectors.
	hash := sha512.Sum512(slices.Concat(r[:], key[:], c.message))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:])
	copy(c.sig[:], r[:])
	_ = s.Add(s.Mul(s, secret), nonce).ToBytes(c.sig[32:])
	return c
}

// spoil changes a claim a little. With points of small order, it may well stay good.
func (f forger) spoil(c *claim) {
	switch f.IntN(5) {
	case 0:
		c.sig[f.IntN(len(c.sig))] ^= 1 << f.IntN(8)
	case 1:
		c.key[f.IntN(len(c.key))] ^= 1 << f.IntN(8)
	case 2:
		c.sig[31] ^= 0x80 // negates R
	case 3:
		c.key[31] ^= 0x80
	case 4:
		c.message = nil
	}
}

// batch has a size on either side of one at which the method changes, and few keys or many.
func (f forger) batch() []claim {
	sizes := []int{2, 6, 24, groupSize, 120, 220, 440}
	claims := make([]claim, sizes[f.IntN(len(sizes))]+f.IntN(5)-1)
	newKeyEvery := []int{1, 8, len(claims)}[f.IntN(3)]
	var key unit.Key
	var secret *scalar.Scalar
	for i := range claims {
		if i%newKeyEvery == 0 {
			secret = f.secret()
			key = f.commit(secret)
		}
		claims[i] = f.sign(key, secret)
	}
	for range []int{0, 0, 1, 1, 2}[f.IntN(5)] {
		f.spoil(&claims[f.IntN(len(claims))])
	}
	for i := range claims {
		claims[i].valid = libraryAccepts(claims[i])
	}
	return claims
}

// addWithHints gives no hints, or right ones, or those mixed with wrong and missing ones.
func addWithHints(batch *Batch, claims []claim) {
	way := rand.N(3)
	for _, c := range claims {
		batch.Add(c.key, c.message, c.sig)
		hints := Hints([]Signature{c.sig})
		if way == 0 || hints == nil {
			continue
		}
		if way == 2 && rand.N(40) == 0 {
			mirrored := c.sig
			mirrored[31] ^= 0x80
			wrong := []*Hint{nil, {}, {1}, &Hints([]Signature{mirrored})[0]}
			batch.Hint(wrong[rand.N(len(wrong))])
			continue
		}
		batch.Hint(&hints[0])
	}
}

// checkSum holds the sum itself to the library. Verify would hide a sum that wrongly fails.
func checkSum(t *testing.T, claims []claim) {
	var batch Batch
	addWithHints(&batch, claims)
	equations := batch.parseOpen()
	want := true
	for i, c := range claims {
		if slices.Contains(equations, &batch.equations[i]) {
			want = want && c.valid
		}
	}
	if got := batch.isZero(equations); got != want {
		t.Errorf("the sum of %d signatures is zero: %v; with vectors: %v", len(equations), got, useVectors)
	}
}

// Several forgers share the caches and one Memory, as a validator's peers do.
func TestHostileBatchesGetTheLibrarysVerdicts(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	onEachProcessor(func() {
		memory := new(Memory)
		var forgers sync.WaitGroup
		for number := range uint64(3) {
			forgers.Go(func() {
				f := forger{rand.New(rand.NewPCG(seed, number))}
				for range *hostileBatches {
					claims := f.batch()
					checkSum(t, claims)
					checkVerdicts(t, &Batch{Memory: memory}, claims)
				}
			})
		}
		forgers.Wait()
	})
}

func checkVerdicts(t *testing.T, batch *Batch, claims []claim) {
	addWithHints(batch, claims)
	_, each := batch.Verify()
	for i, c := range claims {
		if each[i] != c.valid {
			t.Errorf("in a batch of %d, %x by %x over %x is %v", len(claims), c.sig, c.key, c.message, each[i])
		}
	}
}

// Whoever could guess the weights could make two errors cancel, and no verdict of any other test would show it.
func TestEveryBitOfAWeightIsDrawnAfresh(t *testing.T) {
	var batch Batch
	c := honest(1)
	batch.Add(c.key, c.message, c.sig)
	var first, varied [scalar.ScalarSize]byte
	for round := range 64 {
		batch.isZero(batch.parseOpen())
		weight := batch.terms.inR[0].weight
		if round == 0 {
			first = weight
		}
		for i := range weight {
			varied[i] |= weight[i] ^ first[i]
		}
	}
	var count int
	for _, b := range varied {
		count += bits.OnesCount8(b)
	}
	if count < 127 {
		t.Errorf("only these bits of a weight ever change: %x", varied)
	}
}
