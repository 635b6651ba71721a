package detour

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

const sender, laggard = 0, 1

// An end is one of the two in a mesh. It hands what it sends to the other's handler.
type end struct {
	mesh.Network
	self     int
	other    *end
	handlers map[mesh.Kind]func(int, []byte)
	sent     atomic.Int64

	isCut, isLate atomic.Bool // on the way in
}

func newMesh() [2]*end {
	a := &end{self: sender, handlers: map[mesh.Kind]func(int, []byte){}}
	a.other = &end{self: laggard, handlers: map[mesh.Kind]func(int, []byte){}, other: a}
	return [2]*end{a, a.other}
}

func (e *end) Handle(kind mesh.Kind, handler func(int, []byte)) { e.handlers[kind] = handler }
func (e *end) Connected(peer int) bool                          { return peer == e.other.self && !e.other.isCut.Load() }
func (e *end) LastHeard(int) time.Time                          { return time.Time{} }

func (e *end) Send(to int, kind mesh.Kind, msg []byte) bool {
	if !e.Connected(to) {
		return false
	}
	e.sent.Add(1)
	switch handle := e.other.handlers[kind]; {
	case handle == nil:
	case e.other.isLate.Load():
		time.AfterFunc(3*time.Second, func() { handle(e.self, msg) })
	default:
		handle(e.self, msg)
	}
	return true
}

// A pair is a validator that may lag, and one that sends it orders. It is the laggard's Need.
type pair struct {
	orders, control, annex [2]*end
	sender, laggard        *Orders
	lags, isHeldUp         atomic.Bool
	received               atomic.Int64
}

func (p *pair) Lags() bool        { return p.lags.Load() }
func (p *pair) PowerOf(int) int64 { return 1 }
func (p *pair) IsHeldUp() bool    { return p.isHeldUp.Load() }

func withPair(t *testing.T, test func(*testing.T, *pair)) {
	bubble.Test(t, func(t *testing.T) {
		p := &pair{orders: newMesh(), control: newMesh(), annex: newMesh()}
		logger := slog.New(slog.DiscardHandler)
		p.sender = New(p.orders[sender], p.control[sender], p.annex[sender], logger)
		p.laggard = New(p.orders[laggard], p.control[laggard], p.annex[laggard], logger)
		p.laggard.Handle(mesh.KindPush, func(int, []byte) { p.received.Add(1) })
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { _ = p.laggard.Run(t.Context(), p) })
		test(t, p)
	})
}

// fare gives the laggard a need for some rounds, and returns between two.
func (p *pair) fare(lags, isHeldUp bool, rounds time.Duration) {
	p.lags.Store(lags)
	p.isHeldUp.Store(isHeldUp)
	time.Sleep(rounds*roundTime + time.Millisecond)
}

// promptCopies pushes a batch, and counts the copies that arrive at once.
func (p *pair) promptCopies() int {
	before := p.received.Load()
	p.sender.Broadcast(mesh.KindPush, nil)
	return int(p.received.Load() - before)
}

func TestADetourLastsAsLongAsItsFault(t *testing.T) {
	for name, faultOf := range map[string]func(*end) *atomic.Bool{
		"cut":  func(e *end) *atomic.Bool { return &e.isCut },
		"late": func(e *end) *atomic.Bool { return &e.isLate },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(t *testing.T, p *pair) {
				fault := faultOf(p.orders[laggard])
				fault.Store(true)
				p.fare(true, true, 2)
				require.Equal(t, 1, p.promptCopies())
				require.True(t, p.sender.Connected(laggard))
				require.Zero(t, time.Since(p.laggard.LastHeard(sender)))

				p.fare(false, false, 60)
				require.Equal(t, 1, p.promptCopies(), "it ended because it had cured the lag")

				fault.Store(false)
				p.fare(false, false, 3)
				asked, detoured := p.control[laggard].sent.Load(), p.annex[sender].sent.Load()
				require.Equal(t, 1, p.promptCopies())
				p.fare(false, false, 3)
				require.Equal(t, detoured, p.annex[sender].sent.Load())
				require.Equal(t, asked, p.control[laggard].sent.Load())
			})
		})
	}
}

func TestNoDetourIsTakenThatBlocksDoNotNeed(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.orders[laggard].isCut.Store(true)
		p.fare(true, false, 5)
		require.Zero(t, p.promptCopies())
	})
}

func TestNoDetourIsTakenRoundAPromptConnection(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.fare(true, true, 5)
		require.Equal(t, 1, p.promptCopies())
		require.Zero(t, p.annex[sender].sent.Load())
	})
}

func TestOrdersGoTheUsualWayIfADetourFails(t *testing.T) {
	for name, meshOf := range map[string]func(*pair) *end{
		"the annex is cut":  func(p *pair) *end { return p.annex[laggard] },
		"the requests stop": func(p *pair) *end { return p.control[sender] },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(t *testing.T, p *pair) {
				p.orders[laggard].isLate.Store(true)
				p.fare(true, true, 2)
				meshOf(p).isCut.Store(true)
				p.fare(true, true, lease/roundTime)
				before := p.orders[sender].sent.Load()
				require.Zero(t, p.promptCopies())
				require.Equal(t, before+1, p.orders[sender].sent.Load())
			})
		})
	}
}

// A crowd has two peers with a power of 10, and then five with 1. It is connected to the first so many.
type crowd struct {
	mesh.Network
	Need
	connected int
}

func (c crowd) Connected(peer int) bool { return peer < c.connected }

func (crowd) PowerOf(peer int) int64 {
	if peer < 2 {
		return 10
	}
	return 1
}

func TestSmallLiarsCannotMakeAValidatorDoubtItsOwnWay(t *testing.T) {
	for reached, isCutOff := range map[int]bool{1: true, 2: false} {
		o := &Orders{Network: crowd{connected: reached}, control: crowd{connected: 7}, logger: slog.New(slog.DiscardHandler)}
		o.watchOwnWay(crowd{})
		require.Equal(t, isCutOff, o.isCutOff.Load(), "with %d reached", reached)
	}
}
