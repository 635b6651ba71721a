package gossip

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An instantMesh is one validator's end of a mesh that has no sockets and no delay, and so runs on a fake clock.
type instantMesh struct {
	recorder
	self     int
	all      []*instantMesh
	handlers map[mesh.Kind]func(int, []byte)
	inbox    chan func()
	drops    []mesh.Kind // what it does not send
}

func (m *instantMesh) Handle(kind mesh.Kind, handler func(int, []byte)) { m.handlers[kind] = handler }

func (m *instantMesh) Send(to int, kind mesh.Kind, body []byte) bool {
	if !slices.Contains(m.drops, kind) {
		peer := m.all[to]
		peer.inbox <- func() { peer.handlers[kind](m.self, body) }
	}
	return true
}

func (m *instantMesh) Broadcast(kind mesh.Kind, body []byte) {
	for to := range m.all {
		if to != m.self {
			m.Send(to, kind, body)
		}
	}
}

func (m *instantMesh) deliver(ctx context.Context) {
	for {
		select {
		case handle := <-m.inbox:
			handle()
		case <-ctx.Done():
			return
		}
	}
}

// The validators of these tests. The liar is the busy lane's first choice of a relay.
const (
	relayedSize = 7
	busyOrigin  = 0
	lyingRelay  = 4
)

// runRelayed runs the validators' gossip until the test ends. The liar sends no message of the given kinds.
func runRelayed(t *testing.T, drops ...mesh.Kind) []*Gossip {
	meshes, nodes := make([]*instantMesh, relayedSize), make([]*Gossip, relayedSize)
	for i := range nodes {
		meshes[i] = &instantMesh{self: i, all: meshes, handlers: map[mesh.Kind]func(int, []byte){}, inbox: make(chan func(), 1000)}
		cfg := Config{
			Genesis: testkit.Genesis(relayedSize, 1), Self: unit.Validator(i), Key: testkit.ValidatorKey(i),
			Orders: meshes[i], Control: meshes[i], SealInterval: 10 * time.Millisecond, Cuts: cutlogtest.Empty(),
		}
		if i == busyOrigin {
			cfg.DirectRate = 1
		}
		nodes[i] = New(cfg)
		nodes[i].Committed(0, ampleLedger(relayedSize), nil, 0)
		nodes[i].Followed(0, make(block.Cut, relayedSize))
	}
	meshes[lyingRelay].drops = drops
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, g := range nodes {
		running.Go(func() { g.Run(t.Context()) })
		running.Go(func() { meshes[i].deliver(t.Context()) })
	}
	return nodes
}

// expectCancelComesFirst has the busy validator take a cancel, and the liar a taker too long after it. The liar then
// proposes a cut of its own lane alone, which needs one honest witness beside the liars.
func expectCancelComesFirst(t *testing.T, nodes []*Gossip) {
	const gap = lane.LongestHiding + 100*unit.Millisecond
	publish := func(via int, sign func(unit.ID, int) *envelope.Envelope) {
		if err := nodes[via].Publish(sign(unit.ID(unit.TimeOf(time.Now())), 1)); err != nil {
			t.Fatal(err)
		}
	}
	publish(busyOrigin, lanetest.Cancels)
	time.Sleep(gap.Duration())
	publish(lyingRelay, lanetest.Orders)
	time.Sleep(2 * tickInterval)
	synctest.Wait()

	from, cut := make(block.Cut, relayedSize), make(block.Cut, relayedSize)
	cut[lyingRelay] = nodes[lyingRelay].Choose(from, nil, lane.MaxBlockWork)[lyingRelay]
	span, err := nodes[lyingRelay].Read(t.Context(), from, cut, lyingRelay)
	if err != nil || len(span.Envelopes) != 1 {
		t.Fatalf("the cut reads %d envelopes, and not the taker alone: %v", len(span.Envelopes), err)
	}
	for v, witness := range nodes {
		if v == lyingRelay {
			continue
		}
		if witness.Choose(from, nil, lane.MaxBlockWork)[busyOrigin] == from[busyOrigin] {
			t.Fatalf("validator %d never got the cancel", v)
		}
		if err := witness.Judge(from, cut, nil); !errors.Is(err, ErrNotLevel) {
			t.Errorf("validator %d lets a taker pass a cancel that came %v before it: %v", v, gap.Duration(), err)
		}
	}
}

func TestACancelThatIsRelayedCannotBeHidden(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { expectCancelComesFirst(t, runRelayed(t)) })
}

// A pull would bring the cancel at least leadGrace after it was sent, and witnesses would count its age from then.
func TestALyingRelayCannotHideACancelForLonger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { expectCancelComesFirst(t, runRelayed(t, mesh.KindForward)) })
}
