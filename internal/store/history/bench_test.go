package history

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkPeak feeds made-up blocks with the counts of peak.toml to an archive
// on the real disk, as fast as they are taken. An iteration is a second of
// trading. The index costs the difference between the two. It needs 2 GB of disk:
//
//	go test ./internal/store/history -run '^$' -bench Peak -benchtime 1800x -cpu 4
func BenchmarkPeak(b *testing.B) {
	b.Run("archive", func(b *testing.B) { newPeak().play(b, false) })
	b.Run("indexed", func(b *testing.B) { newPeak().play(b, true) })
}

const (
	peakAccounts, peakMarkets = 20_000, 40
	peakBlocks                = 4 // a second
	peakOrders, peakFills     = 60_000 / peakBlocks, 2_400 / peakBlocks
	peakInterval              = unit.Second / peakBlocks
)

// A peak is a loop of blocks, whose IDs are moved on each time round.
type peak struct {
	genesis           *genesis.Genesis
	state             *ledger.State
	random            *rand.Rand
	accounts, markets *rand.Zipf
	loop              []*match.Result
}

func newPeak() *peak {
	random := rand.New(rand.NewPCG(1, 1))
	p := &peak{
		genesis: testkit.Genesis(1, peakMarkets), random: random,
		accounts: rand.NewZipf(random, 1.1, 20, peakAccounts-1), markets: rand.NewZipf(random, 1.1, 1, peakMarkets-1),
	}
	for i := range peakAccounts {
		p.genesis.Accounts = append(p.genesis.Accounts, genesis.Account{Address: unit.Key{byte(i), byte(i >> 8)}.Address(), Collateral: unit.USD})
	}
	p.state = ledger.New(p.genesis)
	for i := range unit.Time(128) {
		p.loop = append(p.loop, p.block(p.state.Time()+(i+1)*peakInterval))
	}
	return p
}

func (p *peak) account() unit.Address { return p.genesis.Accounts[p.accounts.Uint64()].Address }

func (p *peak) terms() match.Terms {
	return match.Terms{Known: true, Market: unit.Market(p.markets.Uint64()), Price: unit.Ticks(90_000 + p.random.IntN(20_000)), Size: unit.Lots(1 + p.random.IntN(200))}
}

// id is that of an order with the life of one of the three tiers.
func (p *peak) id(now unit.Time) unit.ID {
	life := [...]float64{0.5, 8, 571}[(p.random.IntN(100)+2)/47]
	return unit.ID(now - unit.Time(p.random.ExpFloat64()*life*float64(unit.Second)))
}

func (p *peak) block(now unit.Time) *match.Result {
	r := &match.Result{Result: &ledger.Result{State: p.state, Body: block.Body{Orders: make([]envelope.Excerpt, 1), Matches: make([]block.Match, peakFills)}}}
	outcomes := map[unit.Address][]block.Outcome{}
	for i := 0; i < peakOrders; {
		account := p.account()
		for n := 1 + p.random.IntN(4); n > 0; n, i = n-1, i+1 {
			ended := block.Outcome{ID: p.id(now), Status: block.Cancelled}
			if i%20 == 0 {
				ended.Status, ended.Filled = block.Filled, 50
			}
			other := p.account() // cancels and placements come apart
			outcomes[account], outcomes[other] = append(outcomes[account], ended), append(outcomes[other], block.Outcome{ID: unit.ID(now)})
		}
	}
	for _, account := range slices.SortedFunc(maps.Keys(outcomes), func(a, b unit.Address) int { return bytes.Compare(a[:], b[:]) }) {
		r.Statements = append(r.Statements, block.Statement{Account: account, First: uint32(len(r.Terms)), Outcomes: outcomes[account]})
		for range outcomes[account] {
			r.Terms = append(r.Terms, p.terms())
		}
	}
	for range peakFills {
		t, party := p.terms(), func() block.Party {
			return block.Party{Account: p.account(), Order: p.id(now), Fee: unit.Micros(p.random.IntN(300_000))}
		}
		r.Fills = append(r.Fills, block.Fill{Market: t.Market, TakerSide: unit.Side(p.random.IntN(2)), Price: t.Price, Size: t.Size, Maker: party(), Taker: party()})
	}
	notes := ledger.Notes{Fills: make([]ledger.FillNote, peakFills)}
	r.ProvenNotes = notes.Append(make([]byte, len(unit.Hash{}))) // after a blank proof
	return r
}

func (p *peak) publish(b *testing.B, a *archive.Archive) {
	h := a.Height() + 1
	r := p.loop[int(h-1)%len(p.loop)]
	if round := unit.ID(peakInterval) * unit.ID(len(p.loop)); int(h) > len(p.loop) {
		for i := range r.Statements {
			for j := range r.Statements[i].Outcomes {
				r.Statements[i].Outcomes[j].ID += round
			}
		}
		for i := range r.Fills {
			r.Fills[i].Maker.Order += round
			r.Fills[i].Taker.Order += round
		}
	}
	r.Header = block.Header{Height: h, Time: p.state.Time() + unit.Time(h)*peakInterval}
	a.PublishBlock(archive.Block{Height: h, Txs: make([][]byte, block.TxCount), Result: r.Result})
	a.PublishBook(h, r.Statements, r.Terms, nil)
	if err := a.Save(p.state, p.state); err != nil {
		b.Fatal(err)
	}
}

func (p *peak) play(b *testing.B, indexed bool) {
	dir := b.TempDir()
	a := must(archive.Open(filepath.Join(dir, "archive"), archive.Options{KeepOutcomes: 5 * time.Second}))
	defer a.Close()
	x := must(Open(filepath.Join(dir, "history"), p.genesis, a, Options{
		KeepUnfilled: 20 * time.Minute, // so that pruning counts
		OpenOrders:   func(unit.Address) ([]match.OpenOrder, unit.Height, error) { return nil, a.Height(), nil },
	}))
	defer x.Close()
	if indexed {
		ctx, cancel := context.WithCancel(b.Context())
		ended := make(chan error)
		go func() { ended <- x.Run(ctx) }()
		defer func() { cancel(); <-ended }()
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := cputime.Used()
	for b.Loop() {
		for range peakBlocks {
			if p.publish(b, a); indexed {
				if err := errors.Join(x.Await(b.Context(), a.Height()), x.orders.await(b.Context(), a.Height())); err != nil {
					b.Fatal(err)
				}
			}
		}
	}
	seconds := float64(b.N)
	b.ReportMetric(float64(a.Usage().Written)/seconds/1e6, "MB-archive-written/s")
	b.ReportMetric((cputime.Used()-began).Seconds()/seconds, "cores")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/seconds/1e6, "MB-allocated/s")
	if indexed {
		b.ReportMetric(float64(x.Usage().Written)/seconds/1e6, "MB-written/s")
		b.ReportMetric(float64(must(x.db.EstimateDiskUsage([]byte{lasting.space}, []byte{eternal.space})))/seconds/1e6, "MB-lasting/s")
		b.ReportMetric(float64(must(x.db.EstimateDiskUsage([]byte{fleeting.space}, []byte{fleeting.space + 1})))/1e6, "MB-fleeting")
		p.query(b, x)
	}
}

// query times the costliest questions, each asked once.
func (p *peak) query(b *testing.B, x *Index) {
	ctx, busiest, quietest := b.Context(), p.genesis.Accounts[0].Address, p.genesis.Accounts[peakAccounts-1].Address
	for name, ask := range map[string]func(){
		"ms-2000-fills":    func() { must(x.Fills(ctx, busiest, Page{Limit: 2000})) },
		"ms-100-orders":    func() { must(x.Orders(ctx, busiest, Page{})) },
		"ms-quiet-orders":  func() { must(x.Orders(ctx, quietest, Page{Limit: 2000})) },
		"ms-100-trades":    func() { must(x.Trades(ctx, 0, Page{})) },
		"ms-days":          func() { must(x.Days(ctx)) },
		"ms-unknown-order": func() { _, _, _ = x.Order(ctx, busiest, 1) }, // which is refused
		"ms-archived-book": func() { must(x.Updates(ctx, max(x.archive.Height(), 21)-20)) },
	} {
		began := time.Now()
		ask()
		b.ReportMetric(time.Since(began).Seconds()*1000, name)
	}
}
