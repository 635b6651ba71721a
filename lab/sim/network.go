package main

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// The meshes.
const (
	control = iota
	orders
	annex
	meshes
)

const (
	// maxInFlight is how many messages a link holds. More are lost, as in a real mesh.
	maxInFlight = 256
	// heartbeat is how often a mesh hears from a peer that has nothing to say.
	heartbeat = 500 * time.Millisecond
	// suspectAfter is the silence after which a peer is not Connected.
	suspectAfter = 2 * time.Second
)

// A port is one process's end of a mesh. Like a real one, it delivers a peer's
// messages in order and at most once, and may lose any.
type port struct {
	owner    *process
	mesh     int
	handlers map[mesh.Kind]func(from int, msg []byte)
	inlets   []chan parcel // by peer; nil until Start
	heard    []time.Time   // by the owner's clock
}

type parcel struct {
	due  time.Time
	kind mesh.Kind
	msg  []byte
}

func newPort(owner *process, which int) *port {
	return &port{owner: owner, mesh: which, handlers: map[mesh.Kind]func(int, []byte){}, heard: make([]time.Time, len(owner.machines))}
}

func (p *port) Handle(kind mesh.Kind, handler func(int, []byte)) { p.handlers[kind] = handler }

func (p *port) Start() {
	for from := range p.heard {
		p.inlets = append(p.inlets, make(chan parcel, maxInFlight))
		p.owner.spawn(func() { p.receive(from) })
	}
	p.owner.spawn(p.listenForHeartbeats)
}

func (p *port) receive(from int) {
	var scratch []byte
	for parcel := range p.inlets[from] {
		time.Sleep(parcel.due.Sub(now()))
		p.heard[from] = time.Now()
		scratch = binary.AppendVarint(append(scratch[:0], byte(from), byte(p.owner.id), byte(parcel.kind)), int64(p.owner.age()))
		p.owner.trace.Write(scratch)
		p.owner.trace.Write(parcel.msg)
		p.owner.count("messages")
		if handler := p.handlers[parcel.kind]; handler != nil {
			handler(from, slices.Clone(parcel.msg))
		}
	}
}

func (p *port) listenForHeartbeats() {
	for ; ; time.Sleep(heartbeat) {
		at := time.Now()
		for from, peer := range p.owner.machines {
			if peer != p.owner.machine && peer.awake() && peer.side == p.owner.side && !dice.Chance(p.owner.ailing.loss[p.mesh]) {
				p.heard[from] = at
			}
		}
	}
}

func (p *port) Send(to int, kind mesh.Kind, msg []byte) bool {
	from := p.owner
	from.yield()
	if to < 0 || to >= len(from.machines) || to == int(from.id) {
		return false
	}
	if from.liar != nil {
		kind, msg = from.liar.tell(to, kind, msg)
	}
	peer := from.machines[to]
	if peer.process == nil || peer.process.ports[p.mesh].inlets == nil {
		return false
	}
	if peer.side == from.side && !dice.Chance(peer.ailing.loss[p.mesh]) {
		delay := from.latency(peer) + dice.Between(peer.ailing.delay[p.mesh]/2, peer.ailing.delay[p.mesh])
		select {
		case peer.process.ports[p.mesh].inlets[from.id] <- parcel{now().Add(delay), kind, msg}:
		default:
			return false
		}
	}
	return true
}

func (p *port) Broadcast(kind mesh.Kind, msg []byte) {
	if p.mesh == orders && kind == mesh.KindPush {
		if b, err := lane.Parse(msg); err == nil {
			p.owner.judge.Sealed(b)
		}
	}
	for to := range p.heard {
		p.Send(to, kind, msg)
	}
}

func (p *port) Connected(peer int) bool      { return time.Since(p.heard[peer]) < suspectAfter }
func (p *port) LastHeard(peer int) time.Time { return p.heard[peer] }
func (p *port) Queued(int) int               { return 0 } // links have no limit of bandwidth
func (p *port) Stats() mesh.Stats            { return mesh.Stats{} }
func (p *port) Close() error                 { return nil }

func (m *machine) latency(to *machine) time.Duration {
	return m.distance + to.distance + dice.Between(100*time.Microsecond, 3*time.Millisecond)
}
