package node

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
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
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// sendCheapWork is a liar that runs no validator. It claims the spare budget, and keeps its lane full of sound batches
// of one envelope again and again, whose signature a validator checks only once.
func sendCheapWork(t *testing.T, cfg Config, self, honest int, seen Parts) {
	m := mesh.Config{Self: self, Key: cfg.Key, ChainID: cfg.Genesis.ChainID + "/orders", Listen: cfg.Settings.Listen.Orders}
	for v, peer := range cfg.Settings.Peers {
		key := cfg.Genesis.Validators[v].Node()
		m.Keys, m.Addresses = append(m.Keys, key[:]), append(m.Addresses, peer.Orders)
	}
	orders, err := mesh.Listen(m)
	if err != nil {
		t.Fatal(err)
	}
	orders.Start()
	t.Cleanup(func() { _ = orders.Close() })
	cancels := slices.Repeat([]envelope.Action{{Kind: envelope.CancelAll}}, envelope.MaxActions)
	filler := slices.Repeat([]*envelope.Envelope{testkit.Sign(testkit.Key("nobody"), 1, cancels...)}, 15)
	var sealed []*lane.Batch
	seal := func(c *lane.Contents) {
		h := lane.Header{Origin: unit.Validator(self), Incarnation: 1, Number: uint64(len(sealed) + 1), Stamp: unit.TimeOf(time.Now())}
		if len(sealed) > 0 {
			h.Previous = sealed[len(sealed)-1].Hash
		}
		b := lane.Seal(testkit.ChainID, cfg.Key, h, c)
		sealed = append(sealed, b)
		for v := range honest {
			orders.Send(v, mesh.KindPush, b.Raw)
		}
	}
	go func() {
		time.Sleep(time.Second)
		for tick := 0; watch.Sleep(t.Context(), 10*time.Millisecond) == nil; tick++ {
			if tick%50 == 0 {
				report := &block.Report{Validator: unit.Validator(self), Time: unit.TimeOf(time.Now()), Prices: []unit.Ticks{100_000}}
				report.Load = block.Load{Capacity: unit.MaxWork, Demand: unit.MaxWork}
				report.Signature = signature.Sign(cfg.Key, report.Message(testkit.ChainID))
				seal(&lane.Contents{Report: report})
			}
			state := seen.Head.Load().State
			waiting := lane.Work(uint64(len(sealed))-state.Cut()[self].Number) * lane.MaxBatchWork
			room := min(state.Budget().Lanes[self].Credit, 3*lane.MaxBlockWork/2) - waiting
			for range min(room/lane.MaxBatchWork, 8) {
				seal(&lane.Contents{Envelopes: filler})
			}
		}
	}()
}

// The budget is what keeps queues at the origins, where cancels go first. It cannot do that once it is more than blocks can carry.
func TestLiarsCheapWorkDoesNotRaiseTheBudgetBeyondWhatBlocksCarry(t *testing.T) {
	const n, honest = 7, 5
	configs := localNetwork(t, n)
	configs[0].Genesis.Rules.BlockInterval = genesis.DefaultRules().BlockInterval
	var seen atomic.Pointer[Parts]
	for v, cfg := range configs[:honest] {
		cfg.Logger = slog.New(slog.DiscardHandler)
		cfg.CPU = func() cputime.Reading { // its share of the process, as if it had four cores
			return cputime.Reading{Used: cputime.Used() * time.Duration(runtime.GOMAXPROCS(0)) / (4 * honest)}
		}
		cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
			if v == 0 {
				seen.Store(&parts)
			}
			go reportPrice(t.Context(), parts, 100_000)
			return app
		}
		launch(t, cfg)
	}
	for seen.Load() == nil || seen.Load().Head.Load().Height < 2*n {
		time.Sleep(50 * time.Millisecond)
	}
	parts := *seen.Load()
	// wait is how long a batch of an honest lane, sealed now, takes to commit.
	wait := func() (time.Duration, unit.Height) {
		began, from := time.Now(), parts.Head.Load()
		last := parts.Gossip.Choose(from.State.Cut(), append(lane.Credits{lane.MaxBlockWork}, make(lane.Credits, n-1)...), lane.MaxBlockWork)[0]
		for !last.Before(parts.Head.Load().State.Cut()[0]) && time.Since(began) < 20*time.Second {
			time.Sleep(5 * time.Millisecond)
		}
		return time.Since(began).Round(10 * time.Millisecond), parts.Head.Load().Height - from.Height
	}
	carried := lane.MaxBlockWork.PerSecond(configs[0].Genesis.Rules.BlockInterval)
	time.Sleep(10 * time.Second)
	calmWait, _ := wait()
	calm := parts.Head.Load().State.Budget().Total
	if calm > carried {
		t.Fatalf("control: with no liar the budget is %d", calm)
	}
	for v := honest; v < n; v++ {
		sendCheapWork(t, configs[v], v, honest, parts)
	}
	time.Sleep(25 * time.Second)
	took, blocks := wait()
	if total := parts.Head.Load().State.Budget().Total; total > carried {
		t.Errorf("2 liars of 7 raised the budget from %d to %d, where blocks carry %d. An honest batch waits %v (%d blocks), and waited %v",
			calm, total, carried, took, blocks, calmWait)
	} else {
		t.Logf("the budget went from %d to %d, and an honest batch's wait from %v to %v", calm, total, calmWait, took)
	}
}

// Gossip is cut for four seconds, in which a burst of orders comes that takes three seconds to match. Each validator
// then has its own lane's part sooner than the others'. Nothing is wrong after that, so trading must resume.
func TestTradingResumesAfterABacklogThatCameInConflictingOrders(t *testing.T) {
	t.Parallel()
	drainBacklogOnSlowHosts(t, true)
}

// This is the control: the same hosts get the same burst, all in the same order.
func TestTradingResumesAfterABacklogThatCameInOneOrder(t *testing.T) {
	t.Parallel()
	drainBacklogOnSlowHosts(t, false)
}

// A severableMesh loses what it is given while it is severed.
type severableMesh struct {
	mesh.Network
	severed *atomic.Bool
}

func (m severableMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	return m.severed.Load() || m.Network.Send(to, kind, msg)
}

func (m severableMesh) Broadcast(kind mesh.Kind, msg []byte) {
	if !m.severed.Load() {
		m.Network.Broadcast(kind, msg)
	}
}

// slowHostWork is the work that a slowHost matches in a second.
const slowHostWork = 50_000

// A slowHost makes a witness's match last in proportion to the cut's work. A witness waits for Save beside its match.
type slowHost struct{ witness.Lanes }

func (s slowHost) Save(height unit.Height, from, to block.Cut) func() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	span, _ := s.Read(ctx, from, to, 0) // The witness has just read it.
	var work lane.Work
	for _, w := range span.Work {
		work += w
	}
	matched := time.After(time.Duration(work) * time.Second / slowHostWork)
	saved := s.Lanes.Save(height, from, to)
	return func() error {
		<-matched
		return saved()
	}
}

func drainBacklogOnSlowHosts(t *testing.T, sever bool) {
	// The promise allows 15 s without a cut. After 30 s the orders would be too old to place, and cheaper than slowHost makes them.
	const validators, envelopesEach, patience = 4, 240, 25 * time.Second
	configs := localNetwork(t, validators)
	apis := make([]halyardv1connect.ExchangeClient, validators)
	parts := make([]atomic.Pointer[Parts], validators)
	var severed atomic.Bool
	for v, cfg := range configs {
		cfg.Logger = slog.New(slog.DiscardHandler)
		cfg.Taps.Orders = func(m mesh.Network) mesh.Network { return severableMesh{m, &severed} }
		cfg.Taps.Lanes = func(l witness.Lanes) witness.Lanes { return slowHost{l} }
		cfg.Taps.App = func(app engine.App, p Parts) engine.App {
			parts[v].Store(&p)
			go reportPrice(t.Context(), p, 100_000)
			return app
		}
		apis[v], _ = launch(t, cfg)
	}
	for _, api := range apis {
		await(t, "trading", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Voting && s.Height > 10 })
	}

	actions := make([]envelope.Action, 128)
	for i := range actions {
		actions[i] = testkit.Place(envelope.Order{Side: unit.Sell, Price: 101_000, Size: 100, Expiry: 10_000})
	}
	severed.Store(sever)
	began := time.Now()
	for i := range envelopesEach {
		for v := range validators {
			e := testkit.Sign(testkit.Key(fmt.Sprint("trader ", v, " ", i)), unit.ID(unit.TimeOf(time.Now())), actions...)
			for try := 0; parts[v].Load().Gossip.Publish(e) != nil && try < 20; try++ {
				time.Sleep(5 * time.Millisecond)
			}
		}
	}
	time.Sleep(4*time.Second - time.Since(began))
	severed.Store(false)
	healed := time.Now()

	backlog := func() (work lane.Work) {
		for v := range parts {
			work += parts[v].Load().Gossip.Stats().Backlog
		}
		return work
	}
	waiting, from := backlog(), parts[0].Load().Head.Load().Height
	for time.Since(healed) < patience {
		time.Sleep(100 * time.Millisecond)
		if head := parts[0].Load().Head.Load(); head.State.Time().Clock().After(healed) && backlog() < slowHostWork/10 {
			t.Logf("a backlog of %d was gone after %v", waiting, time.Since(healed).Round(time.Second))
			return
		}
	}
	head := parts[0].Load().Head.Load()
	t.Fatalf("%v after the last fault, the backlog has gone from %d to %d, which takes %.1f s to match; of %d blocks, the last %d were empty",
		patience, waiting, backlog(), float64(backlog())/slowHostWork, head.Height-from, head.Idle)
}
