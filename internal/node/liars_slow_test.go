package node

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A dripPlot is what the liars share. Inside each runs an honest validator, whose messages they filter.
type dripPlot struct {
	validators       int
	liars            []int
	proposer, origin int // two of the liars
	holder           int // the one honest validator that is shown the cut, and passes it on
	mute             int // is shown it too, since a block needs two, but none of its batches gets through
	drips            bool

	orders []mesh.Network // by liar, as they are before the filter
	parts  []atomic.Pointer[Parts]

	mu      sync.Mutex
	secret  map[block.Tip]*lane.Batch
	strike  func(from block.Cut) block.Cut // gives the proposer's next cut, once
	stretch atomic.Pointer[lane.Want]      // the secret part of the origin's lane
}

func (p *dripPlot) isLiar(v int) bool { return slices.Contains(p.liars, v) }

// committed reports whether a block has taken the secret batches, as far as any liar knows.
func (p *dripPlot) committed() bool {
	secret := p.stretch.Load()
	return secret != nil && slices.ContainsFunc(p.liars, func(v int) bool {
		return p.parts[v].Load().Head.Load().State.Cut()[p.origin] == secret.To
	})
}

// A dripMesh is one liar's end of a mesh.
type dripMesh struct {
	mesh.Network
	*dripPlot
	self int
}

func (m dripMesh) Broadcast(kind mesh.Kind, msg []byte) {
	for to := range m.validators {
		m.Send(to, kind, msg)
	}
}

func (m dripMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	if m.stretch.Load() == nil || m.isLiar(to) {
		return m.Network.Send(to, kind, msg)
	}
	switch kind {
	case mesh.KindRelay, mesh.KindServed, mesh.KindOffer:
		return true
	case mesh.KindRequest:
		if m.committed() || (m.self == m.proposer && to != m.holder && to != m.mute) {
			return true
		}
	case mesh.KindAdvert:
		// It has no book, but says that it has read the batches of every block back from its disk.
		r := wire.NewReader(msg)
		for range 3 {
			wire.Uint[unit.Height](r)
		}
		if m.committed() {
			msg = append(wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, uint64(1)), uint64(0)), uint64(math.MaxUint32)), r.Rest()...)
		}
	}
	return m.Network.Send(to, kind, msg)
}

func (m dripMesh) Handle(kind mesh.Kind, handle func(int, []byte)) {
	m.Network.Handle(kind, func(from int, msg []byte) {
		switch {
		case m.isLiar(from) || !m.committed():
			handle(from, msg)
		case kind == mesh.KindPull:
			m.answerPull(from, msg)
		case kind == mesh.KindWant:
			m.denyBook(from)
		default:
			handle(from, msg)
		}
	})
}

// answerPull gives one batch, and never says that the answer has ended. In the control it gives a proper answer.
func (m dripMesh) answerPull(to int, msg []byte) {
	r := wire.NewReader(msg)
	sent, wants := wire.Int[unit.Time](r), wire.List[lane.Want](r, 256)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, want := range wants {
		for b, size := m.secret[want.To], 0; b != nil && size < 2<<20; b = m.secret[b.Parent()] {
			m.orders[m.self].Send(to, mesh.KindRelay, b.Raw)
			if size += len(b.Raw); m.drips {
				return
			}
		}
	}
	m.orders[m.self].Send(to, mesh.KindServed, wire.AppendInt(nil, sent))
}

// denyBook says that the liar has no book, and consents to a reset.
func (m dripMesh) denyBook(to int) {
	m.Network.Send(to, mesh.KindOffer, wire.AppendUint(wire.AppendBool(nil, false), uint64(0)))
	root := m.parts[m.self].Load().Head.Load().State.Root()
	consent := signature.Sign(testkit.ValidatorKey(m.self), block.ResetMessage(testkit.ChainID, root))
	m.Network.Send(to, mesh.KindBookless, append(root[:], consent[:]...))
}

// A patientMonitor stops the clock for the lying proposer until its block has committed. On a busy machine its witnesses
// would miss that, and it would then be passed over for minutes.
type patientMonitor struct {
	engine.Monitor
	*dripPlot
}

func (m patientMonitor) Activity(proposer int) rota.Activity {
	if proposer == m.proposer && !m.committed() {
		return rota.Matching
	}
	return m.Monitor.Activity(proposer)
}

// dripLanes has the lying proposer name the secret batches in one cut.
type dripLanes struct {
	witness.Lanes
	*dripPlot
}

func (l dripLanes) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	cut := l.Lanes.Choose(from, credits, room)
	l.mu.Lock()
	strike := l.strike
	l.strike = nil
	l.mu.Unlock()
	if strike != nil {
		return strike(cut)
	}
	return cut
}

func (p *dripPlot) sealAfter(parent block.Tip, c *lane.Contents) *lane.Batch {
	h := lane.Header{Origin: unit.Validator(p.origin), Incarnation: parent.Incarnation, Number: parent.Number + 1, Previous: parent.Hash}
	return lane.Seal(testkit.ChainID, testkit.ValidatorKey(p.origin), h, c)
}

// give has the origin push batches. Its own validator gets them from the proposer.
func (p *dripPlot) give(to int, batches ...*lane.Batch) {
	from, kind := p.origin, mesh.KindPush
	if to == p.origin {
		from, kind = p.proposer, mesh.KindRelay
	}
	for _, b := range batches {
		p.orders[from].Send(to, kind, b.Raw)
	}
}

// Five of sixteen lie, and nobody crashes. The liars commit one large block whose batches a single honest validator
// can give, as any block's may be. That validator stays up and answers every pull. The liars then answer each pull with
// one batch, so the other books, which ask at random, need over 20 s. They are getting on all the while.
func TestLiarsThatDripABlocksBatchesDoNotResetTheBook(t *testing.T) {
	t.Run("control: the liars answer in full", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { dripABlock(t, false) })
	})
	t.Run("the liars answer with one batch", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { dripABlock(t, true) })
	})
}

func dripABlock(t *testing.T, drips bool) {
	const (
		n           = 16
		secretBytes = 44 << 20
		lieFor      = 45 * time.Second
	)
	configs := localNetwork(t, n)
	g := configs[0].Genesis
	g.Rules.BlockInterval = 250 * unit.Millisecond
	turns := g.Turns()
	p := &dripPlot{
		validators: n, liars: []int{turns[0], turns[3], turns[6], turns[9], turns[12]}, // no two in a row
		proposer: turns[0], origin: turns[3], holder: turns[7], mute: turns[10], drips: drips,
		orders: make([]mesh.Network, n), parts: make([]atomic.Pointer[Parts], n),
	}
	watched := turns[1]
	apis := make([]halyardv1connect.ExchangeClient, n)
	var honest []int
	for v, cfg := range configs {
		cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
			p.parts[v].Store(&parts)
			if !p.isLiar(v) {
				go reportPrice(t.Context(), parts, 100_000)
			}
			return app
		}
		if p.isLiar(v) {
			cfg.Taps.Orders = func(m mesh.Network) mesh.Network { p.orders[v] = m; return dripMesh{m, p, v} }
			cfg.Taps.Control = func(m mesh.Network) mesh.Network { return dripMesh{m, p, v} }
		} else {
			honest = append(honest, v)
		}
		cfg.Taps.Pardoned = []int{p.proposer}
		cfg.Taps.Monitor = func(m engine.Monitor) engine.Monitor { return patientMonitor{m, p} }
		if v == p.mute {
			cfg.Taps.Orders = func(m mesh.Network) mesh.Network { return stingyMesh{m, []mesh.Kind{mesh.KindRelay}} }
		}
		if v == p.proposer {
			cfg.Taps.Lanes = func(lanes witness.Lanes) witness.Lanes { return dripLanes{lanes, p} }
		}
		if v != watched {
			cfg.Logger = slog.New(slog.DiscardHandler)
		}
		apis[v], _ = launch(t, cfg)
	}
	status := func(v int, good func(*pb.GetStatusResponse) bool) *pb.GetStatusResponse {
		return await(t, "the status", apis[v].GetStatus, &pb.GetStatusRequest{}, good)
	}
	for v := range n {
		status(v, func(s *pb.GetStatusResponse) bool { return s.Height > n })
	}
	quote := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, Expiry: 100_000})
	request := &pb.SubmitRequest{Envelopes: [][]byte{testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), quote).Raw}}
	await(t, "a receipt", apis[watched].Submit, request, func(r *pb.SubmitResponse) bool { return isReceived(r.Receipts[0]) })
	for _, v := range honest {
		status(v, func(s *pb.GetStatusResponse) bool { return s.BookOrders == 1 })
	}

	p.commitSecret(t, block.Tip{Incarnation: 1 << 50}, secretBytes)
	if !p.committed() {
		t.Fatal("the test could not be set up: the liars' block did not commit")
	}
	committed := time.Now()
	var height uint64
	for _, v := range p.liars {
		height = max(height, status(v, nil).Height)
	}
	t.Logf("the liars' block has committed, by height %d", height)

	for time.Since(committed) < lieFor {
		var emptied, current int
		for _, v := range honest {
			switch s := status(v, nil); {
			case !s.HasBook:
			case s.BookOrders == 0:
				emptied++
			case s.BookHeight >= height:
				current++
			}
		}
		if emptied > 0 {
			t.Fatalf("the book was reset %v after the liars' block, and the resting order is gone. %d of %d lied, and nobody crashed",
				time.Since(committed).Round(time.Second), len(p.liars), n)
		}
		if current == len(honest) {
			took := time.Since(committed).Round(time.Second)
			if t.Logf("every honest book had followed it after %v", took); took > 15*time.Second {
				t.Errorf("trading stopped for %v", took)
			}
			return
		}
		time.Sleep(250 * time.Millisecond)
	}
	for _, v := range honest {
		if !status(v, nil).HasBook {
			t.Errorf("validator %d has given up its book", v)
		}
	}
	t.Errorf("trading has stopped for %v", lieFor)
}

// commitSecret makes one attempt to commit so many bytes of the origin's lane that only the insiders have.
func (p *dripPlot) commitSecret(t *testing.T, tip block.Tip, bytes int) {
	head := p.parts[p.proposer].Load().Head
	everyone := func(b *lane.Batch) {
		for v := range p.validators {
			p.give(v, b)
		}
	}
	// The origin claims the spare budget, which gives its lane the credit for a whole block.
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		report := &block.Report{
			Validator: unit.Validator(p.origin), Time: unit.TimeOf(time.Now()), Prices: []unit.Ticks{100_000},
			Load: block.Load{Demand: unit.MaxWork},
		}
		report.Signature = signature.Sign(testkit.ValidatorKey(p.origin), report.Message(testkit.ChainID))
		b := p.sealAfter(tip, &lane.Contents{Report: report})
		everyone(b)
		tip = b.Tip()
		if time.Since(began) > 2*time.Second && head.Load().State.Budget().Lanes[p.origin].Credit > lane.MaxBlockWork {
			break
		}
	}

	// Their contents are junk, which makes them void, but they count as a part of the lane. Small ones lie between the large.
	junk := &lane.Contents{Envelopes: []*envelope.Envelope{testkit.Sign(testkit.Key("nobody"), 1, envelope.Action{Kind: envelope.CancelAll})}}
	junk.Envelopes[0].Raw = make([]byte, 250<<10)
	var chain []*lane.Batch
	secret := map[block.Tip]*lane.Batch{}
	for last, size := tip, 0; size < bytes; {
		contents := new(lane.Contents)
		if len(chain)%20 == 1 {
			contents = junk
		}
		b := p.sealAfter(last, contents)
		chain, secret[b.Tip()], last, size = append(chain, b), b, b.Tip(), size+len(b.Raw)
	}
	end := chain[len(chain)-1].Tip()

	// All but the first are handed over shortly before the proposer's turn. Without the first, nobody advertises or reads them.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, _ = head.Await(ctx, func(h voter.Head) bool { return int(h.Height)%p.validators == p.validators-6 })
	p.stretch.Store(&lane.Want{From: tip, To: end})
	insiders := append([]int{p.holder, p.mute}, p.liars...)
	var giving sync.WaitGroup
	for _, v := range insiders {
		giving.Go(func() {
			gossip := p.parts[v].Load().Gossip
			for few := range slices.Chunk(chain[1:], 400) {
				before := gossip.Stats().Loose
				p.give(v, few...)
				for _, b := range few[1:] {
					before += b.Work()
				}
				for wait := 0; wait < 200 && gossip.Stats().Loose < before-1000; wait++ {
					time.Sleep(2 * time.Millisecond)
				}
			}
		})
	}
	giving.Wait()

	// The others get the start of a later incarnation, so that they pull nothing of this one on the strength of an advert.
	later := p.sealAfter(block.Tip{Incarnation: tip.Incarnation + 1}, new(lane.Contents))
	struck := make(chan struct{})
	p.mu.Lock()
	p.secret = secret
	p.strike = func(cut block.Cut) block.Cut {
		for v := range p.validators {
			if slices.Contains(insiders, v) {
				p.give(v, chain[0])
			} else {
				p.give(v, later)
			}
		}
		close(struck)
		cut[p.origin] = end
		return cut
	}
	p.mu.Unlock()
	select {
	case <-struck:
	case <-time.After(30 * time.Second):
		return // The lying proposer got no turn.
	}
	now := head.Load().Height
	ctx, cancel = context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, _ = head.Await(ctx, func(h voter.Head) bool { return p.committed() || h.Height > now+3 })
}
