package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	names = []string{"ana", "ben", "cy", "rash"} // rash has little money, and gets liquidated
	ana   = testkit.Address("ana")
)

// forever keeps all that a test makes.
var forever = Options{Keep: 1000 * 24 * time.Hour, KeepUnfilled: 1000 * 24 * time.Hour}

type orderKey struct {
	account unit.Address
	id      unit.ID
}

// A chain is random trading through the real matcher, and a plain record of it.
type chain struct {
	t         *testing.T
	random    *rand.Rand
	genesis   *genesis.Genesis
	matcher   *match.Matcher
	state     *ledger.State
	price     unit.Ticks
	pace      unit.Time // the longest pause between two blocks
	notBefore unit.Time // the earliest time of the next block
	blocks    []made    // by height, from 1
	signed    map[orderKey]envelope.Order
}

type made struct {
	archive.Block
	book   *match.Result // nil if the block is empty
	parent *ledger.State
}

func newChain(t *testing.T, seed uint64, pace unit.Time) *chain {
	g := testkit.Genesis(1, 2, names[:3]...)
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("rash"), Collateral: 400 * unit.USD})
	g.Rules.FundingInterval, g.Rules.ImpactValue = 4*pace, unit.USD
	g.Rules.FundingPeriod = 8 * g.Rules.FundingInterval
	g.Rules.WithdrawalPause = 0 // With no volatility margin, rash can be rash enough to be deleveraged.
	return &chain{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), genesis: g, matcher: match.New(g), state: ledger.New(g),
		price: 100_000, pace: pace, blocks: make([]made, 1), signed: map[orderKey]envelope.Order{},
	}
}

func (c *chain) height() unit.Height { return unit.Height(len(c.blocks) - 1) }

// grow adds n blocks, some of them empty, and returns the new height.
func (c *chain) grow(n int) unit.Height {
	for range n {
		if c.random.IntN(10) == 0 {
			c.blocks = append(c.blocks, made{Block: archive.Block{Height: c.height() + 1, Time: 7}})
			continue
		}
		now := max(c.state.Time()+250*unit.Millisecond, c.notBefore)
		if c.random.IntN(3) == 0 {
			now += unit.Time(c.random.Int64N(int64(c.pace)))
		}
		c.price = min(max(c.price+unit.Ticks(c.random.IntN(5001)-2500), 80_000), 120_000)
		in := match.Input{Height: c.height() + 1, Time: now, Cut: c.state.Cut(), Reports: testkit.Reports(c.genesis, now, c.price, c.price)}
		for _, name := range names {
			in.Envelopes = append(in.Envelopes, c.envelope(name, unit.ID(now)))
		}
		r := c.matcher.Run(c.state, in)
		c.matcher.Commit()
		c.commit(r)
	}
	return c.height()
}

func (c *chain) commit(r *match.Result) {
	b := archive.Block{Height: r.Header.Height, Txs: make([][]byte, block.TxCount), Result: r.Result}
	c.blocks, c.state = append(c.blocks, made{b, r, c.state}), r.State
}

func (c *chain) reset() {
	c.commit(&match.Result{Result: c.state.Reset(c.height() + 1)})
	c.matcher = match.New(c.genesis)
}

func (c *chain) envelope(name string, nonce unit.ID) *envelope.Envelope {
	account, actions := testkit.Address(name), make([]envelope.Action, 4)
	for i := range actions {
		if actions[i] = c.action(account, nonce+unit.ID(i)); actions[i].Kind == envelope.Place {
			c.signed[orderKey{account, nonce + unit.ID(i)}] = actions[i].Order
		}
	}
	return testkit.Sign(testkit.Key(name), nonce, actions...)
}

func (c *chain) action(account unit.Address, id unit.ID) envelope.Action {
	r, open := c.random, c.matcher.OpenOrders(account)
	switch n := r.IntN(40); {
	case n == 0:
		return testkit.Deposit(uint64(id), testkit.Address(names[r.IntN(4)]), 50*unit.USD)
	case n == 1:
		return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address(names[r.IntN(4)]), Amount: 20 * unit.USD}}
	case n == 2:
		return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: unit.USD, Destination: "bank"}}
	case n == 3:
		return envelope.Action{Kind: envelope.OpenSubaccount, Account: &envelope.AccountAction{Number: 1, Amount: 15 * unit.USD}}
	case n < 12 && len(open) > 0:
		return envelope.Action{Kind: envelope.Cancel, Target: open[r.IntN(len(open))].ID}
	}
	o := envelope.Order{
		Market: unit.Market(r.IntN(41) / 20), Side: unit.Side(r.IntN(2)), TimeInForce: envelope.TimeInForce(r.IntN(6) % 4), ReduceOnly: r.IntN(10) == 0,
		Price: c.price + unit.Ticks(r.IntN(400)-200), Size: unit.Lots(1 + r.IntN(300)), Expiry: c.height() + unit.Height(r.IntN(20)),
	}
	if r.IntN(8) == 0 {
		o.Trigger, o.TriggerPrice = envelope.Trigger(1+r.IntN(2)), c.price+unit.Ticks(r.IntN(4000)-2000)
	}
	if r.IntN(2) == 0 {
		o.ClientID = unit.ClientID{1, byte(id), byte(id >> 8), byte(id >> 16), byte(id >> 24), byte(id >> 32)}
	}
	return testkit.Place(o)
}

// each visits the blocks that are not empty.
func (c *chain) each(visit func(Place, *match.Result)) {
	for _, b := range c.blocks {
		if b.book != nil {
			visit(Place{Height: b.Height, Time: b.book.Header.Time}, b.book)
		}
	}
}

// orders is an account's outcomes that pass, with the terms that it signed.
func (c *chain) orders(account unit.Address, wanted func(block.Status) bool) (all []Order) {
	c.each(func(at Place, r *match.Result) {
		for _, s := range r.Statements {
			for i, o := range s.Outcomes {
				if at.Sequence = s.First + uint32(i); s.Account != account || !wanted(o.Status) {
					continue
				}
				order := Order{Place: at, Account: account, Outcome: o}
				if signed := c.signed[orderKey{account, o.ID}]; int(signed.Market) < len(c.genesis.Markets) {
					order.Terms = match.TermsOf(&signed)
				}
				all = append(all, order)
			}
		}
	})
	return all
}

func (c *chain) trades(market unit.Market) (all []Trade) {
	c.each(func(at Place, r *match.Result) {
		for i, f := range r.Fills {
			if at.Sequence = uint32(i); f.Market == market {
				all = append(all, Trade{at, Deal{f.Kind, f.Market, f.TakerSide, f.Price, f.Size}, f.Maker.Account, f.Taker.Account})
			}
		}
	})
	return all
}

func (c *chain) candles(market unit.Market, interval, from unit.Time) (all []Candle) {
	for _, t := range c.trades(market) {
		if t.Time < from {
			continue
		}
		if start := t.Time / interval * interval; len(all) == 0 || all[len(all)-1].Start != start {
			all = append(all, Candle{Start: start, Open: t.Price, Low: t.Price, opened: t.Time})
		}
		k := &all[len(all)-1]
		value, _ := c.genesis.Markets[market].Notional(t.Price, t.Size)
		k.High, k.Low, k.Close, k.closed = max(k.High, t.Price), min(k.Low, t.Price), t.Price, t.Time
		k.Volume, k.Value, k.Trades = k.Volume+t.Size, k.Value+value, k.Trades+1
	}
	return all
}

// A validator is an archive and its index, on disks of their own.
type validator struct {
	*Index
	chain            *chain
	archiveDisk      vfs.FS
	keepBlocks       uint64           // from the next boot on
	blockStore       *coldstore.Store // likewise
	disk             *vfs.MemFS
	archive          *archive.Archive
	saved            *ledger.State
	ledgers          sync.Map // by height, after each block that it applied
	stopRun, stopAll func()
}

func (c *chain) validator(options Options) *validator {
	v := &validator{chain: c, archiveDisk: vfs.NewMem(), disk: vfs.NewCrashableMem(), stopAll: func() {}}
	c.t.Cleanup(func() { v.stopAll() })
	v.boot(options)
	return v
}

// boot stops the validator if need be, and opens it. The index does not run yet.
func (v *validator) boot(options Options) {
	v.stopAll()
	c := v.chain
	options.FS, options.OpenOrders = v.disk, func(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
		return c.matcher.UnfinishedOrders(account), c.height(), nil
	}
	options.AwaitLedger = v.awaitLedger
	v.archive = must(archive.Open("archive", archive.Options{FS: v.archiveDisk, KeepBlocks: v.keepBlocks, Store: v.blockStore}))
	var err error
	v.saved, _, err = v.archive.LoadLedger(c.genesis)
	v.Index, v.stopRun = must(Open("history", c.genesis, v.archive, options)), func() {}
	v.check(err)
	v.stopAll = func() {
		v.stopRun()
		v.check(errors.Join(v.Close(), v.archive.Close()))
		v.stopAll = func() {}
	}
}

// awaitLedger gives the ledger of every block in turn that the validator applied.
func (v *validator) awaitLedger(ctx context.Context, atLeast unit.Height) (*ledger.State, unit.Height, error) {
	for h := atLeast; ; h++ {
		if err := v.archive.AwaitBlock(ctx, h); err != nil && !notKept(err) {
			return nil, 0, err
		}
		if state, applied := v.ledgers.Load(h); applied {
			return state.(*ledger.State), h, nil
		}
	}
}

func (v *validator) run() *validator {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func(x *Index) { ended <- x.Run(ctx) }(v.Index)
	v.stopRun = func() {
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			v.chain.t.Errorf("the index stopped: %v", err)
		}
		v.stopRun = func() {}
	}
	return v
}

func (v *validator) check(err error) {
	if v.chain.t.Helper(); err != nil {
		v.chain.t.Fatal(err)
	}
}

// apply gives the archive the blocks up to a height, and perhaps their books.
func (v *validator) apply(to unit.Height, books bool) {
	for _, b := range v.chain.blocks[v.archive.Height()+1 : to+1] {
		next := v.saved
		if b.book != nil {
			next = b.book.State
		}
		v.ledgers.Store(b.Height, next)
		v.archive.PublishBlock(b.Block)
		v.check(v.archive.Save(v.saved, next))
		if v.saved = next; books && b.book != nil {
			v.archive.PublishBook(b.Height, b.book.Statements, b.book.Terms, nil)
		} else if books {
			v.archive.PublishBook(b.Height, nil, nil, nil)
		}
	}
}

// follow applies all blocks, and waits for the index.
func (v *validator) follow() *validator {
	v.apply(v.chain.height(), true)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	v.check(errors.Join(v.Await(ctx, v.chain.height()), v.orders.await(ctx, v.chain.height())))
	return v
}

// all pages through a list, and returns it oldest first, with every page's gaps.
func all[S, T any](t *testing.T, read func(context.Context, S, Page) (List[T], error), subject S, p Page) (items []T, gaps []Gap) {
	t.Helper()
	for {
		l, err := read(t.Context(), subject, p)
		if err != nil || l.Next != nil && len(l.Items) != max(p.Limit, 0) && p.Limit != 0 {
			t.Fatalf("a page of %d that is not the last: %v", len(l.Items), err)
		}
		items, gaps = append(items, l.Items...), append(gaps, l.Gaps...)
		if p.After = l.Next; l.Next == nil {
			break
		}
	}
	if !p.Oldest {
		slices.Reverse(items)
	}
	return items, gaps
}

func (v *validator) candlesOf(interval unit.Time) func(context.Context, unit.Market, Page) (List[Candle], error) {
	return func(ctx context.Context, m unit.Market, p Page) (List[Candle], error) {
		return v.Candles(ctx, m, interval, p)
	}
}

func same[T comparable](t *testing.T, what string, got, want []T) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("%s: item %d is\n%+v, not\n%+v", what, i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%s: %d items, not %d", what, len(got), len(want))
	}
}

func (p Place) place() Place { return p }

type placed interface {
	comparable
	place() Place
}

// honest checks the promise of every list: all that it gives is true and in
// order, and whatever it leaves out lies in a gap. It returns how many those are.
func honest[T placed](t *testing.T, what string, got []T, gaps []Gap, truth []T) (missing int) {
	t.Helper()
	for _, item := range truth {
		if at := item.place().Time; len(got) > 0 && got[0] == item {
			got = got[1:]
		} else if missing++; !slices.ContainsFunc(gaps, func(g Gap) bool { return g.From <= at && at <= g.To }) {
			t.Fatalf("%s: %+v is missing, and in none of the gaps %v", what, item, gaps)
		}
	}
	if len(got) > 0 {
		t.Fatalf("%s: %+v never happened", what, got[0])
	}
	return missing
}

func causes(gaps []Gap) (all []Cause) {
	for _, g := range gaps {
		all = append(all, g.Cause)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
