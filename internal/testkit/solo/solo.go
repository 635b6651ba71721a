// Package solo is a network of one for the APIs' tests: the real ledger, book and
// archive, with no gossip or consensus. It makes a block when the test says so.
package solo

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Chain has the methods of api.Node that concern the ledger, the lane and the book.
// All but Restart and OpenHistory are safe for concurrent use.
type Chain struct {
	Genesis *genesis.Genesis
	Archive *archive.Archive

	// A test sets these to have the validator say that it is catching up, that its
	// lane is full, or that its book trails by so many nanoseconds.
	Behind, LaneFull atomic.Bool
	Lag              atomic.Int64
	// A test sets Quorum to have Confirm wait until that channel is closed.
	Quorum atomic.Pointer[chan struct{}]
	// DepthReads counts the calls of Depth.
	DepthReads atomic.Int64
	// A test sets these to give the archive a cold store, or have it prune, from the next Restart on.
	KeepBlocks uint64
	Store      *coldstore.Store
	// A test sets Timelines to have the next headers list them.
	Timelines timeline.List

	t       testing.TB
	disk    vfs.FS
	index   *history.Index
	mirrors *mirror.Set

	mu      sync.Mutex
	state   *ledger.State
	height  unit.Height
	matcher *match.Matcher
	lane    []*envelope.Envelope
	txs     map[unit.Height][][]byte
	skew    unit.Time // of the blocks' clock
	prices  []unit.Ticks

	lastBlock cmt.BlockID // only Apply uses it
}

// New starts a chain that lasts until the test ends.
func New(t testing.TB, g *genesis.Genesis) *Chain {
	c := &Chain{Genesis: g, t: t, disk: vfs.NewMem(), matcher: match.New(g), txs: map[unit.Height][][]byte{}}
	c.mirrors = mirror.NewSet(func(read func(*match.Matcher, unit.Height)) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		read(c.matcher, c.height)
		return nil
	})
	c.load()
	t.Cleanup(func() { _ = c.Archive.Close() })
	return c
}

func (c *Chain) load() {
	var err error
	if c.Archive, err = archive.Open("data", archive.Options{FS: c.disk, Store: c.Store, KeepBlocks: c.KeepBlocks}); err != nil {
		c.t.Fatal(err)
	}
	if c.state, c.height, err = c.Archive.LoadLedger(c.Genesis); err != nil {
		c.t.Fatal(err)
	}
}

// Restart opens the archive anew, and reads the ledger from it.
func (c *Chain) Restart() {
	if err := c.Archive.Close(); err != nil {
		c.t.Fatal(err)
	}
	c.load()
}

// OpenHistory gives the chain an index, which is the caller's to run.
func (c *Chain) OpenHistory() *history.Index {
	index, err := history.Open("history", c.Genesis, c.Archive, history.Options{FS: vfs.NewMem(), OpenOrders: c.unfinishedOrders, AwaitLedger: c.awaitLedger})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = index.Close() })
	c.index = index
	return index
}

func (c *Chain) History() *history.Index { return c.index }
func (c *Chain) Mirrors() *mirror.Set    { return c.mirrors }
func (c *Chain) CatchingUp() bool        { return c.Behind.Load() }
func (c *Chain) BookLag() time.Duration  { return time.Duration(c.Lag.Load()) }

// Confirm has nobody to ask.
func (c *Chain) Confirm(ctx context.Context) (unit.Height, error) {
	if quorum := c.Quorum.Load(); quorum != nil {
		select {
		case <-*quorum:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	_, height := c.Ledger()
	return height, nil
}

func (c *Chain) Ledger() (*ledger.State, unit.Height) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state, c.height
}

func (c *Chain) awaitLedger(ctx context.Context, atLeast unit.Height) (*ledger.State, unit.Height, error) {
	err := c.Archive.AwaitBlock(ctx, atLeast)
	state, height := c.Ledger()
	return state, height, err
}

// Txs fails, for a block that it lacks, with what no client should be shown.
func (c *Chain) Txs(h unit.Height) ([][]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if txs, ok := c.txs[h]; ok {
		return txs, nil
	}
	return nil, errors.New("read /secret/path: input/output error")
}

func (c *Chain) Admits(*envelope.Envelope) error {
	if c.LaneFull.Load() {
		return refusal.Errorf(refusal.Overloaded, "the lane is full")
	}
	return nil
}

func (c *Chain) Publish(e *envelope.Envelope) error {
	if err := c.Admits(nil); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lane = append(c.lane, e)
	return nil
}

// Gossiped is how many envelopes wait for a block.
func (c *Chain) Gossiped() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.lane)
}

// TakeLane removes those envelopes.
func (c *Chain) TakeLane() []*envelope.Envelope {
	c.mu.Lock()
	defer c.mu.Unlock()
	lane := c.lane
	c.lane = nil
	return lane
}

func (c *Chain) Book() block.BookSummary {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.matcher.Summary()
}

func (c *Chain) Depth(m unit.Market, levels int) (bids, asks []block.Level, h unit.Height, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.DepthReads.Add(1); c.CatchingUp() {
		return nil, nil, 0, gate.ErrCatchingUp
	}
	bids, asks = c.matcher.Depth(m, levels)
	return bids, asks, c.height, nil
}

func (c *Chain) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.matcher.OpenOrders(account), c.height, nil
}

// OwesOutcome reports whether an order of the account has expired in an empty block.
func (c *Chain) OwesOutcome(account unit.Address) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.matcher.AccountHasLapsed(account)
}

// HasForgotten reports whether the book is sure to pass over a request with that ID.
func (c *Chain) HasForgotten(account unit.Address, id unit.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.matcher.HasForgotten(account, id)
}

// SetPrices has the next blocks report these prices for the first markets.
func (c *Chain) SetPrices(prices ...unit.Ticks) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.prices = prices
}

// Pass moves the blocks' clock on.
func (c *Chain) Pass(span unit.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skew += span
}

// Commit makes a block of the lane, and then of what other validators took.
func (c *Chain) Commit(others ...*envelope.Envelope) *match.Result {
	r := c.Decide(others...)
	c.Archive.PublishMatched(r.Header.Height, r)
	return r
}

// CommitEmpty makes an empty block, which the book follows.
func (c *Chain) CommitEmpty() {
	height := c.ApplyEmpty(unit.TimeOf(time.Now()))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Archive.PublishBook(height, nil, nil, c.matcher.PassEmpty(height))
	c.mirrors.PassedEmpty(height)
}

// Decide is Commit, but this validator does not get the block's outcomes.
func (c *Chain) Decide(others ...*envelope.Envelope) *match.Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := max(unit.TimeOf(time.Now())+c.skew, c.state.Time()+1)
	r := c.matcher.Run(c.state, match.Input{
		Height: c.height + 1, Time: now, Cut: c.state.NextCut(),
		Reports: testkit.Reports(c.state.Charters().Newest(), now, c.prices...), Envelopes: append(c.lane, others...),
	})
	c.mirrors.Committing(c.matcher, c.height+1)
	c.matcher.Commit()
	c.lane = nil
	c.apply(r.Result)
	return r
}

// Apply commits a made-up block, or an empty one if r is nil. The book does not follow.
func (c *Chain) Apply(r *ledger.Result) unit.Height {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apply(r)
	return c.height
}

// ApplyEmpty commits an empty block to which CometBFT has given that time.
func (c *Chain) ApplyEmpty(at unit.Time) unit.Height {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.height++
	c.Archive.PublishBlock(archive.Block{Height: c.height, Time: at, Commit: c.signedHeader(c.height, nil)})
	return c.height
}

func (c *Chain) apply(r *ledger.Result) {
	saved := c.state
	var txs [][]byte
	if c.height++; r != nil {
		c.state, txs = r.State, testkit.Certify(c.Genesis, r.Header, r.Body).Txs()
		c.txs[c.height] = txs
	}
	c.Archive.PublishBlock(archive.Block{Height: c.height, Commit: c.signedHeader(c.height, txs), Txs: txs, Result: r})
	if err := c.Archive.Save(saved, c.state); err != nil {
		c.t.Error(err)
	}
}

// signedHeader is what CometBFT would have made for a block with these transactions.
func (c *Chain) signedHeader(height unit.Height, txs [][]byte) []byte {
	key := cmted25519.PrivKey(testkit.ValidatorKey(0))
	address := key.PubKey().Address()
	header := &cmt.Header{
		ChainID: testkit.ChainID, Height: int64(height), Time: testkit.Start, DataHash: cmt.ToTxs(txs).Hash(), ProposerAddress: address,
		ValidatorsHash: cmt.NewValidatorSet([]*cmt.Validator{cmt.NewValidator(key.PubKey(), 1)}).Hash(),
	}
	header.Version.Block = version.BlockProtocol
	header.LastBlockID = c.lastBlock
	if c.Timelines.Count > 0 {
		root := c.state.Root()
		header.AppHash = c.Timelines.Append(append(root[:], 0))
	}
	id := cmt.BlockID{Hash: header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: header.Hash()}}
	c.lastBlock = id
	vote := &cmt.Vote{Type: cmtproto.PrecommitType, Height: header.Height, BlockID: id, Timestamp: testkit.Start, ValidatorAddress: address}
	vote.Signature = ed25519.Sign(ed25519.PrivateKey(key), cmt.VoteSignBytes(testkit.ChainID, vote.ToProto()))
	commit := &cmt.Commit{Height: header.Height, BlockID: id, Signatures: []cmt.CommitSig{vote.CommitSig()}}
	encoded, err := (&cmt.SignedHeader{Header: header, Commit: commit}).ToProto().Marshal()
	if err != nil {
		c.t.Error(err)
	}
	return encoded
}

func (c *Chain) unfinishedOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.matcher.UnfinishedOrders(account), c.height, nil
}

// Enact commits a decree, and then blocks up to the first of its charter. The genesis must be testkit.WithOperators.
func (c *Chain) Enact(a charter.Amendment) {
	state, _ := c.Ledger()
	decree := testkit.Enact(testkit.Amend(state.Charters(), a))
	if c.Commit(testkit.Sign(testkit.Key("clerk"), unit.ID(unit.TimeOf(time.Now())+c.skew), decree)).Body.Decree == nil {
		c.t.Fatal("the decree is refused")
	}
	for range charter.NoticeOf(&c.Genesis.Rules) - 1 {
		c.CommitEmpty()
	}
	c.Commit()
}
