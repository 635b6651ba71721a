package match

import (
	"context"
	"runtime/pprof"
	"testing"
	"time"
)

func BenchmarkYY(b *testing.B) {
	f := newFloor(b, "count = 20_000", "count = 64", "count = 40\n", "count = 8\n", "rate = 120_000", "rate = 2_000",
		"resting_orders = 3_000_000", "resting_orders = 5_000", "life_s = 571", "life_s = 9", "life_s = 8", "life_s = 2").open(b, false)
	f.matcher.crew = always(1)
	var best time.Duration = 1e9
	in := f.second()
	n := 0
	for _, e := range in.Envelopes {
		n += len(e.Actions)
	}
	pprof.Do(b.Context(), pprof.Labels("phase", "x"), func(context.Context) {
		for range 8000 {
			f.matcher.Undo()
			s := time.Now()
			f.matcher.Run(f.state, in)
			best = min(best, time.Since(s))
		}
	})
	b.ReportMetric(float64(best)/float64(n), "ns/msg")
}
