package node

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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
