package node

import (
	"context"
	"flag"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/floor"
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

var cloggedFor = flag.Duration("clogged-for", 5*time.Second,
	"how long TestOneForkedLaneDoesNotStopTrading waits for a block with a cut")

// A clogger is one liar. It gives each honest validator a branch of its lane that
// nobody else has, and that is so long that a store once had no room for any other.
type clogger struct {
	engine.App
	parts           Parts
	self            unit.Validator
	orders, control mesh.Network
	apis            map[int]halyardv1connect.ExchangeClient
	branches        map[int][]*lane.Batch // by victim
	pushed          int                   // how many of a branch are admitted unasked

	armed atomic.Bool
	done  chan struct{}
}

func (c *clogger) forge(validators int) {
	// held repeats lane.limitsFor. Requests to witness bring in the rest.
	held := 2 * min(max(22*(lane.MaxBlockWork/lane.Work(validators)), lane.MaxBlockWork*3/8), lane.MaxBlockWork)
	limit := held + 2*lane.MaxBlockWork
	filler := testkit.Sign(testkit.Key("nobody"), 1, slices.Repeat([]envelope.Action{{Kind: envelope.CancelAll}}, envelope.MaxActions)...)
	contents := &lane.Contents{Envelopes: slices.Repeat([]*envelope.Envelope{filler}, 15)}
	for v := range c.apis {
		h := lane.Header{Origin: c.self, Incarnation: 1 << 50, Stamp: unit.Time(1000 + v)}
		for work := lane.Work(0); work < limit; {
			h.Number++
			b := lane.Seal(testkit.ChainID, testkit.ValidatorKey(int(c.self)), h, contents)
			c.branches[v], h.Previous, work, c.pushed = append(c.branches[v], b), b.Hash, work+b.Work(), int(held/b.Work())
		}
	}
}

// give sends batches a few at a time, watching the victim's public count of those kept.
func (c *clogger) give(v int, batches []*lane.Batch) {
	kept := func() uint64 {
		s, err := c.apis[v].GetStatus(context.Background(), connect.NewRequest(&pb.GetStatusRequest{}))
		if err != nil {
			return 0
		}
		return s.Msg.Gossip.DistinctBatches
	}
	for few := range slices.Chunk(batches, 30) {
		want := kept() + uint64(len(few))
		for try := 0; try < 400 && kept() < want; try++ {
			for _, b := range few {
				if try%40 == 0 {
					c.orders.Send(v, mesh.KindRelay, b.Raw)
				}
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func (c *clogger) each(do func(v int, branch []*lane.Batch)) {
	var all sync.WaitGroup
	for v, branch := range c.branches {
		all.Go(func() { do(v, branch) })
	}
	all.Wait()
}

// Propose uses one turn: a witness takes in whatever a proposer's cut names.
func (c *clogger) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if !c.armed.CompareAndSwap(true, false) {
		return c.App.Propose(ctx, height, round)
	}
	defer close(c.done)
	head := c.parts.Head.Load()
	time.Sleep(max(time.Until(head.Earliest().Clock()), 0) + 100*time.Millisecond)
	c.each(func(v int, branch []*lane.Batch) {
		for part := range slices.Chunk(branch[1+c.pushed:], int(lane.MaxBlockWork/branch[0].Work())+1) {
			q := witness.Request{Time: unit.TimeOf(time.Now()), Cut: slices.Clone(head.State.Cut())}
			q.Height, q.Parent, q.Cut[c.self] = head.Height+1, head.State.Root(), part[len(part)-1].Tip()
			c.control.Send(v, mesh.KindRequest, q.Append(nil))
			time.Sleep(30 * time.Millisecond)
			part = slices.Clone(part)
			slices.Reverse(part)
			c.give(v, part)
		}
	})
	// The first batch comes last. It joins the rest to the committed lane, so none is ever dropped as a stray.
	c.each(func(v int, branch []*lane.Batch) { c.give(v, branch[:1]) })
	return nil
}

// A clogging is seven validators, of which the last will clog its lane.
type clogging struct {
	*clogger
	t     *testing.T
	all   []halyardv1connect.ExchangeClient
	leave func()
}

func newClogging(t *testing.T, honest int, adjust func([]Config)) clogging {
	const n, liar = 7, 6
	configs := localNetwork(t, n)
	configs[0].Genesis.Rules.BlockInterval = unit.Second / 2
	c := &clogger{self: liar, apis: map[int]halyardv1connect.ExchangeClient{}, branches: map[int][]*lane.Batch{}, done: make(chan struct{})}
	configs[liar].Taps = Taps{
		Pardoned: configs[0].Taps.Pardoned,
		Orders:   func(m mesh.Network) mesh.Network { c.orders = m; return m },
		Control:  func(m mesh.Network) mesh.Network { c.control = m; return m },
		App:      func(app engine.App, parts Parts) engine.App { c.App, c.parts = app, parts; return c },
	}
	adjust(configs)
	w := clogging{clogger: c, t: t}
	for v, cfg := range configs {
		if v != 0 {
			cfg.Logger = slog.New(slog.DiscardHandler)
		}
		api, stop := launch(t, cfg)
		if w.all, w.leave = append(w.all, api), stop; v < honest {
			c.apis[v] = api
		}
	}
	c.forge(n)
	w.status(func(s *pb.GetStatusResponse) bool {
		return s.Height > n && time.Since(unit.Time(s.Time).Clock()) < time.Second
	})
	return w
}

func (w clogging) status(good func(*pb.GetStatusResponse) bool) *pb.GetStatusResponse {
	return await(w.t, "the status", w.all[0].GetStatus, &pb.GetStatusRequest{}, good)
}

// clog lies for one turn, and then the liar leaves for good.
func (w clogging) clog() {
	w.each(func(v int, branch []*lane.Batch) { w.give(v, branch[1:1+w.pushed]) })
	w.armed.Store(true)
	<-w.done
	w.leave()
	time.Sleep(3 * time.Second)
}

func TestOneForkedLaneDoesNotStopTrading(t *testing.T) {
	t.Parallel()
	for _, short := range []int{400, 0} {
		t.Run(map[int]string{400: "short of the bound", 0: "at the bound"}[short], func(t *testing.T) {
			w := newClogging(t, 6, func([]Config) {})
			for v, branch := range w.branches {
				w.branches[v] = branch[:len(branch)-short]
			}
			w.clog()
			before := w.status(nil)
			time.Sleep(*cloggedFor)
			if after := w.status(nil); after.Time == before.Time {
				t.Errorf("blocks %d to %d were all empty: no cut has committed for %v. The liar sent each validator %d batches of %d bytes, and has left",
					before.Height+1, after.Height, time.Since(unit.Time(after.Time).Clock()).Round(time.Second), len(w.branches[0]), len(w.branches[0][0].Raw))
			} else {
				t.Logf("the last cut is %v old", time.Since(unit.Time(after.Time).Clock()).Round(time.Millisecond))
			}
		})
	}
}

// An accomplice proposes nothing while it waits, and then a cut of its own lane alone.
type accomplice struct {
	engine.App
	witness.Lanes
	self            int
	waits, striking atomic.Bool
}

func (a *accomplice) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if a.waits.Load() {
		return nil
	}
	return a.App.Propose(ctx, height, round)
}

func (a *accomplice) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	level := a.Lanes.Choose(from, credits, room)
	if !a.striking.Load() {
		return level
	}
	cut := slices.Clone(from)
	cut[a.self] = a.Lanes.Choose(from, credits, lane.MaxBlockWork)[a.self]
	return cut
}

// Judge lets it match its own cut.
func (*accomplice) Judge(_, _ block.Cut, _ lane.Credits) error { return nil }

// FloorsAt and Claimed let it propose that cut.
func (*accomplice) FloorsAt(floor.Instant) block.Cut { return nil }
func (*accomplice) Claimed(int64) block.Cut          { return nil }

// reportPrice stands in for a validator's price feed.
func reportPrice(ctx context.Context, parts Parts, price unit.Ticks) {
	for watch.Sleep(ctx, 250*time.Millisecond) == nil {
		parts.Gossip.Report([]unit.Ticks{price})
	}
}

// sendToEach sends an envelope to some validators at once, and waits until each says that it has it.
func sendToEach(t *testing.T, apis map[int]halyardv1connect.ExchangeClient, e *envelope.Envelope, validators ...int) {
	t.Helper()
	request := &pb.SubmitRequest{Envelopes: [][]byte{e.Raw}}
	var sending sync.WaitGroup
	for _, v := range validators {
		sending.Go(func() { _, _ = apis[v].Submit(t.Context(), connect.NewRequest(request)) }) // each is asked again below
	}
	sending.Wait()
	for _, v := range validators {
		await(t, "a receipt", apis[v].Submit, request, func(r *pb.SubmitResponse) bool {
			return r.Receipts[0].Received || r.Receipts[0].Refusal.Code == "replayed"
		})
	}
}

// Two liars among seven. A cancel that every honest validator took 20 s ago must not lose to a new order.
func TestLiarsCannotHideACancelForLong(t *testing.T) {
	t.Parallel()
	const honest = 5
	a := &accomplice{self: honest}
	w := newClogging(t, honest, func(configs []Config) {
		g := configs[0].Genesis
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("thief"), Collateral: 1_000_000 * unit.USD})
		// Nothing trades without an index price. It must outlast a stall, so that only the floors protect the quote.
		g.Rules.ReportLife = 600 * unit.Second
		for v := range honest {
			configs[v].Taps.App = func(app engine.App, parts Parts) engine.App {
				go reportPrice(t.Context(), parts, 100_000)
				return app
			}
		}
		configs[a.self].Taps = Taps{
			Pardoned: configs[0].Taps.Pardoned,
			App:      func(app engine.App, _ Parts) engine.App { a.App = app; return a },
			Lanes:    func(lanes witness.Lanes) witness.Lanes { a.Lanes = lanes; return a },
		}
	})
	send := func(trader string, action envelope.Action, validators ...int) unit.ID {
		e := testkit.Sign(testkit.Key(trader), unit.ID(unit.TimeOf(time.Now())), action)
		sendToEach(t, maps.Collect(slices.All(w.all)), e, validators...)
		return e.Nonce
	}
	quote := send("ana", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, Expiry: 10_000}), 0)
	w.status(func(s *pb.GetStatusResponse) bool { return s.BookOrders == 1 })

	w.clog()
	a.waits.Store(true)
	cancelled := send("ana", envelope.Action{Kind: envelope.Cancel, Target: quote}, 0, 1, 2, 3, 4)
	time.Sleep(20 * time.Second)
	height := w.status(nil).Height
	send("thief", testkit.Place(envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_000, Size: 100, Expiry: 10_000}), a.self)
	time.Sleep(100 * time.Millisecond)
	a.striking.Store(true)
	a.waits.Store(false)
	for end := height + 16; height < end; height++ {
		if b := await(t, "a block", w.all[0].GetBlock, &pb.GetBlockRequest{Height: height + 1}, nil).Block; b.Fills > 0 {
			t.Fatalf("block %d filled the quote, in a cut made %v after all five honest validators had taken its cancel",
				b.Height, (unit.Time(b.Time) - cancelled.Time()).Duration().Round(time.Second))
		}
	}

	// The control: with no cancel, the same two accounts do trade at that price.
	a.striking.Store(false)
	send("thief", testkit.Place(envelope.Order{Side: unit.Buy, Price: 100_000, Size: 100, Expiry: 10_000}), 0)
	send("ana", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, Expiry: 10_000}), 0)
	for end := height + 16; height < end; height++ {
		if b := await(t, "a block", w.all[0].GetBlock, &pb.GetBlockRequest{Height: height + 1}, nil).Block; b.Fills > 0 {
			return
		}
	}
	t.Error("nothing can trade on this network, so the test proves nothing")
}
