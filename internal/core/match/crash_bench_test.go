package match

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/collector"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkBigCrash matches the worst minute of big-crash.toml as a voter does, in blocks of half a second and with no transfers.
// With -v it prints each block. In a CPU profile, the blocks that count have the label phase. It needs about 10 GiB:
//
//	go test ./internal/core/match -run '^$' -bench BigCrash -cpu 8 -benchtime 1x
func BenchmarkBigCrash(b *testing.B) {
	const span, from, to = time.Second / 2, 40 * time.Second, 100 * time.Second
	go collector.Pace(b.Context(), 16<<30, slog.New(slog.DiscardHandler)) // as in a validator
	f := floorOf(b, "big-crash.toml", "at_s = 42", "at_s = 110", "at_s = 60", "at_s = 110")
	f.span = span
	for f.open(b, false); f.height+1 < f.zero+unit.Height(from/span); {
		f.follow(f.second())
	}
	const blocks = (to - from) / span
	spent := map[string]time.Duration{}
	var worst, cpu time.Duration
	var forcing []time.Duration // of the blocks that used all their room for liquidations, or made more forced fills still
	for range blocks {
		in := f.second()
		in.Shadowed = true
		var r *run
		var result *Result
		line, began, cpuBefore := fmt.Sprint(time.Duration(in.Height-f.zero)*span), time.Now(), cpuTime()
		phase := func(name string, do func()) {
			start := time.Now()
			pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { do() })
			spent[name] += time.Since(start)
			line += fmt.Sprintf("\t%s %d", name, time.Since(start).Milliseconds())
		}
		phase("1-open", func() {
			f.matcher.outstanding = 1
			r = f.matcher.begin(f.state, in)
			r.openBlock(in)
		})
		phase("2-cancel", func() {
			r.applyAccountActions(in)
			r.expireAndCancel(in)
		})
		phase("3-place", func() {
			r.placeOrders()
			r.runConditionalOrders()
		})
		phase("4-liquidate", r.liquidateAccounts)
		phase("5-close", r.closeBlock)
		phase("6-finish", func() { result = r.finish() })
		phase("7-commit", f.matcher.Commit)
		f.state, worst, cpu = result.State, max(worst, time.Since(began)), cpu+cpuTime()-cpuBefore
		spent["all"] += time.Since(began)
		took, fills := time.Since(began), map[block.FillKind]int{}
		for i := range result.Fills {
			fills[result.Fills[i].Kind]++
		}
		if len(result.Fills)-fills[block.Trade] >= block.MaxLiquidations {
			forcing = append(forcing, took)
		}
		if testing.Verbose() {
			fmt.Println(line, fills, result.Header.Hash())
		}
	}
	var meanForcing time.Duration
	for _, took := range forcing {
		meanForcing += took / time.Duration(len(forcing))
	}
	b.ReportMetric(milliseconds(meanForcing), "ms-forcing")
	b.ReportMetric(float64(len(forcing)), "blocks-forcing")
	for name, d := range spent {
		b.ReportMetric(milliseconds(d/blocks), "ms-"+name)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(milliseconds(cpu/blocks), "ms-cpu")
	b.ReportMetric(milliseconds(worst), "ms-worst")
}
