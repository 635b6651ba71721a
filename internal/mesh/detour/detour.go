// Package detour takes orders round a connection that is late or cut, while blocks cannot do without them.
//
// A block needs its batches at f+2 voters. With f faulty and over a third lagging, one of those is a laggard, and trading
// goes at its pace or stops. But a laggard that still votes may well be reached on its control port. So it asks each peer
// whose orders come late to send them through that port's annex, and goes on asking until the usual way is prompt again.
//
// A validator whose own connections for orders are down to most peers takes the detour unasked. The others would
// lack only its lane, which is no reason for them to ask, but with f faulty no index can do without its price reports.
//
// That cures only a fault of the connection. A validator that is short of bandwidth or processors lags either way.
package detour

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// roundTime is the time between requests to a peer. A connection is late if an echo takes longer.
	roundTime = time.Second
	// A detour ends by itself lease after the last request for it.
	lease = 3 * roundTime
	// idlePoll is how often a validator that has no reason to ask looks for one.
	idlePoll = 100 * time.Millisecond
)

// A Need says how this validator is faring; see package gossip.
type Need interface {
	// Lags reports whether it lacks batches that should have come.
	Lags() bool
	// IsHeldUp reports whether cuts have stopped, or wait for laggards.
	IsHeldUp() bool
	// PowerOf is a peer's voting power.
	PowerOf(peer int) int64
}

// Orders is the orders mesh, with its detours. Messages may overtake each other as one begins or ends.
type Orders struct {
	mesh.Network   // the usual way
	control, annex mesh.Network
	logger         *slog.Logger
	peers          [genesis.MaxValidators]peer

	isCutOff        atomic.Bool // see watchOwnWay
	lastReachedMost time.Time   // only Run uses this
}

type peer struct {
	leasedAt atomic.Pointer[time.Time] // when it last asked for a detour; nil if it wants none
	heardAt  atomic.Pointer[time.Time] // when a message of its last came by one
	awaited  atomic.Uint64             // the round whose echo has yet to come, or 0

	wanted bool // the last request to it was for a detour; only Run uses this
}

// New registers its messages with the meshes, which must not have started.
func New(orders, control, annex mesh.Network, logger *slog.Logger) *Orders {
	o := &Orders{Network: orders, control: control, annex: annex, logger: logger}
	control.Handle(mesh.KindDetour, mesh.Decoded(o.onRequest))
	orders.Handle(mesh.KindEcho, mesh.Decoded(func(from unit.Validator, e *echo) { o.peers[from].awaited.CompareAndSwap(e.round, 0) }))
	return o
}

// onRequest changes only how the sender itself is served, so a liar gains nothing by it.
func (o *Orders) onRequest(from unit.Validator, r *request) {
	var leasedAt *time.Time
	if r.wanted {
		now := time.Now()
		leasedAt = &now
	}
	o.peers[from].leasedAt.Store(leasedAt)
	o.Network.Send(int(from), mesh.KindEcho, (&echo{r.round}).Append(nil))
}

// Run asks for the detours that this validator needs, until ctx ends. It sends nothing while orders come in time.
func (o *Orders) Run(ctx context.Context, need Need) error {
	o.lastReachedMost = time.Now()
	for round, detours := uint64(1), 0; ; round++ {
		o.watchOwnWay(need)
		lags := need.Lags()
		before := detours
		detours = o.ask(round, lags, lags && need.IsHeldUp())
		if before == 0 && detours > 0 {
			o.logger.Warn("orders come late or not at all, so peers are asked to send them to the control port", "peers", detours)
		} else if before > 0 && detours == 0 {
			o.logger.Info("orders come to the orders port again")
		}
		pause := idlePoll
		if lags || detours > 0 {
			pause = roundTime
		}
		if err := watch.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// watchOwnWay finds whether, for over two rounds, the usual way has reached under half of the power that can be reached.
func (o *Orders) watchOwnWay(need Need) {
	var reachable, reached int64
	for id := range o.peers {
		if o.control.Connected(id) {
			reachable += need.PowerOf(id)
			if o.Network.Connected(id) {
				reached += need.PowerOf(id)
			}
		}
	}
	if 2*reached >= reachable {
		o.lastReachedMost = time.Now()
	}
	isCutOff := time.Since(o.lastReachedMost) > 2*roundTime
	if was := o.isCutOff.Swap(isCutOff); isCutOff && !was {
		o.logger.Warn("most peers' orders ports cannot be reached, so orders are sent to their control ports", "reached", reached, "of", reachable)
	} else if was && !isCutOff {
		o.logger.Info("orders go to the peers' orders ports again")
	}
}

// ask sends one round's requests, and returns how many of them are for a detour.
func (o *Orders) ask(round uint64, lags, isUrgent bool) (detours int) {
	for id := range o.peers {
		p := &o.peers[id]
		if !lags && !p.wanted {
			continue
		}
		if !o.control.Connected(id) {
			p.wanted = false
			continue
		}
		isLate := p.awaited.Swap(round) == round-1 && round > 1
		p.wanted = isLate && (isUrgent || p.wanted)
		o.control.Send(id, mesh.KindDetour, (&request{round, p.wanted}).Append(nil))
		if p.wanted {
			detours++
		}
	}
	return detours
}

// Handle gives the handler the messages that come either way.
func (o *Orders) Handle(kind mesh.Kind, handler func(from int, msg []byte)) {
	o.Network.Handle(kind, handler)
	o.annex.Handle(kind, func(from int, msg []byte) {
		now := time.Now()
		o.peers[from].heardAt.Store(&now)
		handler(from, msg)
	})
}

// Send goes the usual way too until the annex, which dials only on demand, is known to get through.
func (o *Orders) Send(to int, kind mesh.Kind, msg []byte) bool {
	if o.takesDetour(to) && o.annex.Send(to, kind, msg) && o.annex.Connected(to) {
		return true
	}
	return o.Network.Send(to, kind, msg)
}

// Broadcast sends msg to each peer by the way that it has asked for.
func (o *Orders) Broadcast(kind mesh.Kind, msg []byte) {
	for to := range o.peers {
		o.Send(to, kind, msg)
	}
}

// Connected is of the way that Send would take.
func (o *Orders) Connected(peer int) bool { return o.wayTo(peer).Connected(peer) }

// Queued is of the way that Send would take.
func (o *Orders) Queued(peer int) int { return o.wayTo(peer).Queued(peer) }

// LastHeard leaves out the annex's own traffic, which a peer that grants no detour sends too.
func (o *Orders) LastHeard(peer int) time.Time {
	heard := o.Network.LastHeard(peer)
	if !isSeat(peer) {
		return heard
	}
	if byDetour := o.peers[peer].heardAt.Load(); byDetour != nil && time.Since(*byDetour) < time.Since(heard) {
		return *byDetour
	}
	return heard
}

func (o *Orders) wayTo(peer int) mesh.Network {
	if o.takesDetour(peer) && o.annex.Connected(peer) {
		return o.annex
	}
	return o.Network
}

func (o *Orders) takesDetour(peer int) bool {
	return o.isLeased(peer) || o.isCutOff.Load() && !o.Network.Connected(peer) && o.control.Connected(peer)
}

func (o *Orders) isLeased(peer int) bool {
	if !isSeat(peer) {
		return false
	}
	at := o.peers[peer].leasedAt.Load()
	return at != nil && time.Since(*at) < lease
}

func isSeat(peer int) bool { return 0 <= peer && peer < genesis.MaxValidators }
