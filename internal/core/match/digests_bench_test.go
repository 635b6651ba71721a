package match

import "testing"

// BenchmarkDigests hashes the terms, depth and endings of one second of the peak, on one core.
func BenchmarkDigests(b *testing.B) {
	f := newFloor(b).open(b, false)
	result, _ := f.follow(f.second())
	r := newRun(&frame{crew: 1, buffers: newBuffers()})
	for b.Loop() {
		if r.digestsOf(result) != result.Body.Digests {
			b.Fatal("the block has other digests")
		}
	}
	b.ReportMetric(float64(len(result.Terms)), "outcomes")
	b.ReportMetric(float64(len(result.EncodedTerms)), "terms-B")
}
