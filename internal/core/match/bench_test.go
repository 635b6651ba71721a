package match

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These need about 4 GiB and ten minutes:
//
//	go test ./internal/core/match -run '^$' -bench 'Follow|Backdated' -cpu 1 -benchtime 20x
//	go test ./internal/core/match -run '^$' -bench 'Checkpoint|Crash' -cpu 4 -benchtime 1x

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// BenchmarkFollow times Run and Commit on one second of peak.toml. Its bytes per
// order count all that the Matcher holds, on the heap or off, used IDs and spare buffers included.
func BenchmarkFollow(b *testing.B) {
	// The small book has the same flow, with the deep orders' lives cut short.
	small := []string{"resting_orders = 3_000_000", "resting_orders = 300_000", "life_s = 571", "life_s = 9"}
	b.Run("300k", func(b *testing.B) { benchmarkFollow(b, newFloor(b, small...).open(b, false)) })
	b.Run("3M", func(b *testing.B) { benchmarkFollow(b, newFloor(b).open(b, false)) })
	b.Run("3M-preloaded-by-100", func(b *testing.B) { benchmarkFollow(b, newFloor(b).open(b, true)) })
	b.Run("double-peak", func(b *testing.B) { benchmarkFollow(b, newFloor(b, doublePeak...).open(b, false)) })
	b.Run("short-blocks", func(b *testing.B) { benchmarkFollow(b, newFloor(b, shortBlocks...).open(b, false)) })
	b.Run("crash-day", func(b *testing.B) { benchmarkFollow(b, newFloor(b, crashDay...).open(b, false)) })
}

// doublePeak turns peak.toml into double-peak.toml.
var doublePeak = []string{
	"rate = 120_000", "rate = 240_000",
	"life_s = 0.5", "life_s = 0.25", "life_s = 8", "life_s = 4", "life_s = 571", "life_s = 286",
}

// shortBlocks gives each block a quarter of a second of double-peak.toml, as a real network does.
// An account then has fewer actions in a block, over which to spread the cost of fetching it.
var shortBlocks = []string{
	"rate = 120_000", "rate = 60_000",
	"life_s = 0.5", "life_s = 1", "life_s = 8", "life_s = 16", "life_s = 571", "life_s = 1142",
}

// crashDay gives peak.toml the flow of the falls in crash-day.toml. A whole second of that has more
// fills than a block has room for, so each block gets half a second's messages.
var crashDay = []string{
	"rate = 120_000", "rate = 60_000",
	"life_s = 0.5", "life_s = 1", "life_s = 8", "life_s = 16", "life_s = 571", "life_s = 1142",
	"post_only = 0.46, limit = 0.04, ioc = 0.013, reduce_only = 0.002, cancel = 0.485",
	"post_only = 0.44, limit = 0.04, ioc = 0.06, reduce_only = 0.01, cancel = 0.45",
	"cross_share = 0.6", "cross_share = 0.8", "taker_size = 1.0", "taker_size = 2.0",
}

// cpuTime is what all of the process's threads have used.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func benchmarkFollow(b *testing.B, f *floor) {
	var times []time.Duration
	var total, cpu time.Duration
	var actions, fills, statementBytes int
	for b.Loop() {
		b.StopTimer()
		in := f.second()
		for _, e := range in.Envelopes {
			actions += len(e.Actions)
		}
		b.StartTimer()
		cpuBefore := cpuTime()
		result, took := f.follow(in)
		cpu += cpuTime() - cpuBefore
		times, total, fills = append(times, took), total+took, fills+len(result.Fills)
		b.StopTimer()
		for i := range result.Statements {
			statementBytes += len(result.Statements[i].Append(nil))
		}
		b.StartTimer()
	}
	slices.Sort(times)
	resting, with := float64(f.matcher.Summary().Orders), liveHeap()+float64(f.matcher.book.Mapped())
	f.matcher = nil
	b.ReportMetric((with-liveHeap())/resting, "B/order")
	b.ReportMetric(resting, "resting")
	b.ReportMetric(float64(actions)/total.Seconds(), "actions/s")
	b.ReportMetric(float64(actions)/float64(len(times)), "actions/block")
	b.ReportMetric(float64(fills)/float64(len(times)), "fills/block")
	b.ReportMetric(float64(statementBytes)/float64(len(times)), "statement-B/block")
	b.ReportMetric(milliseconds(cpu)/float64(len(times)), "ms-cpu")
	b.ReportMetric(milliseconds(times[len(times)/2]), "ms-median")
	b.ReportMetric(milliseconds(times[len(times)-1]), "ms-max")
	runtime.KeepAlive(f)
}

// BenchmarkCheckpoint times each step on the 3-million-order book, and an undo.
func BenchmarkCheckpoint(b *testing.B) {
	f := newFloor(b).open(b, false)
	spent, blocks := map[string]time.Duration{}, 0
	timed := func(step string, do func()) {
		start := time.Now()
		do()
		spent[step] += time.Since(start)
	}
	var c *Checkpoint
	for b.Loop() {
		in := f.second()
		f.matcher.Run(f.state, in)
		timed("undo", f.matcher.Undo)
		timed("capture", func() { c = f.matcher.Checkpoint() })
		timed("next-block", func() { f.follow(in) })
		timed("write", func() { c.WriteTo(io.Discard) })
		c.Release()
		timed("hash", func() { f.matcher.hashBook() })
		blocks++
	}
	for step, d := range spent {
		b.ReportMetric(milliseconds(d)/float64(blocks), "ms-"+step)
	}
	saved := encode(b, f.matcher)
	f.matcher = nil
	timed("restore", func() {
		if _, err := Restore(f.genesis, bytes.NewReader(saved)); err != nil {
			b.Fatal(err)
		}
	})
	b.ReportMetric(milliseconds(spent["restore"]), "ms-restore")
	b.ReportMetric(float64(len(saved))/(1<<20), "MiB")
}

func encode(t testing.TB, m *Matcher) []byte {
	c := m.Checkpoint()
	defer c.Release()
	var buf bytes.Buffer
	if _, err := c.WriteTo(&buf); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

// BenchmarkBackdatedIDs is a rich account's worst block for the list of IDs:
// 20,000 actions, each older than the 500,000 that it has already sent.
func BenchmarkBackdatedIDs(b *testing.B) {
	g, key := testkit.Genesis(1, 1), unit.Key{1}
	g.Accounts = []genesis.Account{{Address: key.Address(), Collateral: 10_000_000 * unit.USD}}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	send := func(height unit.Height, from unit.ID, count int) Input {
		in := Input{Height: height, Time: f.timeOf(20 + height), Cut: f.state.Cut()}
		actions := slices.Repeat([]envelope.Action{testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: 1000, Size: 100, Expiry: 9})}, 100)
		for i := 0; i < count; i += len(actions) {
			in.Envelopes = append(in.Envelopes, unsigned(key, key.Address(), from+unit.ID(i), actions...))
		}
		return in
	}
	f.follow(send(1, unit.ID(f.timeOf(10)), 500_000))
	in := send(2, unit.ID(f.timeOf(5)), 20_000)
	for b.Loop() {
		if s := withoutFences(f.matcher.Run(f.state, in)); len(s[0].Outcomes) != 20_000 {
			b.Fatalf("%d outcomes", len(s[0].Outcomes))
		}
		f.matcher.Undo()
	}
}

// BenchmarkCrash makes 11,000 of peak.toml's 20,000 accounts due for liquidation
// at once, with 3 million orders resting, and plays on until none is due. It
// reports the worst block's times.
func BenchmarkCrash(b *testing.B) {
	for _, fall := range []int{5, 20} {
		for _, rate := range []int{12_000, 120_000} {
			b.Run(fmt.Sprintf("fall=%d%%/rate=%d", fall, rate), func(b *testing.B) {
				for b.Loop() {
					benchmarkCrash(b, fall, rate)
				}
			})
		}
	}
}

func benchmarkCrash(b *testing.B, fall, rate int) {
	jump := fmt.Sprintf("[[event]]\nkind = \"price_jump\"\nat_s = %d.5\npercent = -%d.0\n\n[[phase]]", warmSeconds, fall)
	f := newFloor(b, "[[phase]]", jump, "rate = 120_000", fmt.Sprint("rate = ", rate))
	victims := f.leverUp(11_000)
	f.open(b, false)
	keys := map[unit.Key]int{}
	for number := 1; number < len(f.keys); number++ {
		keys[signature.KeyOf(f.keys[number])] = number
		signature.Verify(signature.KeyOf(f.keys[number]), nil, signature.Sign(f.keys[number], nil)) // as gossip would have, which caches the key
	}

	var matching, checking time.Duration
	var fills [block.Deleverage + 1]int
	closed, blocks, fewestTrades := map[unit.Address]bool{}, 0, block.MaxMatches
	for ; blocks == 0 || slices.ContainsFunc(victims, f.due); blocks++ {
		parent, trades := f.state, fills[block.Trade]
		r, took := f.follow(f.second())
		for _, fill := range r.Fills {
			if fills[fill.Kind]++; fill.Kind != block.Trade {
				closed[fill.Taker.Account] = true
			}
		}
		for i := range r.Body.Orders { // only now, to spare signing millions that never fill
			x := &r.Body.Orders[i]
			root, _ := merkle.Climb(merkle.Leaf(x.Action.Append(nil)), int(x.Index), int(x.Count), x.Path)
			x.Signature = signature.Sign(f.keys[keys[x.Key]], x.Message(testkit.ChainID, root))
		}
		r.Header.Body = unit.Sum(r.Body.Append(nil))
		certified, start := testkit.Certify(f.genesis, r.Header, r.Body), time.Now()
		if _, err := parent.Check(f.height, certified); err != nil || blocks > 100 {
			b.Fatalf("block %d of the crash: %v", blocks, err)
		}
		matching, checking = max(matching, took), max(checking, time.Since(start))
		fewestTrades = min(fewestTrades, fills[block.Trade]-trades)
	}
	b.ReportMetric(0, "ns/op") // mostly the preload
	b.ReportMetric(float64(len(closed)), "accounts")
	b.ReportMetric(float64(blocks), "blocks")
	b.ReportMetric(float64(fewestTrades), "fewest-trades")
	b.ReportMetric(float64(fills[block.Liquidation]), "liquidations")
	b.ReportMetric(float64(fills[block.Deleverage]), "deleverages")
	b.ReportMetric(milliseconds(matching), "ms-match")
	b.ReportMetric(milliseconds(checking), "ms-check")
}

// leverUp makes the n quietest traders long at 16 times their collateral, and
// gives the other side to the rest, who are made rich enough to bear it.
func (f *floor) leverUp(n int) (victims []unit.Address) {
	const lots = 32_000 // $320,000
	accounts := f.genesis.Accounts
	first := f.Accounts.Count - n
	for i := range accounts {
		accounts[i].Collateral, accounts[i].Positions = accounts[i].Collateral+200_000*unit.USD, nil
	}
	for i := range n {
		long, short := &accounts[first+i], &accounts[i%first]
		market := unit.Market((i + i/first) % f.Markets.Count)
		long.Collateral, long.Positions = 20_000*unit.USD, []genesis.Position{{Market: market, Size: lots}}
		short.Positions = append(short.Positions, genesis.Position{Market: market, Size: -lots})
		victims = append(victims, long.Address)
	}
	return victims
}

func (f *floor) due(account unit.Address) bool {
	view, _ := f.state.View(account)
	return view.CrossEquity < view.MaintenanceMargin
}
