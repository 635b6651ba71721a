package node

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A farMesh delivers everything 80 ms late, in order, as between two continents. Its bandwidth has no limit.
type farMesh struct {
	mesh.Network
	validators int
	line       chan farMessage
}

type farMessage struct {
	due  time.Time
	to   int
	kind mesh.Kind
	msg  []byte
}

func newFarMesh(t *testing.T, m mesh.Network, validators int) mesh.Network {
	f := farMesh{m, validators, make(chan farMessage, 1<<16)}
	go func() {
		for {
			select {
			case next := <-f.line:
				time.Sleep(time.Until(next.due))
				m.Send(next.to, next.kind, next.msg)
			case <-t.Context().Done():
				return
			}
		}
	}()
	return f
}

func (f farMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	select {
	case f.line <- farMessage{time.Now().Add(80 * time.Millisecond), to, kind, msg}:
		return true
	default:
		return false
	}
}

func (f farMesh) Broadcast(kind mesh.Kind, msg []byte) {
	for to := range f.validators {
		f.Send(to, kind, msg)
	}
}

// One liar of seven gives 7 MiB of its lane to the next proposer alone. Witnesses must pull that, 2 MiB for each round
// trip, and the timeout ends the turn before the proposer tries its fallback. It is the honest proposer that would rest.
func TestALiarsBatchesDoNotCostAnHonestProposerItsTurn(t *testing.T) {
	t.Run("control: everyone is given the batches", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { spoilCuts(t, false) })
	})
	t.Run("only the next proposer is", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { spoilCuts(t, true) })
	})
}

func spoilCuts(t *testing.T, proposerAlone bool) {
	const n, strikes, spoilBytes = 7, 6, 7 << 20
	configs := localNetwork(t, n)
	g := configs[0].Genesis
	g.Rules.BlockInterval = genesis.DefaultRules().BlockInterval
	turns := g.Turns()
	liar := turns[0]
	var orders mesh.Network
	var parts atomic.Pointer[Parts]
	var api halyardv1connect.ExchangeClient
	for v, cfg := range configs {
		cfg.Taps.Control = func(m mesh.Network) mesh.Network { return newFarMesh(t, m, n) }
		cfg.Taps.Orders = func(m mesh.Network) mesh.Network {
			if v == liar {
				orders = m
			}
			return newFarMesh(t, m, n)
		}
		cfg.Taps.App = func(app engine.App, own Parts) engine.App {
			if v == liar {
				parts.Store(&own)
			} else {
				go reportPrice(t.Context(), own, 100_000)
			}
			return app
		}
		if v != turns[1] {
			cfg.Logger = slog.New(slog.DiscardHandler)
			launch(t, cfg)
		} else {
			api, _ = launch(t, cfg)
		}
	}
	status := func(good func(*pb.GetStatusResponse) bool) *pb.GetStatusResponse {
		return await(t, "the status", api.GetStatus, &pb.GetStatusRequest{}, good)
	}
	proposerOf := func(height uint64) int {
		return int(await(t, "a block", api.GetBlock, &pb.GetBlockRequest{Height: height}, nil).Block.Proposer)
	}
	status(func(s *pb.GetStatusResponse) bool { return s.Height > 2*n })

	filler := testkit.Sign(testkit.Key("nobody"), 1, envelope.Action{Kind: envelope.CancelAll})
	contents := &lane.Contents{Envelopes: slices.Repeat([]*envelope.Envelope{filler}, 800)}
	tip := block.Tip{Incarnation: 1 << 50}
	var lost []int
	for strike := range strikes {
		var batches []*lane.Batch
		for size := 0; size < spoilBytes; size += len(batches[0].Raw) {
			h := lane.Header{Origin: unit.Validator(liar), Incarnation: tip.Incarnation, Number: tip.Number + 1, Previous: tip.Hash}
			b := lane.Seal(testkit.ChainID, testkit.ValidatorKey(liar), h, contents)
			batches, tip = append(batches, b), b.Tip()
		}
		victim := turns[1+strike%(n-1)]
		give := func(batches ...*lane.Batch) {
			for _, b := range batches {
				for v := range n {
					if v == victim || (!proposerAlone && v != liar) {
						orders.Send(v, mesh.KindPush, b.Raw)
					}
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
		// The first batch comes last, as the turn before the victim's ends. Until then nobody advertises or reads the rest.
		give(batches[1:]...)
		var turn uint64
		opensNext := func(*pb.GetStatusResponse) bool {
			open := parts.Load().Turn()
			turn = open.Height + 1
			return open.Rota.Opener(1) == victim
		}
		status(func(s *pb.GetStatusResponse) bool { return !opensNext(s) })
		status(opensNext)
		time.Sleep(100 * time.Millisecond)
		give(batches[0])
		if proposerOf(turn) != victim {
			lost = append(lost, victim)
		}
		status(func(*pb.GetStatusResponse) bool { return parts.Load().Head.Load().State.Cut()[liar] == tip })
		time.Sleep(2 * time.Second)
	}
	if t.Logf("honest proposers lost %d turns of %d", len(lost), strikes); len(lost) > strikes/3 {
		t.Errorf("one liar cost honest validators %v their turns, in %d tries", lost, strikes)
	}
}
