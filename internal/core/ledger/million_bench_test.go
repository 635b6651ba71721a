package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A stopwatch makes blocks on a ledger alone, and times them.
type stopwatch struct {
	state        *ledger.State
	blocks       int
	worst, total time.Duration
}

func (w *stopwatch) block(wait unit.Time, prices []unit.Ticks, impacts ...block.Impact) *ledger.Result {
	g := w.state.Genesis()
	now := w.state.Time() + max(wait, g.Rules.BlockInterval)
	reports := testkit.Reports(g, now, prices...)
	w.blocks++
	began := time.Now()
	d := w.state.Begin(unit.Height(w.blocks), now, w.state.Cut())
	d.Open(reports, impacts)
	r := d.Seal()
	took := time.Since(began)
	w.state = r.State
	w.worst = max(w.worst, took)
	w.total += took
	return r
}

func (w *stopwatch) report(b *testing.B) {
	if err := w.state.Audit(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(w.blocks), "blocks")
	b.ReportMetric(w.worst.Seconds(), "worst-block-s")
	b.ReportMetric(w.total.Seconds(), "all-blocks-s")
}

// longsAndShorts is a genesis of that many accounts with one lot of $10 each. Every other one is short.
func longsAndShorts(accounts int, collateral unit.Micros) *genesis.Genesis {
	g := testkit.Genesis(1, 1)
	for i := range accounts {
		position := genesis.Position{Size: unit.Lots(1 - i%2*2)}
		g.Accounts = append(g.Accounts, genesis.Account{Address: numbered(i), Collateral: collateral, Positions: []genesis.Position{position}})
	}
	return g
}

// BenchmarkManyPools times the blocks that must deal with every pool at once. Run it with -benchtime 1x.
func BenchmarkManyPools(b *testing.B) {
	for _, pools := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint("bankrupt/", pools), func(b *testing.B) {
			g, prices := chainOfPools(pools)
			w := stopwatch{state: ledger.New(g)}
			w.block(0, prices)
			for w.state.Funds().Settling {
				w.block(0, prices)
			}
			w.report(b)
		})
		b.Run(fmt.Sprint("due/", pools), func(b *testing.B) {
			w := stopwatch{state: ledger.New(longsAndShorts(2*pools, unit.USD))}
			for w.state.Market(0).OpenInterest > 0 {
				w.block(0, []unit.Ticks{start * 91 / 100})
			}
			w.report(b)
		})
		b.Run(fmt.Sprint("funding/", pools), func(b *testing.B) {
			g := longsAndShorts(pools, 2*unit.USD)
			w := stopwatch{state: ledger.New(g)}
			w.block(0, nil)
			r := w.block(g.Rules.FundingInterval, nil, block.Impact{Bid: start + start/200})
			for w.state.IsCallingRoll() {
				w.block(0, nil)
			}
			w.report(b)
			b.ReportMetric(float64(len(r.ProvenNotes))/1e6, "notes-MB")
		})
	}
}

// BenchmarkAccounts gives what each of a million accounts costs a ledger of 400 markets: its memory, and the time to
// collect garbage, and to make a block with no trades, with every price standing and moving. Run it with -benchtime 1x.
func BenchmarkAccounts(b *testing.B) {
	const accounts, markets = 1_000_000, 400
	liveBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, positions := range []int{0, 3, 30} {
		b.Run(fmt.Sprint("positions/", positions), func(b *testing.B) {
			g := testkit.Genesis(1, markets)
			for i := range accounts {
				a := genesis.Account{Address: numbered(i), Collateral: 1000 * unit.USD}
				for n := range positions {
					a.Positions = append(a.Positions, genesis.Position{Market: unit.Market(i/2%(markets-positions) + n), Size: unit.Lots(10 - i%2*20)})
				}
				g.Accounts = append(g.Accounts, a)
			}
			before := liveBytes()
			w := stopwatch{state: ledger.New(g)}
			b.ReportMetric((liveBytes()-before)/accounts, "B/account")
			runtime.KeepAlive(g.Accounts)
			g.Accounts = nil // The collector is to follow the ledger alone.
			began := time.Now()
			runtime.GC()
			b.ReportMetric(time.Since(began).Seconds()*1000, "collect-ms")
			w.block(0, nil)
			for _, name := range []string{"block-ms", "moving-ms"} {
				w.total = 0
				for i := range 20 {
					price := unit.Ticks(start)
					if name == "moving-ms" {
						price += unit.Ticks(1 + i%2)
					}
					w.block(0, slices.Repeat([]unit.Ticks{price}, markets))
				}
				b.ReportMetric(w.total.Seconds()*1000/20, name)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
