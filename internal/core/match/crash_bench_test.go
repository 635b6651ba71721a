package match

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/metrics"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/collector"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkBigCrash matches the worst minute of big-crash.toml as a voter does, in blocks of half a second and with no transfers.
// With -v it prints each block. In a CPU profile, the blocks that count have the labels phase and at. It needs about 10 GiB:
//
//	go test ./internal/core/match -run '^$' -bench BigCrash -cpu 8 -benchtime 1x
func BenchmarkBigCrash(b *testing.B) { bigCrash(b, 0) }

// BenchmarkGap matches the worst block of BenchmarkBigCrash again and again. It has 33,000 bankrupt pools, and 250,000 stranded orders.
func BenchmarkGap(b *testing.B) {
	f := crashUntil(b, 80*time.Second, 0)
	in := f.second()
	spent, cpuBefore := map[string]time.Duration{}, cpuTime()
	for b.Loop() {
		f.timePhases(b, in, f.matcher.Undo, spent)
	}
	for name, d := range spent {
		b.ReportMetric(milliseconds(d)/float64(b.N), "ms-"+name)
	}
	b.ReportMetric(milliseconds(cpuTime()-cpuBefore)/float64(b.N), "ms-cpu")
}

// BenchmarkBackstop is BenchmarkBigCrash with a backstop, whose capital is so many thousandths of the open interest.
func BenchmarkBackstop(b *testing.B) {
	for _, thousandths := range []unit.Micros{5, 20, 100} {
		b.Run(fmt.Sprint(int(thousandths)), func(b *testing.B) { bigCrash(b, thousandths) })
	}
}

// withBackstop adds its account to the genesis, and returns the envelopes that make it the backstop.
func (f *floor) withBackstop(thousandths unit.Micros) func() []*envelope.Envelope {
	var openInterest unit.Micros
	for _, a := range f.genesis.Accounts {
		for _, p := range a.Positions {
			m := &f.genesis.Markets[p.Market]
			value, _ := m.Notional(m.StartPrice(), max(p.Size, 0))
			openInterest += value
		}
	}
	capital := openInterest / 1000 * thousandths
	f.genesis.Accounts = append(f.genesis.Accounts, genesis.Account{Address: testkit.Address("backstop"), Collateral: capital})
	f.genesis.Rules.DecreeNotice = 16
	testkit.WithOperators(f.genesis)
	terms := charter.Backstop{Account: testkit.Address("backstop"), FeeShare: 800_000, MarginShare: 500_000, Slippage: 4000, Cap: 4 * capital}
	return func() []*envelope.Envelope {
		now := unit.ID(f.timeOf(f.height))
		decree := testkit.Amend(f.state.Charters(), charter.Amendment{Backstop: terms})
		return []*envelope.Envelope{testkit.Sign(testkit.Key("backstop"), now, testkit.AgreeToBackstop()), testkit.Sign(testkit.Key("clerk"), now, testkit.Enact(decree))}
	}
}

// A toll is what a crash's forced fills have done to traders.
type toll struct {
	winners   map[unit.Address]bool // who were deleveraged
	haircuts  unit.Micros
	takeovers int
}

func (t *toll) add(fills []block.Fill) {
	backstop := testkit.Address("backstop")
	for i := range fills {
		switch f := &fills[i]; {
		case f.Kind != block.Deleverage:
		case f.Maker.Account == backstop && f.Maker.Fee == 0:
			t.takeovers++
		default:
			t.winners[f.Maker.Account], t.haircuts = true, t.haircuts+max(f.Maker.Fee, 0)
		}
	}
}

// crashUntil plays big-crash.toml, so that the next block is that of some time.
func crashUntil(b *testing.B, at time.Duration, backstopThousandths unit.Micros) *floor {
	go collector.Pace(b.Context(), 16<<30, slog.New(slog.DiscardHandler)) // as in a validator
	f := floorOf(b, "big-crash.toml", "at_s = 42", "at_s = 110", "at_s = 60", "at_s = 110")
	f.span = time.Second / 2
	naming := func() []*envelope.Envelope { return nil }
	if backstopThousandths > 0 {
		naming = f.withBackstop(backstopThousandths)
	}
	in := f.open(b, false).second()
	in.Envelopes = append(in.Envelopes, naming()...)
	for f.follow(in); f.height+1 < f.zero+unit.Height(at/f.span); {
		f.follow(f.second())
	}
	return f
}

// timePhases matches a block, and ends with last. It adds to the time spent in each phase, and returns those times as text.
func (f *floor) timePhases(b *testing.B, in Input, last func(), spent map[string]time.Duration) (result *Result, line string) {
	var r *run
	phase := func(name string, do func()) {
		start := time.Now()
		pprof.Do(b.Context(), pprof.Labels("phase", name, "at", (time.Duration(in.Height-f.zero)*f.span).String()), func(context.Context) { do() })
		spent[name] += time.Since(start)
		line += fmt.Sprintf("\t%s %d", name, time.Since(start).Milliseconds())
	}
	in.Shadowed = true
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
	phase("7-commit", last)
	return result, line
}

func bigCrash(b *testing.B, backstopThousandths unit.Micros) {
	const blocks = 120
	f := crashUntil(b, 40*time.Second, backstopThousandths)
	paid := toll{winners: map[unit.Address]bool{}}
	capital, _ := f.state.View(testkit.Address("backstop"))
	spent := map[string]time.Duration{}
	var worst, cpu time.Duration
	var allocated uint64
	var forcing []time.Duration // of the blocks that used all their room for liquidations, or made more forced fills still
	for range blocks {
		in := f.second()
		began, cpuBefore, bytesBefore := time.Now(), cpuTime(), allocatedBytes()
		result, line := f.timePhases(b, in, f.matcher.Commit, spent)
		line += fmt.Sprintf("\tcpu %d\tMB %d", (cpuTime() - cpuBefore).Milliseconds(), (allocatedBytes()-bytesBefore)/1e6)
		allocated += allocatedBytes() - bytesBefore
		f.state, worst, cpu = result.State, max(worst, time.Since(began)), cpu+cpuTime()-cpuBefore
		spent["all"] += time.Since(began)
		took, fills := time.Since(began), map[block.FillKind]int{}
		for i := range result.Fills {
			fills[result.Fills[i].Kind]++
		}
		if len(result.Fills)-fills[block.Trade] >= block.MaxLiquidations {
			forcing = append(forcing, took)
		}
		paid.add(result.Fills)
		if testing.Verbose() {
			backstop, _ := f.state.View(testkit.Address("backstop"))
			fmt.Println(time.Duration(in.Height-f.zero)*f.span, line, fills, "winners", len(paid.winners), "backstop", backstop.Equity/unit.USD*unit.USD, "margin", backstop.InitialMargin/unit.USD*unit.USD, result.Header.Hash())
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
	b.ReportMetric(float64(len(paid.winners)), "winners")
	b.ReportMetric(float64(paid.haircuts/unit.USD), "usd-haircuts")
	if backstop, found := f.state.View(testkit.Address("backstop")); found {
		b.ReportMetric(float64(paid.takeovers), "takeovers")
		b.ReportMetric(100*float64(backstop.Equity-capital.Equity)/float64(capital.Equity), "%-return")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(allocated)/1e6/blocks, "MB/block")
	b.ReportMetric(milliseconds(cpu/blocks), "ms-cpu")
	b.ReportMetric(milliseconds(worst), "ms-worst")
}

func allocatedBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
