package node

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A rowOfTurns is a network with the default deadlines and block interval, in which some validators do not run at all.
type rowOfTurns struct {
	t       *testing.T
	configs []Config
	turns   []int
	apis    map[int]halyardv1connect.ExchangeClient
	parts   []atomic.Pointer[Parts]
}

func newRowOfTurns(t *testing.T, n int) *rowOfTurns {
	w := &rowOfTurns{t: t, configs: localNetwork(t, n), apis: map[int]halyardv1connect.ExchangeClient{}, parts: make([]atomic.Pointer[Parts], n)}
	g := w.configs[0].Genesis
	g.Rules.BlockInterval, g.Rules.HaltGap = genesis.DefaultRules().BlockInterval, genesis.DefaultRules().HaltGap
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("thief"), Collateral: 1_000_000 * unit.USD})
	w.turns = g.Turns()
	return w
}

// run starts all but the idlers, and waits until they trade.
func (w *rowOfTurns) run(idlers []int) {
	for v, cfg := range w.configs {
		if slices.Contains(idlers, v) {
			continue
		}
		inner := cfg.Taps.App
		cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
			w.parts[v].Store(&parts)
			go reportPrice(w.t.Context(), parts, 100_000)
			if inner != nil {
				return inner(app, parts)
			}
			return app
		}
		if v != w.turns[0] {
			cfg.Logger = slog.New(slog.DiscardHandler)
		}
		w.apis[v], _ = launch(w.t, cfg)
	}
	w.status(func(s *pb.GetStatusResponse) bool {
		return int(s.Height) > len(w.turns) && time.Since(unit.Time(s.Time).Clock()) < time.Second
	})
}

func (w *rowOfTurns) status(good func(*pb.GetStatusResponse) bool) *pb.GetStatusResponse {
	return await(w.t, "the status", w.apis[w.turns[0]].GetStatus, &pb.GetStatusRequest{}, good)
}

// showUp has idlers open their control connections, just after the first validator's turn. All that they
// say is that they are there for their turns, and so they are waited for.
func (w *rowOfTurns) showUp(idlers []int) {
	w.status(func(s *pb.GetStatusResponse) bool { return int(s.Height)%len(w.turns) == 1 })
	for _, v := range idlers {
		cfg := w.configs[v]
		m := mesh.Config{Self: v, Key: cfg.Key, ChainID: cfg.Genesis.ChainID + "/control", Listen: cfg.Settings.Listen.Control}
		for u, peer := range cfg.Settings.Peers {
			key := cfg.Genesis.Validators[u].Node()
			m.Keys, m.Addresses = append(m.Keys, key[:]), append(m.Addresses, peer.Control)
		}
		control, err := mesh.Listen(m)
		if err != nil {
			w.t.Fatal(err)
		}
		control.Start()
		w.t.Cleanup(func() { _ = control.Close() })
		go func() {
			for watch.Sleep(w.t.Context(), 300*time.Millisecond) == nil {
				control.Broadcast(mesh.KindAdvert, nil)
			}
		}()
	}
}

// Nine of 28 validators are heard from and never propose. The checker's promise `trading` allows 15 s without a cut.
func TestLiarsWithTurnsInARowDoNotStopTradingForLong(t *testing.T) {
	const n, liars = 28, 9
	for _, c := range []struct {
		name  string
		apart int
	}{{"control: every third turn", 3}, {"in a row", 1}} {
		t.Run(c.name, func(t *testing.T) {
			w := newRowOfTurns(t, n)
			var idlers []int
			for i := range liars {
				idlers = append(idlers, w.turns[n-1-i*c.apart])
			}
			w.run(idlers)
			w.showUp(idlers)

			var longest time.Duration
			first := w.status(nil).Height
			w.status(func(s *pb.GetStatusResponse) bool {
				longest = max(longest, time.Since(unit.Time(s.Time).Clock()))
				return s.Height > first+n
			})
			if t.Logf("the longest wait for a cut was %v", longest.Round(100*time.Millisecond)); longest > 15*time.Second {
				t.Errorf("%d liars of %d stopped trading for %v", liars, n, longest.Round(time.Second))
			}
		})
	}
}

// A cutKeeper is the two liars at the ends of a row. The first has a cut witnessed and does not propose it. The last does.
// The later rounds go by lots, so their proposers all stand in for the row: they offer nothing until keptFor has passed.
type cutKeeper struct {
	armed atomic.Bool
	taker func()
	kept  atomic.Pointer[keptCut] // nil once it has been offered
	held  chan struct{}           // closed once the cut is kept
}

type keptCut struct {
	txs   [][]byte
	since time.Time
}

const keptFor = 6 * time.Second

type cutKeeperLanes struct {
	witness.Lanes
	*cutKeeper
}

func (l cutKeeperLanes) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	if l.armed.Load() {
		l.taker() // for every cut, since one may be given up
	}
	return l.Lanes.Choose(from, credits, room)
}

type cutKeeperApp struct {
	engine.App
	*cutKeeper
	first bool
}

func (a cutKeeperApp) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if kept := a.kept.Load(); kept != nil {
		if time.Since(kept.since) >= keptFor && a.kept.CompareAndSwap(kept, nil) {
			return kept.txs
		}
		<-ctx.Done()
		return nil
	}
	txs := a.App.Propose(ctx, height, round)
	if !a.first || headerOf(txs).Fills.Count == 0 || !a.armed.CompareAndSwap(true, false) {
		return txs
	}
	a.kept.Store(&keptCut{txs, time.Now()})
	close(a.held)
	<-ctx.Done()
	return nil
}

// The first liar of a row has a cut witnessed in which its taker meets a quote. The maker then gives its cancel to every
// honest validator, and the last liar commits the cut. It would not have, had the price moved the other way.
// Witnesses allow a cut to be 3 s old, and a gap of 5 s makes blocks cancel-only, but neither rule sees this wait.
func TestLiarsCannotCommitACutLongAfterItWasWitnessed(t *testing.T) {
	const n, liars = 25, 8
	w := newRowOfTurns(t, n)
	row := w.turns[n-liars:]
	first, idlers := row[0], row[1:liars-1]
	sign := func(trader string, action envelope.Action) *envelope.Envelope {
		return testkit.Sign(testkit.Key(trader), unit.ID(unit.TimeOf(time.Now())), action)
	}
	k := &cutKeeper{held: make(chan struct{})}
	k.taker = func() {
		taker := testkit.Place(envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_000, Size: 100, Expiry: 10_000})
		if err := w.parts[first].Load().Gossip.Publish(sign("thief", taker)); err != nil {
			t.Error(err)
		}
		time.Sleep(120 * time.Millisecond)
	}
	w.configs[first].Taps.Lanes = func(lanes witness.Lanes) witness.Lanes { return cutKeeperLanes{lanes, k} }
	for v := range w.configs {
		w.configs[v].Taps.App = func(app engine.App, _ Parts) engine.App { return cutKeeperApp{app, k, v == first} }
	}
	w.run(idlers)
	send := func(e *envelope.Envelope, validators ...int) { sendToEach(t, w.apis, e, validators...) }
	quote := sign("ana", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 10_000, Expiry: 10_000}))
	send(quote, w.turns[0])
	w.status(func(s *pb.GetStatusResponse) bool { return s.BookOrders == 1 })

	w.showUp(idlers)
	k.armed.Store(true)
	select {
	case <-k.held:
	case <-time.After(2 * time.Minute):
		t.Fatal("the test could not be set up: the first liar made no block with a fill")
	}
	height := w.status(nil).Height
	send(sign("ana", envelope.Action{Kind: envelope.Cancel, Target: quote.Nonce}), w.turns[:n-liars]...)
	cancelled := time.Now()

	for end := height + 3; height < end; height++ {
		b := await(t, "a block", w.apis[w.turns[0]].GetBlock, &pb.GetBlockRequest{Height: height + 1}, nil).Block
		if waited := time.Since(cancelled); b.Fills > 0 && waited > 5*time.Second {
			t.Fatalf("block %d filled the quote, and committed %v after all %d honest validators had taken its cancel",
				b.Height, waited.Round(time.Second), n-liars)
		}
	}
	if k.kept.Load() != nil {
		t.Error("the test could not be set up: the kept cut was never offered")
	}
}
