package signature

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func integerOf(littleEndian []byte) *big.Int {
	b := slices.Clone(littleEndian)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

var bigOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

// checkProductSum takes weights and scalars of 64 bytes in turn from data, and adds each product so many times.
func checkProductSum(t *testing.T, data []byte, times int) {
	var sum productSum
	want := new(big.Int)
	for ; len(data) >= weightBytes+64; data = data[weightBytes+64:] {
		weight, scalar := weightFrom(data), data[weightBytes:][:64]
		for range times {
			sum.add(&weight, scalar)
			sum.add(&weight, scalar[:32])
		}
		product := new(big.Int).Add(integerOf(scalar), integerOf(scalar[:32]))
		product.Mul(product, integerOf(weight[:]))
		want.Add(want, product.Mul(product, big.NewInt(int64(times))))

		_, err := new(edwards25519.Scalar).SetCanonicalBytes(scalar[:32])
		if isReduced((*[32]byte)(scalar)) != (err == nil) {
			t.Fatalf("isReduced(%x) is wrong", scalar[:32])
		}
	}
	reduced := sum.reduced()
	if got := integerOf(reduced[:]); got.BitLen() > 253 || got.Sub(got, want).Mod(got, bigOrder).Sign() != 0 {
		t.Fatalf("%x is not %v modulo the order, or is too large", reduced, want)
	}
}

func TestProductSumsAgreeWithBigIntegers(t *testing.T) {
	checkProductSum(t, nil, 1)
	checkProductSum(t, bytes.Repeat([]byte{0xff}, 80), 100_000)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 3000 {
		data := make([]byte, 80*(1+random.IntN(3)))
		source.Read(data)
		for word := range slices.Chunk(data, 8) { // Carries run far only through such words.
			if kind := random.IntN(4); kind < 2 {
				copy(word, bytes.Repeat([]byte{byte(-kind)}, 8))
			}
		}
		checkProductSum(t, data, 1)
	}
}

func TestOnlyScalarsBelowTheOrderAreReduced(t *testing.T) {
	for offset := int64(-2); offset <= 2; offset++ {
		var scalar [32]byte
		slices.Reverse(new(big.Int).Add(bigOrder, big.NewInt(offset)).FillBytes(scalar[:]))
		if isReduced(&scalar) != (offset < 0) {
			t.Errorf("wrong at %d from the order", offset)
		}
	}
}

func FuzzProductSums(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 160), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, times uint8) { checkProductSum(t, data, int(times)) })
}
