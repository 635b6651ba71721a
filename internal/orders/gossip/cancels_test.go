package gossip

import (
	"context"
	"crypto/ed25519"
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

// A farMesh is an instantMesh whose messages take time, and keep their order.
type farMesh struct {
	*instantMesh
	delay time.Duration
	wire  chan func()
}

func (m *farMesh) Send(to int, kind mesh.Kind, body []byte) bool {
	due := time.Now().Add(m.delay)
	m.wire <- func() {
		time.Sleep(time.Until(due))
		m.instantMesh.Send(to, kind, body)
	}
	return true
}

func (m *farMesh) Broadcast(kind mesh.Kind, body []byte) {
	for to := range m.all {
		if to != m.self {
			m.Send(to, kind, body)
		}
	}
}

// A farNetwork is seven validators. The honest ones are far apart, and seal as seldom as
// 150 do. The liars reach everyone at once, forward nothing, and serve nothing of what they advertise.
type farNetwork struct {
	*testing.T
	nodes []*Gossip
	from  block.Cut
}

const (
	farDelay   = 120 * time.Millisecond // the longest in the workloads
	secondLiar = 5
)

func newFarNetwork(t *testing.T, delay time.Duration, liars ...int) *farNetwork {
	nodes := runFar(t, relayedSize, delay, func(cfg *Config, link *farMesh) {
		cfg.SealInterval = defaultSealInterval(150)
		if cfg.Self == busyOrigin {
			cfg.DirectRate = 1
		}
		if slices.Contains(liars, int(cfg.Self)) {
			cfg.SealInterval = time.Microsecond
			link.delay = 0
			link.drops = []mesh.Kind{mesh.KindForward, mesh.KindRelay, mesh.KindServed}
		}
	})
	return &farNetwork{T: t, nodes: nodes, from: make(block.Cut, relayedSize)}
}

// runFar runs the gossip of so many validators until the test ends.
func runFar(t *testing.T, size int, delay time.Duration, configure func(*Config, *farMesh)) (nodes []*Gossip) {
	const queued = 10_000
	meshes, keys := make([]*instantMesh, size), make([]ed25519.PrivateKey, size)
	for i := range size {
		keys[i] = lanetest.Key("validator", i)
		meshes[i] = &instantMesh{self: i, all: meshes, handlers: map[mesh.Kind]func(int, []byte){}, inbox: make(chan func(), queued)}
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range size {
		link := &farMesh{instantMesh: meshes[i], delay: delay, wire: make(chan func(), queued)}
		cfg := Config{
			Genesis: genesisOf(keys), Self: unit.Validator(i), Key: keys[i], Orders: link, Control: link, Cuts: cutlogtest.Empty(), IsFirstRun: true,
		}
		configure(&cfg, link)
		g := New(cfg)
		g.Committed(0, ampleLedger(size), nil, 0)
		g.Followed(0, make(block.Cut, size))
		nodes = append(nodes, g)
		running.Go(func() { (&instantMesh{inbox: link.wire}).deliver(t.Context()) })
	}
	for i, g := range nodes {
		running.Go(func() { g.Run(t.Context()) })
		running.Go(func() { meshes[i].deliver(t.Context()) })
	}
	return nodes
}

func (net *farNetwork) publish(via int, sign func(unit.ID, int) *envelope.Envelope, actions int) {
	if err := net.nodes[via].Publish(sign(unit.ID(unit.TimeOf(time.Now())), actions)); err != nil {
		net.Fatal(err)
	}
}

// overfill has the busy validator seal more than its quota, and then waits until it has spread.
func (net *farNetwork) overfill() {
	for origin := net.nodes[busyOrigin]; origin.Stats().Backlog <= lane.MaxBlockWork/relayedSize+lane.MaxBatchWork; {
		net.publish(busyOrigin, lanetest.Cancels, 100)
		time.Sleep(time.Millisecond)
	}
	time.Sleep(5 * time.Second)
}

// commit ends a block with all that the busy validator has sealed.
func (net *farNetwork) commit() {
	net.from = net.nodes[busyOrigin].Choose(net.from, nil, lane.MaxBlockWork)
	for _, g := range net.nodes {
		g.Committed(1, ampleLedger(relayedSize).at(net.from), nil, 0)
		g.Followed(1, net.from)
	}
}

// expectCancelComesFirst has the busy validator take a cancel, and a liar a taker just too long after it.
// The liar's cut reads the taker, and all of the busy lane up to the cancel.
func (net *farNetwork) expectCancelComesFirst(meanwhile func()) {
	cut := net.nodes[busyOrigin].Choose(net.from, nil, lane.MaxBlockWork)
	tooLate := time.Now().Add(lane.LongestHiding.Duration() + time.Millisecond)
	net.publish(busyOrigin, lanetest.Cancels, 1)
	meanwhile()
	time.Sleep(time.Until(tooLate))
	net.publish(lyingRelay, lanetest.Orders, 1)
	time.Sleep(2 * tickInterval)
	cut[lyingRelay] = net.nodes[lyingRelay].Choose(net.from, nil, lane.MaxBlockWork)[lyingRelay]
	for _, v := range []int{0, 1, 2, 3, 6} {
		if _, err := net.nodes[v].Read(net.Context(), net.from, cut, busyOrigin); err != nil {
			net.Fatal(err)
		}
		if err := net.nodes[v].Judge(net.from, cut, nil); !errors.Is(err, ErrNotLevel) {
			net.Errorf("validator %d lets the taker pass the cancel: %v", v, err)
		}
	}
}

// Promise P51 counts from when the cancel came to its origin, whatever then delays it.
func TestACancelFromFarAwayIsHiddenForNoLongerThanPromised(t *testing.T) {
	for name, run := range map[string]func(*farNetwork){
		"the relay lies": func(net *farNetwork) { net.expectCancelComesFirst(func() {}) },
		"the relay has kept the batch before": func(net *farNetwork) {
			net.publish(busyOrigin, lanetest.Orders, 1)
			time.Sleep(defaultSealInterval(150) + 2*gatherTime)
			if net.nodes[busyOrigin].Stats().Entrusted != 1 {
				net.Fatal("the batch before did not go through the relay")
			}
			net.expectCancelComesFirst(func() {})
		},
		"the witnesses give way to a match as it arrives": func(net *farNetwork) {
			net.expectCancelComesFirst(func() {
				time.Sleep(defaultSealInterval(150) + farDelay - time.Millisecond)
				for _, g := range net.nodes[1:] {
					g.GiveWay()
				}
			})
		},
		"the lane has just come back within its quota": func(net *farNetwork) {
			net.overfill()
			net.commit()
			net.expectCancelComesFirst(func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { run(newFarNetwork(t, farDelay, lyingRelay, secondLiar)) })
		})
	}
}

// Otherwise the busiest lane would need an upload that no validator has.
func TestCancelsBeyondTheQuotaStillGoThroughRelays(t *testing.T) {
	const size = 60
	g, network := recorded(size)
	g.directUpload.SetBurst(0)
	for nonce := unit.ID(100); g.Stats().Backlog < 3*lane.MaxBlockWork/size; nonce += 100 {
		if err := g.Publish(lanetest.Cancels(nonce, 100)); err != nil {
			t.Fatal(err)
		}
		g.seal(true)
	}
	var direct lane.Work
	for _, m := range slices.DeleteFunc(network.sent, func(m message) bool { return m.kind != mesh.KindPush }) {
		b, err := lane.Parse(m.body)
		if err != nil {
			t.Fatal(err)
		}
		direct += b.Work()
	}
	if quota := lane.MaxBlockWork / size; direct > quota || direct < quota-lane.MaxBatchWork {
		t.Errorf("%d of work went straight to every peer; want about the quota, %d", direct, quota)
	}
}

// A liar gives a batch to one witness alone, at the worst moment. The proposer must have it before that witness insists.
func TestABatchThatOneValidatorHoldsSpreadsWithinTheTolerance(t *testing.T) {
	for phase := range advertTicks {
		bubble.Test(t, func(t *testing.T) {
			const holder, liar = 1, 6
			net := newFarNetwork(t, 80*time.Millisecond)
			time.Sleep(5*time.Second + time.Duration(phase)*tickInterval)
			secret := originOf(liar).Next(1)
			net.nodes[holder].onBatch(liar, lane.Direct, secret.Raw)
			time.Sleep(lane.LevelTolerance.Duration())
			for v, g := range net.nodes[:liar] {
				if g.Choose(net.from, nil, lane.MaxBlockWork)[liar] != secret.Tip() {
					t.Errorf("validator %d lacks it, at phase %d of the adverts", v, phase)
				}
			}
		})
	}
}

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
			Orders: meshes[i], Control: meshes[i], SealInterval: 10 * time.Millisecond, Cuts: cutlogtest.Empty(), IsFirstRun: true,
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
