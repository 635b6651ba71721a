package match

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/collector"
)

// quarterOfThePeak gives each block a quarter of a second of peak.toml.
var quarterOfThePeak = []string{
	"rate = 120_000", "rate = 30_000", "life_s = 0.5", "life_s = 2", "life_s = 8", "life_s = 32", "life_s = 571", "life_s = 2284",
}

// halfAMillion gives each block a quarter of a second of half-a-million.toml.
var halfAMillion = []string{
	"rate = 120_000", "rate = 125_000", "life_s = 0.5", "life_s = 1", "life_s = 8", "life_s = 16", "life_s = 571", "life_s = 500",
	"post_only = 0.46, limit = 0.04, ioc = 0.013, reduce_only = 0.002, cancel = 0.485",
	"post_only = 0.456, limit = 0.04, ioc = 0.025, reduce_only = 0.003, cancel = 0.476",
	"cross_share = 0.6", "cross_share = 0.8", "taker_size = 1.0", "taker_size = 2.0",
}

// quarterOfAFall gives each block a quarter of a second of the falls in crash-day.toml.
var quarterOfAFall = append([]string{
	"post_only = 0.46, limit = 0.04, ioc = 0.013, reduce_only = 0.002, cancel = 0.485",
	"post_only = 0.44, limit = 0.04, ioc = 0.06, reduce_only = 0.01, cancel = 0.45",
	"cross_share = 0.6", "cross_share = 0.8", "taker_size = 1.0", "taker_size = 2.0",
}, quarterOfThePeak...)

// quiet gives each block a hundred messages.
var quiet = []string{"rate = 120_000", "rate = 100", "resting_orders = 3_000_000", "resting_orders = 2_500"}

// BenchmarkPhases times each phase of a block that a voter matches. In a CPU profile, the
// blocks that count have the label phase. It needs about 4 GiB:
//
//	go test ./internal/core/match -run '^$' -bench Phases -cpu 8 -benchtime 30x
func BenchmarkPhases(b *testing.B) {
	go collector.Pace(b.Context(), 16<<30, slog.New(slog.DiscardHandler)) // as in a validator
	b.Run("peak", func(b *testing.B) { benchmarkPhases(b, newFloor(b, quarterOfThePeak...).open(b, false)) })
	b.Run("fall", func(b *testing.B) { benchmarkPhases(b, newFloor(b, quarterOfAFall...).open(b, false)) })
	b.Run("half-a-million", func(b *testing.B) { benchmarkPhases(b, newFloor(b, halfAMillion...).open(b, false)) })
	b.Run("peak-by-client-id", func(b *testing.B) {
		f := newFloor(b, quarterOfThePeak...)
		f.isNamed = true
		benchmarkPhases(b, f.open(b, false))
	})
	b.Run("peak-by-trading-keys", func(b *testing.B) {
		benchmarkPhases(b, newFloor(b, quarterOfThePeak...).withTradingKeys(b).open(b, false))
	})
	b.Run("builders", func(b *testing.B) {
		benchmarkPhases(b, newFloor(b, quarterOfThePeak...).withBuilders(b, false).open(b, false))
	})
	b.Run("builders-and-busy-vaults", func(b *testing.B) {
		benchmarkPhases(b, newFloor(b, quarterOfThePeak...).withBuilders(b, true).open(b, false))
	})
	b.Run("quiet", func(b *testing.B) { benchmarkPhases(b, newFloor(b, quiet...).open(b, false)) })
}

func benchmarkPhases(b *testing.B, f *floor) {
	spent := map[string]time.Duration{}
	var cpu time.Duration
	var fills, allocated uint64
	phase := func(name string, do func()) {
		start, cpuBefore := time.Now(), cpuTime()
		pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { do() })
		spent[name] += time.Since(start)
		cpu += cpuTime() - cpuBefore
	}
	for b.Loop() {
		in := f.second()
		in.Shadowed = true
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		var r *run
		phase("1-open", func() {
			f.matcher.outstanding = 1
			r = f.matcher.begin(f.state, in)
			r.openBlock(in)
			r.applyAccountActions(in)
		})
		phase("2-cancel", func() { r.expireAndCancel(in) })
		phase("3-place", r.placeOrders)
		phase("4-close", func() {
			r.runConditionalOrders()
			r.liquidateAccounts()
			r.closeBlock()
		})
		phase("5-finish", func() {
			result := r.finish()
			f.state, fills = result.State, fills+uint64(len(result.Fills))
		})
		phase("6-commit", f.matcher.Commit)
		runtime.ReadMemStats(&after)
		allocated += after.TotalAlloc - before.TotalAlloc
	}
	blocks := float64(b.N)
	for name, d := range spent {
		b.ReportMetric(milliseconds(d)/blocks, "ms-"+name)
	}
	b.ReportMetric(milliseconds(cpu)/blocks, "ms-cpu")
	b.ReportMetric(float64(allocated)/1e6/blocks, "MB/block")
	b.ReportMetric(float64(fills)/blocks, "fills/block")
}

// BenchmarkInTheCache matches one block of a small book again and again, on one goroutine. So it counts instructions, and no waiting for memory.
func BenchmarkInTheCache(b *testing.B) {
	f := newFloor(b, "count = 20_000", "count = 64", "count = 40\n", "count = 8\n", "rate = 120_000", "rate = 2_000",
		"resting_orders = 3_000_000", "resting_orders = 5_000", "life_s = 571", "life_s = 9", "life_s = 8", "life_s = 2").open(b, false)
	f.matcher.crew = always(1)
	in, messages := f.second(), 0
	for _, e := range in.Envelopes {
		messages += len(e.Actions)
	}
	best := time.Hour
	for b.Loop() {
		f.matcher.Undo()
		start := time.Now()
		f.matcher.Run(f.state, in)
		best = min(best, time.Since(start))
	}
	b.ReportMetric(float64(best)/float64(messages), "ns/message")
}
