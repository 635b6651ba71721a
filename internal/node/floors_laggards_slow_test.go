package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A heldMesh hands over each peer's messages in order, and each when due says. It lies above the detours, so it holds up both ways.
type heldMesh struct {
	mesh.Network
	queues []chan func()
	due    func(from int, kind mesh.Kind, msg []byte) time.Time
}

func holding(t *testing.T, peers int, due func(from int, kind mesh.Kind, msg []byte) time.Time) func(mesh.Network) mesh.Network {
	return func(inner mesh.Network) mesh.Network {
		m := heldMesh{Network: inner, due: due}
		for range peers {
			queue := make(chan func(), 10_000)
			m.queues = append(m.queues, queue)
			go func() {
				for t.Context().Err() == nil {
					(<-queue)()
				}
			}()
		}
		return m
	}
}

func (m heldMesh) Handle(kind mesh.Kind, handle func(int, []byte)) {
	m.Network.Handle(kind, func(from int, msg []byte) {
		due := m.due(from, kind, msg)
		m.queues[from] <- func() {
			time.Sleep(time.Until(due))
			handle(from, msg)
		}
	})
}

// An ungivingMesh answers no pull.
type ungivingMesh struct{ mesh.Network }

func (m ungivingMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	return kind == mesh.KindRelay || m.Network.Send(to, kind, msg)
}

// An obstructor neither proposes a cut nor prevotes for any block, once it has begun.
type obstructor struct {
	engine.App
	hasBegun *atomic.Bool
}

func (o obstructor) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	return idleProposer{o.App, o.hasBegun}.Propose(ctx, height, round)
}

func (o obstructor) Check(height uint64, txs [][]byte) error {
	if o.hasBegun.Load() {
		return errors.New("obstructing")
	}
	return o.App.Check(height, txs)
}

// longestWithoutCut watches a validator for so long.
func (n *comebackNetwork) longestWithoutCut(v int, span time.Duration) (longest time.Duration) {
	cut, came := n.status(v).GetTime(), time.Now()
	for end := came.Add(span); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if newest := n.status(v).GetTime(); newest != cut {
			cut, came = newest, time.Now()
		}
		longest = max(longest, time.Since(came))
	}
	return longest
}

// Of seven, one is down, one lies and three lag, so a block needs a laggard as its witness.
// The liar gets its batches to the laggards at once, and dates them as if they had come as late as the others.
func TestALiarsLaneCannotHaveLaggardsRefuseHonestCuts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const liar, lateBy = 6, 3 * time.Second
		n := newComebackOf(t, 7)
		var hasBegun atomic.Bool
		for _, laggard := range []int{2, 3, 4} {
			n.configs[laggard].Taps.Orders = holding(t, 7, func(from int, _ mesh.Kind, _ []byte) time.Time {
				if from == liar || !hasBegun.Load() {
					return time.Now()
				}
				return time.Now().Add(lateBy)
			})
		}
		n.configs[liar].Taps.App = func(app engine.App, _ Parts) engine.App { return obstructor{app, &hasBegun} }
		n.configs[liar].Taps.Orders = func(orders mesh.Network) mesh.Network { return ungivingMesh{orders} }
		n.configs[liar].Taps.Seal = func(h lane.Header, c *lane.Contents) lane.Checked {
			h.Stamp -= unit.Time(lateBy.Microseconds())
			return lane.Checked{Batch: lane.Seal(testkit.ChainID, testkit.ValidatorKey(liar), h, c), Verdict: lane.Sound, Contents: c}
		}
		n.start(n.all()...)
		n.ready(n.all()...)
		n.stop(5)
		hasBegun.Store(true)
		time.Sleep(4 * lateBy)
		require.Less(t, n.longestWithoutCut(0, 20*time.Second), lateBy)
	})
}

// A refusalCounter counts the lines of logs that tell of a cut which was refused.
type refusalCounter struct{ atomic.Int64 }

func (c *refusalCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("refused to witness")) || bytes.Contains(line, []byte("withholding a prevote")) {
		c.Add(1)
	}
	return len(line), nil
}

// Three of seven get no orders for 10 s, and two others crash as that ends. One lane's backlog comes seconds after the rest.
func TestLaggardsThatCatchUpLaneByLaneRefuseNoCut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const cutOffFor, lateLane, lateBy = 10 * time.Second, 1, 3 * time.Second
		n := newComebackOf(t, 7)
		var mendedAt atomic.Pointer[time.Time]
		mendedAt.Store(new(time.Time))
		for _, laggard := range []int{2, 3, 4} {
			n.configs[laggard].Taps.Orders = holding(t, 7, func(_ int, kind mesh.Kind, msg []byte) time.Time {
				if b, err := lane.Parse(msg); err == nil && b.Origin == lateLane && kind != mesh.KindClaims {
					return mendedAt.Load().Add(lateBy)
				}
				return *mendedAt.Load()
			})
		}
		var refusals refusalCounter
		for v := range n.configs {
			n.configs[v].Logger = slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), &refusals), nil)).With("self", v)
		}
		n.start(n.all()...)
		n.ready(n.all()...)
		mendedAt.Store(new(time.Now().Add(cutOffFor)))
		time.Sleep(cutOffFor)
		n.stop(5, 6)
		require.Less(t, n.longestWithoutCut(0, 20*time.Second), lateBy+time.Second)
		require.Zero(t, refusals.Load(), "honest cuts were refused")
	})
}
