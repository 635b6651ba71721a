package signature

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

type signed struct {
	key     unit.Key
	message []byte
	sig     Signature
	hint    *Hint
}

// signedAtThePeak makes signatures by 20,000 traders as unequally busy as in workloads/peak.toml.
// It checks them once, so that the keys are known.
func signedAtThePeak() []signed {
	trader := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 21, 19_999)
	all := make([]signed, 1<<15)
	for i := range all {
		seed := unit.Sum(fmt.Append(nil, trader.Uint64()))
		key, message := ed25519.NewKeyFromSeed(seed[:]), fmt.Appendf(nil, "%90d", i)
		all[i] = signed{KeyOf(key), message, Sign(key, message), nil}
	}
	var first Batch
	for _, s := range all {
		first.Add(s.key, s.message, s.sig)
		Verify(s.key, s.message, s.sig)
	}
	first.Verify()
	return all
}

// One operation is one signature.
func BenchmarkBatch(b *testing.B) {
	all := signedAtThePeak()
	for _, size := range []int{1, 8, 24, 64, 128, 256, 512, 1024, 2048, 4096} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { checkInBatches(b, all, size, nil) })
	}
}

// Gossip is checked so: in large batches, with hints, and with a Memory that has not seen the signatures.
func BenchmarkGossip(b *testing.B) {
	all := signedAtThePeak()
	signatures := make([]Signature, len(all))
	for i := range all {
		signatures[i] = all[i].sig
	}
	for i, hint := range Hints(signatures) {
		all[i].hint = &hint
	}
	b.ResetTimer()
	checkInBatches(b, all, 1024, new(Memory))
}

func checkInBatches(b *testing.B, all []signed, size int, memory *Memory) {
	b.ReportAllocs()
	for i := 0; i < b.N; {
		if memory != nil && i%len(all) == 0 {
			b.StopTimer()
			clear(memory.slots[:])
			b.StartTimer()
		}
		batch := Batch{Memory: memory}
		for ; batch.Len() < size && i < b.N; i++ {
			s := &all[i%len(all)]
			batch.Add(s.key, s.message, s.sig)
			batch.Hint(s.hint)
		}
		if ok, _ := batch.Verify(); !ok {
			b.Fatal("a good signature failed")
		}
	}
}
