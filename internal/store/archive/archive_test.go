package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// chain feeds an archive with real blocks, as a node would.
type chain struct {
	*Archive
	t       *testing.T
	genesis *genesis.Genesis
	matcher *match.Matcher
	state   *ledger.State
	height  unit.Height
	results map[unit.Height]*match.Result

	followsClock bool // blocks are dated by the clock, and not a second apart from genesis on
}

func newChain(t *testing.T, options Options) *chain {
	g := testkit.Genesis(1, 2, "ana", "ben")
	c := &chain{t: t, genesis: g, matcher: match.New(g), results: map[unit.Height]*match.Result{}}
	c.open(options)
	return c
}

func (c *chain) open(options Options) {
	c.t.Helper()
	a, err := Open("data", options)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = a.Close() })
	c.Archive = a
	if c.state, c.height, err = a.LoadLedger(c.genesis); err != nil {
		c.t.Fatal(err)
	}
}

func (c *chain) reopen(options Options) {
	c.t.Helper()
	if err := c.Close(); err != nil {
		c.t.Fatal(err)
	}
	c.open(options)
}

// publish makes a block with a fill, a resting order and a withdrawal. The
// orders expire at once, so that later blocks delete records too.
func (c *chain) publish() *match.Result {
	c.height++
	now := c.state.Time() + unit.Second
	if c.followsClock {
		now = unit.TimeOf(time.Now())
	}
	order := envelope.Order{Side: unit.Sell, Price: 100_000, Size: 2 + unit.Lots(c.height), Expiry: c.height}
	sell := testkit.Sign(testkit.Key("ana"), unit.ID(now), testkit.Place(order),
		envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: unit.USD, Destination: "bank"}})
	order.Side, order.Size = unit.Buy, 2
	buy := testkit.Sign(testkit.Key("ben"), unit.ID(now), testkit.Place(order))
	r := c.matcher.Run(c.state, match.Input{
		Height: c.height, Time: now, Cut: c.state.Cut(), Reports: testkit.Reports(c.genesis, now), Envelopes: []*envelope.Envelope{sell, buy},
	})
	c.matcher.Commit()
	if len(r.Fills) != 1 || len(r.Withdrawals) != 1 {
		c.t.Fatalf("the test's block has %d fills and %d withdrawals", len(r.Fills), len(r.Withdrawals))
	}
	c.results[c.height] = r
	c.PublishBlock(Block{Height: c.height, Commit: []byte{byte(c.height)}, Txs: testkit.Certify(c.genesis, r.Header, r.Body).Txs(), Result: r.Result})
	return r
}

func (c *chain) save(next *ledger.State) {
	c.t.Helper()
	if err := c.Save(c.state, next); err != nil {
		c.t.Fatal(err)
	}
	c.state = next
}

// trade commits n blocks, and the book follows them or not.
func (c *chain) trade(n int, followed bool) {
	for range n {
		r := c.publish()
		if c.save(r.State); followed {
			c.PublishBook(c.height, r.Statements, r.Terms, r.Depth)
		}
	}
}

func (c *chain) idle() {
	c.height++
	c.PublishBlock(Block{Height: c.height, Time: 7, Commit: []byte("empty")})
	c.save(c.state)
}

func (c *chain) book(h unit.Height) (*Book, error) {
	record, err := c.Block(h)
	if err != nil {
		c.t.Fatalf("block %d: %v", h, err)
	}
	return c.Book(record)
}

func (c *chain) checkBlock(h unit.Height) {
	c.t.Helper()
	want := c.results[h]
	got, err := c.Block(h)
	if err != nil {
		c.t.Fatalf("block %d: %v", h, err)
	}
	certificate := testkit.Certify(c.genesis, want.Header, want.Body).Txs()[2]
	if got.Header != want.Header || unit.Sum(got.RawHeader) != want.Header.Hash() || got.Commit[0] != byte(h) || got.CertificateHash != unit.Sum(certificate) ||
		block.ListOf(got.FillTree()) != want.Header.Fills || block.ListOf(got.WithdrawalTree()) != want.Header.Withdrawals {
		c.t.Fatalf("block %d came back as %+v", h, got)
	}
}

func (c *chain) checkBook(h unit.Height) {
	c.t.Helper()
	book, err := c.book(h)
	if want := c.results[h]; err != nil || block.ListOf(book.StatementTree()) != want.Header.Statements || !slices.Equal(book.Depth, want.Depth) {
		c.t.Fatalf("outcomes of block %d: %+v, %v", h, book, err)
	}
}

func (c *chain) checkNotKept(h, keptFrom unit.Height) {
	c.t.Helper()
	_, err := c.book(h)
	if gap, ok := errors.AsType[*NotKeptError](err); !ok || gap.KeptFrom != keptFrom {
		c.t.Fatalf("outcomes of block %d: %v; want them not kept until %d", h, err, keptFrom)
	}
}

// A trader hears of a withdrawal when its block is published, and asks for the receipt at once.
func TestAWithdrawalIsFoundBeforeItsBlockIsSaved(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.trade(1, true)
	w := c.publish().Withdrawals[0]
	if number, err := c.WithdrawalNumber(w.Account, w.ID); err != nil || number != w.Number {
		t.Fatalf("its number is %d, %v; want %d", number, err, w.Number)
	}
	if record, i, err := c.Withdrawal(w.Number); err != nil || record.Height != 2 || record.Withdrawals[i] != w {
		t.Fatalf("its block is %+v, %v", record, err)
	}
}

func TestEverythingSurvivesARestart(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	const blocks = RecentBlocks + 10
	c.trade(blocks, true)
	c.idle()
	root := c.state.Root()
	checkAll := func() {
		for h := unit.Height(1); h <= blocks; h++ {
			c.checkBlock(h)
			c.checkBook(h)
			w := c.results[h].Withdrawals[0]
			number, _ := c.WithdrawalNumber(w.Account, w.ID)
			if record, i, err := c.Withdrawal(number); err != nil || record.Height != h || record.Withdrawals[i] != w {
				t.Fatalf("withdrawal of block %d: %v", h, err)
			}
		}
		if r, err := c.Block(blocks + 1); err != nil || !r.Empty() || r.Time != 7 || string(r.Commit) != "empty" {
			t.Fatalf("the empty block: %+v, %v", r, err)
		}
		if _, _, err := c.Withdrawal(blocks + 1); !errors.Is(err, ErrNoWithdrawal) {
			t.Fatalf("a withdrawal never made: %v", err)
		}
	}
	checkAll()
	c.reopen(options)
	if c.height != blocks+1 || c.state.Root() != root {
		t.Fatalf("restarted at height %d with root %v; want %d and %v", c.height, c.state.Root(), blocks+1, root)
	}
	checkAll()
}

func TestABookThatIsReadOnceDoesNotStayDecoded(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.trade(3, true)
	c.reopen(options)
	record, err := c.Block(2)
	if err != nil {
		t.Fatal(err)
	}
	book, err := c.BookOnce(record)
	if err != nil || !slices.Equal(book.Terms, c.results[2].Terms) || len(book.Terms) == 0 {
		t.Fatalf("it reads %+v, %v", book, err)
	}
	if kept := c.books.older.Len(); kept != 0 {
		t.Errorf("%d books are kept", kept)
	}
}

func TestPowerLossKeepsExactlyWhatWasSaved(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c := newChain(t, Options{FS: disk})
	c.trade(5, true)
	saved := c.state.Root()
	c.publish()
	c.checkBlock(6)

	c.open(Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	if c.height != 5 || c.state.Root() != saved {
		t.Fatalf("came back at height %d with root %v; want 5 and %v", c.height, c.state.Root(), saved)
	}
	c.checkBlock(5)
	if _, err := c.Block(6); !errors.Is(err, ErrNotYet) {
		t.Fatalf("the unsaved block: %v", err)
	}
}

func TestADiskThatIsNotOursIsRefused(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.trade(1, false)
	if _, _, err := c.LoadLedger(testkit.Genesis(1, 2, "ana")); !errors.Is(err, ErrOtherGenesis) {
		t.Fatalf("another genesis: %v", err)
	}
	var last []byte
	c.state.Changes(nil, func(key, _ []byte) { last = key })
	if err := c.ledgerStore.write(func(b *batch) { b.put(append([]byte{stateSpace}, last...), nil) }); err != nil {
		t.Fatal(err)
	}
	if _, _, err := c.LoadLedger(c.genesis); err == nil {
		t.Fatal("a ledger that lacks a record was loaded")
	}
}

func TestHeightsThatTheBookSkipsAreNotKept(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.trade(2, true)
	c.trade(3, false)
	if _, err := c.book(3); !errors.Is(err, ErrNotYet) {
		t.Fatalf("while the book trails: %v", err)
	}
	c.trade(1, true)
	for range 2 {
		c.checkBook(2)
		c.checkNotKept(3, 6)
		c.checkNotKept(5, 6)
		c.checkBook(6)
		c.reopen(options)
	}
	// A book restored from an older checkpoint goes over the heights again.
	c.PublishBook(3, c.results[3].Statements, c.results[3].Terms, c.results[3].Depth)
	c.checkBook(3)
	c.checkBook(6)
}

func TestEmptyAndResetBlocksNeedNoBook(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.idle()
	reset := c.state.Reset(2)
	c.PublishBlock(Block{Height: 2, Txs: testkit.Certify(c.genesis, reset.Header, reset.Body).Txs(), Result: reset})
	for h := unit.Height(1); h <= 2; h++ {
		if book, err := c.book(h); err != nil || len(book.Statements) > 0 || c.AwaitBook(t.Context(), h) != nil {
			t.Fatalf("block %d: %+v, %v", h, book, err)
		}
	}
}

func TestOnlyOldOutcomesAreDropped(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.trade(3, true)
	c.reopen(options)
	time.Sleep(time.Millisecond) // so that the clock tells the two runs of blocks apart
	between := unit.TimeOf(time.Now())
	c.trade(2, true)
	c.reopen(options)
	if err := c.prune(bookSpace, between); err != nil {
		t.Fatal(err)
	}
	c.checkNotKept(1, 4)
	c.checkNotKept(3, 4)
	c.checkBook(4)

	// The writer prunes by itself, and never the blocks.
	options.KeepOutcomes = time.Microsecond
	c.followsClock = true
	c.reopen(options)
	c.trade(1, true)
	c.reopen(options)
	c.checkNotKept(4, 6)
	c.checkBook(6)
	c.checkBlock(1)
}

func TestWaitersWakeAtTheirHeightOrAtClose(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	start := func(await func(context.Context, unit.Height) error, h unit.Height) chan error {
		done := make(chan error, 1)
		go func() { done <- await(t.Context(), h) }()
		return done
	}
	forBlock, forBook, forever := start(c.AwaitBlock, 2), start(c.AwaitBook, 2), start(c.AwaitBook, 9)
	c.trade(2, false)
	if err := <-forBlock; err != nil || len(forBook) > 0 {
		t.Fatalf("with the ledger ahead of the book: %v, and %d woke for the book", err, len(forBook))
	}
	c.PublishBook(2, nil, nil, nil)
	if err := errors.Join(<-forBook, c.Close()); err != nil {
		t.Fatal(err)
	}
	if _, _, err := c.Withdrawal(1); !errors.Is(err, ErrClosed) || !errors.Is(<-forever, ErrClosed) {
		t.Fatalf("after Close: %v", err)
	}
}

func TestAStalledOutcomesDiskDelaysNeitherSaveNorReaders(t *testing.T) {
	var stalled atomic.Bool
	resume := make(chan struct{})
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stalled.Load() && strings.Contains(op.Path, "outcomes") {
			<-resume
		}
		return nil
	}))
	c := newChain(t, Options{FS: disk})
	stalled.Store(true)
	defer close(resume)
	c.trade(unwrittenBooks, true)
	for h := unit.Height(1); h <= unwrittenBooks; h++ {
		c.checkBook(h)
	}
}
