package volume

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// BenchmarkUrgentValues saves what looks like the outcomes and the terms of 200,000 messages, on the real disk.
func BenchmarkUrgentValues(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var outcomes, terms []byte
	for id := uint64(1 << 50); len(outcomes) < 4<<20; id += random.Uint64N(5000) {
		outcomes = append(binary.AppendUvarint(outcomes, id), 0, 0, byte(random.IntN(3)))
		if random.IntN(2) == 0 {
			outcomes = binary.BigEndian.AppendUint64(outcomes, random.Uint64())
		}
		terms = binary.AppendUvarint(binary.AppendUvarint(append(terms, byte(random.IntN(40)), 1), 100_000+random.Uint64N(500)), random.Uint64N(300))
	}
	s := must(Open(b.TempDir(), Options{}))
	defer s.Close()
	for b.Loop() {
		must(s.AppendUrgently([]byte("key"), 1, outcomes, terms))
		if err := s.Sync(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(s.Usage().Written)/float64(b.N)/1e6, "MB/op")
}
