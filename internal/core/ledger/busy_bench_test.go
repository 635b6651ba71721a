package ledger_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"syscall"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A venue trades with no book: a few of its accounts are far busier than the rest, and every price moves in every block.
type venue struct {
	*rand.Rand
	state    *ledger.State
	height   unit.Height
	accounts []unit.Address
	busy     *rand.Zipf
	markets  int
}

func newVenue(accounts, markets int) *venue {
	v := &venue{Rand: rand.New(rand.NewPCG(7, 8)), markets: markets}
	v.busy = rand.NewZipf(v.Rand, 1.6, 60, uint64(accounts-1))
	g := testkit.Genesis(4, markets)
	for i := range accounts {
		a := genesis.Account{Address: numbered(i), Collateral: 1_000_000 * unit.USD}
		if i%10 < 4 {
			a.Positions = []genesis.Position{{Market: unit.Market(i / 10 % markets), Size: unit.Lots(100 - i%2*200)}}
		}
		g.Accounts, v.accounts = append(g.Accounts, a), append(v.accounts, a.Address)
	}
	v.state = ledger.New(g)
	return v
}

// orders lists a maker and then a taker for each trade. A maker's order is up to ten seconds old.
func (v *venue) orders(trades int, now unit.Time) []ledger.Order {
	orders := make([]ledger.Order, 0, 2*trades)
	for len(orders) < cap(orders) {
		maker, taker := v.accounts[v.busy.Uint64()], v.accounts[v.busy.Uint64()]
		if maker == taker {
			continue
		}
		market, side := unit.Market(v.IntN(1+v.IntN(v.markets))), unit.Side(v.IntN(2))
		add := func(account unit.Address, side unit.Side, age unit.Time) {
			x := &envelope.Excerpt{Path: make([]unit.Hash, 2)}
			x.Signer, x.Account, x.Nonce, x.Count = account, account, unit.ID(now-age)+unit.ID(len(orders)), 4
			x.Action = envelope.Action{Kind: envelope.Place, Order: envelope.Order{
				Market: market, Side: side, Price: start, Size: 50, Expiry: v.height + 60,
			}}
			orders = append(orders, ledger.Order{Excerpt: x})
		}
		add(maker, side, unit.Time(v.IntN(20))*unit.Second/2+unit.Time(v.height%10)*40*unit.Millisecond)
		add(taker, side.Opposite(), 0)
	}
	return orders
}

// block takes a matcher's steps, with a shadow, and then lists the changes as the archive does.
func (v *venue) block(trades int, phase func(name string, do func())) (fills int) {
	v.height++
	g, now := v.state.Genesis(), v.state.Time()+unit.Second/2
	prices := make([]unit.Ticks, v.markets)
	for m := range prices {
		prices[m] = start + unit.Ticks(v.IntN(21)-10)
	}
	reports, orders := testkit.Reports(g, now, prices...), v.orders(trades, now)
	var ofShard [shard.Count][]*ledger.Order
	for i := range orders {
		ofShard[shard.Of(orders[i].Account)] = append(ofShard[shard.Of(orders[i].Account)], &orders[i])
	}

	var d *ledger.Draft
	var r *ledger.Result
	phase("1-open", func() {
		d = v.state.Begin(v.height, now, v.state.Cut())
		d.Open(reports, nil)
		d.ExpectTraders(trades)
		d.BeginShadow(nil)
		d.BeginSurvey()
		d.AwaitShadow()
	})
	phase("2-fetch", func() {
		shard.Crew(min(runtime.GOMAXPROCS(0), 1+trades/256)).Each(shard.Count, func(i int) { fetchOrders(d, i, ofShard[i]) })
	})
	phase("3-trade", func() {
		d.ExpectTrades(trades, trades)
		for i := 0; i < len(orders); i += 2 {
			if maker, taker := d.TradeOrders(orders[i], orders[i+1], 50); maker == refusal.None && taker == refusal.None {
				d.Confirm()
			}
		}
	})
	phase("4-seal", func() { r = d.Seal() })
	phase("5-changes", func() { r.State.Changes(v.state, func(_, _ []byte) {}) })
	v.state = r.State
	return len(r.Fills)
}

// fetchOrders gives one shard's orders their Tickets, as the matcher's forecast does.
func fetchOrders(d *ledger.Draft, ofShard int, orders []*ledger.Order) {
	var addresses []unit.Address
	var expected []ledger.Expected
	for len(orders) > 0 {
		some := orders[:min(len(orders), 32)]
		orders, addresses, expected = orders[len(some):], addresses[:0], expected[:0]
		for _, o := range some {
			addresses = append(addresses, o.Account)
		}
		d.PrefetchAccounts(addresses)
		for _, o := range some {
			expected = append(expected, ledger.Expected{Trader: d.Trader(o.Account), ID: o.ID()})
		}
		d.PrefetchFills(expected)
		for i, o := range some {
			o.Ticket = expected[i].Trader.ExpectFill(o.ID(), o.Action.Order.Market)
		}
	}
	d.TellShadow(ofShard)
}

func processTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkVenue times the ledger's part of a block, once the venue has traded for half a minute.
// In a CPU profile, the blocks that count have the label phase.
//
//	go test ./internal/core/ledger -run '^$' -bench Venue -benchtime 60x
func BenchmarkVenue(b *testing.B) {
	for _, c := range []struct {
		name                      string
		accounts, markets, trades int
	}{
		{"small-idle", 100, 3, 0},
		{"small", 100, 3, 10},
		{"peak", 20_000, 40, 600},
		{"million-idle", 1_000_000, 400, 0},
		{"million", 1_000_000, 400, 9000},
	} {
		b.Run(c.name, func(b *testing.B) {
			v := newVenue(c.accounts, c.markets)
			for range 60 {
				v.block(c.trades, func(_ string, do func()) { do() })
			}
			spent, cpu, fills := map[string]time.Duration{}, time.Duration(0), 0
			for b.Loop() {
				fills += v.block(c.trades, func(name string, do func()) {
					began, cpuBefore := time.Now(), processTime()
					pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { do() })
					spent[name], spent["all"] = spent[name]+time.Since(began), spent["all"]+time.Since(began)
					cpu += processTime() - cpuBefore
				})
			}
			for name, d := range spent {
				b.ReportMetric(milliseconds(d)/float64(b.N), "ms-"+name)
			}
			b.ReportMetric(milliseconds(cpu)/float64(b.N), "ms-cpu")
			b.ReportMetric(float64(fills)/float64(b.N), "fills")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkLoad times what a start and a state sync do with the ledger of a large venue.
func BenchmarkLoad(b *testing.B) {
	v := newVenue(1_000_000, 400)
	for range 60 {
		v.block(9000, func(_ string, do func()) { do() })
	}
	var saved [][2][]byte
	v.state.Changes(nil, func(key, value []byte) { saved = append(saved, [2][]byte{key, value}) })
	records := func(yield func(key, value []byte) bool) {
		for i := 0; i < len(saved) && yield(saved[i][0], saved[i][1]); {
			i++
		}
	}
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			v.state.Changes(nil, func(_, _ []byte) {})
		}
	})
	b.Run("root", func(b *testing.B) {
		for b.Loop() {
			if root, err := ledger.RootOf(v.state.Genesis(), records); err != nil || root != v.state.Root() {
				b.Fatal(root, err)
			}
		}
	})
	b.Run("load", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if s, err := ledger.Load(v.state.Genesis(), records); err != nil || s.Root() != v.state.Root() {
				b.Fatal(err)
			}
		}
	})
}
