package node

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A postdater is validator 0 of four. Once, it proposes a cut that is dated ahead, with its own signature and that of
// validator 1. An honest validator 1 gives that signature whenever its clock is that far ahead.
type postdater struct {
	engine.App
	parts    Parts
	genesis  *genesis.Genesis
	ahead    time.Duration
	proposed *atomic.Bool
}

func (p postdater) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if height < 10 || p.proposed.Load() {
		return p.App.Propose(ctx, height, round)
	}
	head := p.parts.Head.Load()
	_, _ = p.parts.Replica.Position.Await(ctx, func(at replica.Position) bool { return at.At(head.Height) })
	cut := head.State.Cut()
	span, err := p.parts.Gossip.Read(ctx, cut, cut, 0)
	if err != nil {
		return nil
	}
	when := max(unit.TimeOf(time.Now().Add(p.ahead)), head.Earliest())
	matched, err := p.parts.Replica.Try(head.State.Root(), replica.InputOf(unit.Height(height), when, cut, span))
	if err != nil {
		return nil
	}
	p.proposed.Store(true)
	return testkit.Certify(p.genesis, matched.Header, matched.Body).Txs()
}

// "Trading goes on" while at most f lie and f+1 honest validators with current books have clocks that agree. Here one of
// four lies once, and one other's clock is wrong for that moment. From then on nobody lies, and every clock is right.
func TestOneLiarAndOneWrongClockDoNotStopTradingForGood(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"control": 100 * time.Millisecond, "a year ahead": 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configs := localNetwork(t, 4)
			var proposed atomic.Bool
			configs[0].Taps.App = func(app engine.App, parts Parts) engine.App {
				return postdater{app, parts, configs[0].Genesis, ahead, &proposed}
			}
			for _, cfg := range configs[:3] {
				launch(t, cfg)
			}
			honest, _ := launch(t, configs[3])
			await(t, "the postdated cut", honest.GetStatus, &pb.GetStatusRequest{}, func(*pb.GetStatusResponse) bool { return proposed.Load() })

			const patience = 20 * time.Second
			time.Sleep(2 * time.Second)
			since := time.Now()
			for {
				answer, err := honest.GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{}))
				if err != nil {
					t.Fatal(err)
				}
				cutTime := time.UnixMicro(answer.Msg.Time)
				if cutTime.After(since) && time.Until(cutTime) < time.Second {
					return // a new cut has committed, at the true time
				}
				if time.Since(since) > patience {
					t.Fatalf("no cut has committed for %v: the ledger's time is %v ahead of every clock, and the next cut must be later still",
						patience, time.Until(cutTime).Round(time.Hour))
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}
