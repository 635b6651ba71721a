package match

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkDigests encodes and hashes the statements, terms, depth and endings of one second of the peak, on one core.
func BenchmarkDigests(b *testing.B) {
	f := newFloor(b).open(b, false)
	result, _ := f.follow(f.second())
	r := newRun(&frame{crew: 1, buffers: newBuffers()})
	leaves := make([]unit.Hash, len(result.Statements))
	for b.Loop() {
		r.encodings[0].encode(result.Statements, result.Terms, leaves)
		if r.digestsOf(result, encodeDepth(result.Depth)) != result.Body.Digests {
			b.Fatal("the block has other digests")
		}
	}
	b.ReportMetric(float64(len(result.Terms)), "outcomes")
	b.ReportMetric(float64(len(result.EncodedTerms)), "terms-B")
}
