package signature

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkBatch checks signatures by 20,000 traders as unequally busy as in
// workloads/peak.toml. One operation is one signature.
func BenchmarkBatch(b *testing.B) {
	type signed struct {
		key     unit.Key
		message []byte
		sig     Signature
	}
	trader := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 21, 19_999)
	all := make([]signed, 1<<15)
	for i := range all {
		seed := unit.Sum(fmt.Append(nil, trader.Uint64()))
		key, message := ed25519.NewKeyFromSeed(seed[:]), fmt.Appendf(nil, "%90d", i)
		all[i] = signed{KeyOf(key), message, Sign(key, message)}
	}
	var first Batch // so that the keys are known
	for _, s := range all {
		first.Add(s.key, s.message, s.sig)
		Verify(s.key, s.message, s.sig)
	}
	first.Verify()
	for _, size := range []int{1, 8, 24, 64, 128, 256, 512, 1024, 2048, 4096} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; i < b.N; {
				var batch Batch
				for ; batch.Len() < size && i < b.N; i++ {
					s := &all[i%len(all)]
					batch.Add(s.key, s.message, s.sig)
				}
				if ok, _ := batch.Verify(); !ok {
					b.Fatal("a good signature failed")
				}
			}
		})
	}
}
