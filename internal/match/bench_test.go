package match

import (
	"bytes"
	"encoding/binary"
	"io"
	"iter"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Run these with -cpu 1. They need about 4 GiB and two minutes:
//
//	go test ./internal/match -run '^$' -bench . -cpu 1 -benchtime 20x

// unsigned is an envelope whose signature is only the right size. Signatures are
// checked in gossip, so the matcher stores and passes them on but never reads them.
func unsigned(key unit.Key, account unit.Address, nonce unit.ID, actions ...envelope.Action) *envelope.Envelope {
	seal := envelope.Seal{Key: key, Signer: key.Address(), Account: account, Nonce: nonce, Count: uint8(len(actions))}
	binary.LittleEndian.PutUint64(seal.Signature[:], uint64(nonce))
	return &envelope.Envelope{Seal: seal, Actions: actions, Tree: merkle.Of(actions)}
}

func numberedKey(n int) (key unit.Key) {
	binary.LittleEndian.PutUint64(key[:], uint64(n))
	return key
}

// A floor plays a workload into a Matcher, a second to a block.
type floor struct {
	*workload.Workload
	genesis *genesis.Genesis
	matcher *Matcher
	state   *ledger.State
	height  unit.Height
	zero    unit.Height // the last block of the preload
	next    func() (workload.Request, bool)
	waiting workload.Request
	nonces  []unit.ID // the next of each account
	ids     []unit.ID // of each placement
}

const preloadSeconds = 40

// newFloor preloads peak.toml, with some of its text replaced. The preload comes in
// envelopes of the sizes that the flow draws, unless bulk is set.
func newFloor(b *testing.B, bulk bool, edits ...string) *floor {
	text, err := os.ReadFile("../../workloads/peak.toml")
	if err != nil {
		b.Fatal(err)
	}
	for edit := range slices.Chunk(edits, 2) {
		if !bytes.Contains(text, []byte(edit[0])) {
			b.Fatalf("peak.toml has no %q", edit[0])
		}
		text = bytes.Replace(text, []byte(edit[0]), []byte(edit[1]), 1)
	}
	w, err := workload.Parse(text, workload.Overrides{})
	if err != nil {
		b.Fatal(err)
	}
	f := &floor{Workload: w, genesis: testkit.Genesis(1, w.Markets.Count), zero: preloadSeconds, nonces: make([]unit.ID, len(w.Population)+1), ids: []unit.ID{0}}
	for _, a := range w.Population {
		account := genesis.Account{Address: numberedKey(a.Number).Address(), Collateral: unit.Micros(a.Collateral)}
		for _, p := range a.Positions {
			account.Positions = append(account.Positions, genesis.Position{Market: unit.Market(p.Market - 1), Size: unit.Lots(p.Size)})
		}
		f.genesis.Accounts = append(f.genesis.Accounts, account)
	}
	f.state, f.matcher = ledger.New(f.genesis), New(f.genesis)

	stream := w.Stream()
	f.preload(stream.Preload(), bulk)
	next, stop := iter.Pull(stream.Run())
	b.Cleanup(stop)
	f.next = next
	f.waiting, _ = next()
	return f
}

func (f *floor) preload(requests iter.Seq[workload.Request], bulk bool) {
	var sizes []int
	for _, batch := range f.Flow.Batch {
		sizes = append(sizes, slices.Repeat([]int{int(batch.Value)}, int(100*batch.Weight+0.5))...)
	}
	var envelopes []*envelope.Envelope
	var orders, drawn int
	for request := range requests {
		for rest := request.Messages; len(rest) > 0; drawn++ {
			n := len(rest)
			if !bulk {
				n = min(n, sizes[drawn*37%len(sizes)])
			}
			envelopes, rest = append(envelopes, f.envelope(request.Account, f.timeOf(f.height), rest[:n])), rest[n:]
		}
		if orders += len(request.Messages); orders*preloadSeconds > f.Book.RestingOrders*int(f.height+1) {
			f.follow(f.input(envelopes))
			envelopes = nil
		}
	}
	f.follow(f.input(envelopes))
	f.height = f.zero
}

func (f *floor) timeOf(height unit.Height) unit.Time {
	return unit.TimeOf(testkit.Start) + unit.Time(height)*unit.Second
}

func (f *floor) envelope(account int, at unit.Time, messages []workload.Message) *envelope.Envelope {
	nonce := max(f.nonces[account], unit.ID(at)+1)
	f.nonces[account] = nonce + unit.ID(len(messages))
	actions := make([]envelope.Action, len(messages))
	for i, m := range messages {
		if m.Kind == workload.Cancel {
			actions[i] = envelope.Action{Kind: envelope.Cancel, Target: f.ids[m.Order]}
			continue
		}
		f.ids = append(f.ids, nonce+unit.ID(i))
		tif := [...]envelope.TimeInForce{workload.PostOnly: envelope.PostOnly, workload.IOC: envelope.IOC, workload.ReduceOnly: envelope.IOC}[m.Kind]
		actions[i] = testkit.Place(envelope.Order{
			Market: unit.Market(m.Market - 1), Side: unit.Side(m.Side), TimeInForce: tif, ReduceOnly: m.Kind == workload.ReduceOnly,
			Price: unit.Ticks(m.Price), Size: unit.Lots(m.Size), Expiry: f.zero + 1 + unit.Height(m.Expires/time.Second),
		})
	}
	key := numberedKey(account)
	return unsigned(key, key.Address(), nonce, actions...)
}

// second makes the next block of the flow.
func (f *floor) second() Input {
	var envelopes []*envelope.Envelope
	for ok := true; ok && f.waiting.At < time.Duration(f.height+1-f.zero)*time.Second; f.waiting, ok = f.next() {
		at := f.timeOf(f.zero) + unit.Time(f.waiting.At.Microseconds())
		envelopes = append(envelopes, f.envelope(f.waiting.Account, at, f.waiting.Messages))
	}
	return f.input(envelopes)
}

func (f *floor) input(envelopes []*envelope.Envelope) Input {
	f.height++
	var prices []unit.Ticks
	for _, price := range f.Index.At((time.Duration(f.height) - time.Duration(f.zero)) * time.Second) {
		prices = append(prices, unit.Ticks(price/f.Markets.Tick))
	}
	now := f.timeOf(f.height)
	return Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(f.genesis, now, prices...), Envelopes: envelopes}
}

func (f *floor) follow(in Input) (*Result, time.Duration) {
	start := time.Now()
	result := f.matcher.Run(f.state, in)
	f.matcher.Commit()
	f.state = result.State
	return result, time.Since(start)
}

// warm plays enough of the flow to fill the nonce window.
func (f *floor) warm() *floor {
	for range 40 {
		f.follow(f.second())
	}
	return f
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// BenchmarkFollow times Run and Commit on one second of peak.toml. Its bytes per
// order count all that the Matcher holds, used IDs and spare buffers included.
func BenchmarkFollow(b *testing.B) {
	// The small book has the same flow, with the deep orders' lives cut short.
	small := []string{"resting_orders = 3_000_000", "resting_orders = 300_000", "life_s = 571", "life_s = 9"}
	b.Run("300k", func(b *testing.B) { benchmarkFollow(b, newFloor(b, false, small...)) })
	b.Run("3M", func(b *testing.B) { benchmarkFollow(b, newFloor(b, false)) })
	b.Run("3M-preloaded-by-100", func(b *testing.B) { benchmarkFollow(b, newFloor(b, true)) })
}

func benchmarkFollow(b *testing.B, f *floor) {
	f.warm()
	var times []time.Duration
	var total time.Duration
	var actions, fills int
	for b.Loop() {
		b.StopTimer()
		in := f.second()
		for _, e := range in.Envelopes {
			actions += len(e.Actions)
		}
		b.StartTimer()
		result, took := f.follow(in)
		times, total, fills = append(times, took), total+took, fills+len(result.Fills)
	}
	slices.Sort(times)
	resting, with := float64(f.matcher.Summary().Orders), liveHeap()
	f.matcher = nil
	b.ReportMetric((with-liveHeap())/resting, "B/order")
	b.ReportMetric(resting, "resting")
	b.ReportMetric(float64(actions)/total.Seconds(), "actions/s")
	b.ReportMetric(float64(actions)/float64(len(times)), "actions/block")
	b.ReportMetric(float64(fills)/float64(len(times)), "fills/block")
	b.ReportMetric(milliseconds(times[len(times)/2]), "ms-median")
	b.ReportMetric(milliseconds(times[len(times)-1]), "ms-max")
	runtime.KeepAlive(f)
}

// BenchmarkCheckpoint times each step on the 3-million-order book, and an undo.
func BenchmarkCheckpoint(b *testing.B) {
	f := newFloor(b, false).warm()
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
	g, key := testkit.Genesis(1, 1), numberedKey(1)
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
		if s := f.matcher.Run(f.state, in).Statements; len(s[0].Outcomes) != 20_000 {
			b.Fatalf("%d outcomes", len(s[0].Outcomes))
		}
		f.matcher.Undo()
	}
}
