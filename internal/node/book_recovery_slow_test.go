package node

import (
	"context"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every validator crashes a dozen blocks after a reset of the book, before its ledger has next been written.
// Three of the four come back. They must trade again, after another reset if their saved books are gone.
func TestTradingResumesAfterACrashOfAllJustAfterAReset(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { stopAllJustAfterAReset(t, true, fate) })
}

// This is the control: they stop in good order, which writes the ledger.
func TestTradingResumesAfterAStopOfAllJustAfterAReset(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { stopAllJustAfterAReset(t, false, fate) })
}

// ledgerLostInACrash leaves on disk what a crash would: the engine's blocks, and the ledger from before the reset.
// The ledger is written once in 16 blocks, so a crash can always cost it that many.
type ledgerLostInACrash struct {
	engine.App
	parts   Parts
	crashes bool
	resetAt *atomic.Uint64
}

func (a ledgerLostInACrash) Commit() error {
	if head := a.parts.Head.Load(); replica.StartsEmpty(head.State) {
		a.resetAt.CompareAndSwap(0, uint64(head.Height))
	}
	if a.crashes && a.resetAt.Load() != 0 {
		return nil
	}
	return a.App.Commit()
}

func stopAllJustAfterAReset(t *testing.T, crashes bool, fate booksFate) {
	const validators, patience = 4, 45 * time.Second
	configs := localNetwork(t, validators)
	apis := make([]halyardv1connect.ExchangeClient, validators)
	stops := make([]func(), validators)
	start := func(count int, wrap func(engine.App, Parts) engine.App) time.Time {
		for v, cfg := range configs[:count] {
			cfg.Logger = slog.New(slog.DiscardHandler)
			cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
				go reportPrice(t.Context(), parts, 100_000)
				return wrap(app, parts)
			}
			apis[v], stops[v] = launch(t, cfg)
		}
		return time.Now()
	}
	stopAll := func() {
		done := make(chan struct{})
		for _, stop := range stops {
			go func() { stop(); done <- struct{}{} }()
		}
		for range stops {
			<-done
		}
	}
	unchanged := func(app engine.App, _ Parts) engine.App { return app }
	cutAfter := func(s *pb.GetStatusResponse, moment time.Time) bool {
		return unit.Time(s.GetTime()).Clock().After(moment)
	}

	began := start(validators, unchanged)
	await(t, "trading", apis[0].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 10 && cutAfter(s, began) })
	stopAll()
	booksRemoved.befall(t, configs...)

	var resetAt atomic.Uint64
	start(validators, func(app engine.App, parts Parts) engine.App { return ledgerLostInACrash{app, parts, crashes, &resetAt} })
	await(t, "twelve blocks after the reset", apis[0].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool {
		return resetAt.Load() != 0 && s.BookHeight >= resetAt.Load()+12
	})
	stopAll()
	fate.befall(t, configs...)

	restarted := start(validators-1, unchanged)
	var last *pb.GetStatusResponse
	for time.Since(restarted) < patience {
		time.Sleep(100 * time.Millisecond)
		answer, err := apis[0].GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{}))
		if err != nil {
			continue
		}
		if last = answer.Msg; cutAfter(last, restarted) {
			t.Logf("trading resumed after %v", time.Since(restarted).Round(time.Second))
			return
		}
	}
	t.Fatalf("three of four validators have been up for %v, and no block has had a cut; the chain is at height %d, has_book is %v, and that book is at height %d, where the reset was at %d",
		patience, last.GetHeight(), last.GetHasBook(), last.GetBookHeight(), resetAt.Load())
}

// Three of four validators restart while the fourth keeps the only book. Those that are up are then a quorum, so
// trading must go on, with that book or with a reset one.
func TestTradingResumesWithOneBookLeftAndOneValidatorDown(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { restartAroundTheOnlyBook(t, 2, fate) })
}

// This is the control: all three come back, and so they are a quorum without a book.
func TestTradingResumesWithOneBookLeftAndNoValidatorDown(t *testing.T) {
	t.Parallel()
	withAndWithoutSavedBooks(t, func(t *testing.T, fate booksFate) { restartAroundTheOnlyBook(t, 3, fate) })
}

func restartAroundTheOnlyBook(t *testing.T, returning int, fate booksFate) {
	const validators, keeper, patience = 4, 3, 45 * time.Second
	configs := localNetwork(t, validators)
	apis := make([]halyardv1connect.ExchangeClient, validators)
	stops := make([]func(), validators)
	for v := range configs {
		configs[v].Logger = slog.New(slog.DiscardHandler)
		configs[v].Taps.App = func(app engine.App, parts Parts) engine.App {
			go reportPrice(t.Context(), parts, 100_000)
			return app
		}
		apis[v], stops[v] = launch(t, configs[v])
	}
	quote := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, Expiry: 10_000})
	await(t, "prices", apis[keeper].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 10 })
	signed := testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), quote)
	await(t, "a receipt", apis[keeper].Submit, &pb.SubmitRequest{Envelopes: [][]byte{signed.Raw}},
		func(r *pb.SubmitResponse) bool { return isReceived(r.Receipts[0]) })
	for _, api := range apis {
		await(t, "the quote", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.BookOrders == 1 })
	}

	for v := range keeper {
		stops[v]()
	}
	fate.befall(t, configs[:keeper]...)
	for v := range returning {
		launch(t, configs[v])
	}
	restarted := time.Now()

	var last *pb.GetStatusResponse
	for time.Since(restarted) < patience {
		time.Sleep(100 * time.Millisecond)
		answer, err := apis[0].GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{}))
		if err != nil {
			continue
		}
		last = answer.Msg
		if last.HasBook && unit.Time(last.Time).Clock().After(restarted) { // Time is that of the last cut.
			t.Logf("trading resumed after %v", time.Since(restarted).Round(time.Second))
			return
		}
	}
	t.Fatalf("%d of %d validators have been up for %v, and no block has had a cut; the chain is at height %d, and has_book is %v",
		returning+1, validators, patience, last.GetHeight(), last.GetHasBook())
}

// A jump makes the saved book useless. The book that is fetched afterwards must take its place on the disk.

func TestTheBookOfAValidatorThatJumpedOutlivesARestartOfAll(t *testing.T) {
	restartAfterAJump(t, 0, 1)
}

func TestTheBookOfAValidatorThatJumpedIsEnoughByItself(t *testing.T) {
	restartAfterAJump(t, 0, 1, 2)
}

// The book of validator 3 goes to validator 0 as a copy. All the others then lose theirs again.
func TestABookThatCameAsACopyIsEnoughByItself(t *testing.T) {
	n := newComebackNetwork(t)
	for v := range n.configs {
		withholdVotes(&n.configs[v])
	}
	n.start(everyValidator...)
	n.ready(everyValidator...)
	orders := n.placeOneOfEach()
	n.requireOrders(orders, 3)

	// Validator 1 asks for a book but fetches none, and so cannot be the second to vouch for a checkpoint.
	n.stop(everyValidator...)
	booksRemoved.befall(t, n.configs[:3]...)
	n.configs[1].Taps.Control = func(m mesh.Network) mesh.Network {
		return stingyMesh{m, []mesh.Kind{mesh.KindCopyGet, mesh.KindGet, mesh.KindBookless}}
	}
	n.start(0, 1, 3)
	n.requireOrders(orders, 0)

	n.stop(everyValidator...)
	n.configs[1].Taps.Control = nil
	booksRemoved.befall(t, n.configs[1], n.configs[3])
	n.start(everyValidator...)
	n.requireOrders(orders, everyValidator...)
}

// withholdVotes keeps a validator's votes for snapshots out of its lane.
func withholdVotes(cfg *Config) {
	chainID, key := cfg.Genesis.ChainID, cfg.Key
	cfg.Taps.Seal = func(h lane.Header, c *lane.Contents) lane.Checked {
		c.Vote = nil
		return lane.Checked{Batch: lane.Seal(chainID, key, h, c), Verdict: lane.Sound, Contents: c}
	}
}

// restartAfterAJump has validator 3 jump. All then stop, some lose their saved books, and every order must come back.
func restartAfterAJump(t *testing.T, losers ...int) {
	n := newComebackNetwork(t)
	for v := range n.configs {
		withholdVotes(&n.configs[v])
	}
	n.start(everyValidator...)
	n.ready(everyValidator...)
	n.do(0, "ana", comebackQuote(), "resting")
	n.pass(3, 3)
	n.stop(3)
	n.placeOneOfEach()
	placedBy := n.status(0).GetHeight()
	n.pass(0, 40)

	var landedOn atomic.Uint64 // the height at which its last life began
	usual := n.configs[3]
	n.configs[3] = jumping(usual)
	n.configs[3].Settings.StateSyncAfter = 8
	slowAtFirst := n.configs[3].Taps.App
	n.configs[3].Taps.App = func(app engine.App, parts Parts) engine.App {
		height, _ := app.Last()
		landedOn.Store(height)
		return slowAtFirst(app, parts)
	}
	n.start(3)
	n.setUp("a jump", func() bool { return landedOn.Load() > placedBy })
	n.ready(3)
	n.do(0, "ana", comebackQuote(), "resting")
	orders := n.openOrders(0)
	n.requireOrders(orders, 3)

	n.stop(everyValidator...)
	n.configs[3] = usual
	n.neverSeek(3)
	for _, v := range losers {
		booksRemoved.befall(t, n.configs[v])
	}
	n.start(everyValidator...)
	n.requireOrders(orders, everyValidator...)
}

// The first anchor that needs the word of f+1 is that of this height.
const firstSignedAnchor = "256"

// Three validators of four lose their books, and one of those stays down. The fourth's book must become everyone's,
// with what happened before its anchor and since. If its copy is false, the book must be reset instead.
func TestOneHonestBookIsEnough(t *testing.T) {
	const holder = 3
	for name, c := range map[string]struct {
		mishap func(n *comebackNetwork, anchorBook string)
		reset  bool
	}{
		"the holder never stops": {mishap: func(*comebackNetwork, string) {}},
		"the holder restarts too": {mishap: func(n *comebackNetwork, _ string) {
			n.stop(holder)
			n.start(holder)
		}},
		"the others lose all their data, and have to jump": {mishap: func(n *comebackNetwork, _ string) { n.wipe(0, 1, 2) }},
		"the holder's anchor is not the one that was signed": {reset: true, mishap: func(n *comebackNetwork, anchorBook string) {
			book, err := os.ReadFile(anchorBook)
			if err != nil {
				n.t.Fatal(err)
			}
			book[len(book)/2]++
			if err := os.WriteFile(anchorBook, book, 0o600); err != nil {
				n.t.Fatal(err)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			for v := range n.configs {
				n.configs[v].Record = n.configs[v].RecordPath() // It is kept with the keys, so it outlives the data.
			}
			n.configs[holder].Settings.KeepBlocks = 128
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			before := n.do(holder, "ana", comebackQuote(), "resting")
			cancelled := n.do(holder, "ana", comebackQuote(), "resting")

			anchors := filepath.Join(n.configs[holder].Dir, bookDir, anchorDir)
			n.setUp("a proven anchor", func() bool {
				certificate, _ := os.ReadFile(filepath.Join(anchors, "certificate"))
				height, _ := binary.Uvarint(certificate)
				return height > 0
			})
			since := n.do(holder, "ana", comebackQuote(), "resting")
			n.do(holder, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(cancelled.Id)}, "cancelled")
			n.pass(holder, 8)

			n.stop(0, 1, 2)
			booksRemoved.befall(t, n.configs[:holder]...)
			c.mishap(n, filepath.Join(anchors, firstSignedAnchor+".book"))
			n.start(0, 1)
			time.Sleep(time.Second)
			began := time.Now()
			if !n.trades(holder, 60*time.Second) {
				t.Fatalf("trading has not resumed:%s", n.describe(0, 1, holder))
			}
			t.Logf("trading resumed after %v", time.Since(began).Round(time.Second))

			n.ready(0, 1, holder)
			want := []uint64{before.Id, since.Id}
			if c.reset {
				want = nil
			}
			for _, v := range []int{0, 1, holder} {
				var open []uint64
				question := &pb.GetOpenOrdersRequest{Account: testkit.Address("ana").String()}
				for _, o := range await(t, "the open orders", n.apis[v].GetOpenOrders, question, nil).Orders {
					open = append(open, o.Id)
				}
				slices.Sort(open)
				if !slices.Equal(open, want) {
					t.Errorf("validator %d has the orders %v, want %v", v, open, want)
				}
			}
		})
	}
}

// A stingyMesh sends no message of some kinds.
type stingyMesh struct {
	mesh.Network
	withheld []mesh.Kind
}

func (m stingyMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	return slices.Contains(m.withheld, kind) || m.Network.Send(to, kind, msg)
}

func (m stingyMesh) Broadcast(kind mesh.Kind, msg []byte) {
	if !slices.Contains(m.withheld, kind) {
		m.Network.Broadcast(kind, msg)
	}
}

// A lateMesh passes on signed checkpoints only when their other signers have ceased to offer them.
type lateMesh struct {
	mesh.Network
	parts *atomic.Pointer[Parts]
}

func (m lateMesh) Broadcast(kind mesh.Kind, msg []byte) {
	const delay = 32 // blocks, in which four more checkpoints are written
	if kind != mesh.KindCertified {
		m.Network.Broadcast(kind, msg)
		return
	}
	head := m.parts.Load().Head
	due := head.Load().Height + delay
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if _, err := head.Await(ctx, func(h voter.Head) bool { return h.Height >= due }); err == nil {
			m.Network.Broadcast(kind, msg)
		}
	}()
}

// Two validators of four lose their books. A liar has one, and witnesses with the last honest holder, so trading goes
// on. It vouches to nobody, and offers a copy that it never sends. The two must get the book all the same.
func TestALiarCannotKeepOthersFromTheLastHonestBook(t *testing.T) {
	const liar, holder = 2, 3
	mean := []mesh.Kind{mesh.KindOffer, mesh.KindChunk, mesh.KindCopyChunk, mesh.KindAnchor}
	silent := slices.Concat(mean, []mesh.Kind{mesh.KindCertified})
	for name, c := range map[string]struct {
		withheld []mesh.Kind
		protocol genesis.Protocol
		votes    bool
	}{
		"it votes, and gives nothing": {mean, genesis.Protocol4, true},
		"it votes for nothing":        {mean, genesis.Protocol4, false},

		"it signs a checkpoint for the holder alone":                 {withheld: silent, protocol: genesis.Protocol3},
		"it signs nothing":                                           {withheld: slices.Concat(silent, []mesh.Kind{mesh.KindAttestation}), protocol: genesis.Protocol3},
		"it passes on signed checkpoints late, and never sends them": {withheld: slices.Concat(mean, []mesh.Kind{mesh.KindAttestation}), protocol: genesis.Protocol3},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.configs[liar].Genesis.Upgrade.Founding = c.protocol // All share the genesis.
			if !c.votes {
				withholdVotes(&n.configs[liar])
			}
			var liarsParts atomic.Pointer[Parts]
			n.configs[liar].Taps.App = func(app engine.App, parts Parts) engine.App {
				liarsParts.Store(&parts)
				return app
			}
			stingy := func(m mesh.Network) mesh.Network { return stingyMesh{lateMesh{m, &liarsParts}, c.withheld} }
			n.configs[liar].Taps.Control, n.configs[liar].Taps.Orders = stingy, stingy
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.do(holder, "ana", comebackQuote(), "resting")

			n.stop(0, 1)
			booksRemoved.befall(t, n.configs[:liar]...)
			n.start(0, 1)
			began := time.Now()
			for v := range liar {
				if !comebackWithin(90*time.Second, func() bool { return n.status(v).GetHasBook() }) {
					t.Fatalf("validator %d has had no book for 90 s:%s", v, n.describe(0, 1, holder))
				}
				if orders := n.status(v).GetBookOrders(); orders != 1 {
					t.Errorf("validator %d's book has %d orders, want 1", v, orders)
				}
			}
			t.Logf("both had the book after %v", time.Since(began).Round(time.Second))
			if !n.trades(holder, 15*time.Second) {
				t.Errorf("trading has not resumed:%s", n.describe(0, 1, holder))
			}
		})
	}
}
