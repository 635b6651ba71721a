package gossip

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file keeps gossip running across a change of validators. Lanes and peers are added when the decree commits, and
// powers change when its charter begins. Validators do that a moment apart, so cuts and adverts may differ in length.

// seats lists every seat that is known, with its power in the next block. Under the Gossip's lock it is as long as the peers.
func (p *Publisher) seats() genesis.Validators { return p.seating.Load().Validators }

// handle drops the messages of a seat that the ledger has yet to hear of.
func (g *Gossip) handle(network mesh.Network, kind mesh.Kind, handler func(from int, msg []byte)) {
	network.Handle(kind, func(from int, msg []byte) {
		if from < len(g.seats()) {
			handler(from, msg)
		}
	})
}

// isAheadOfLedger reports whether a seat is known only from a handover. Its batches cannot be judged yet.
func (g *holdings) isAheadOfLedger(v unit.Validator) bool {
	return len(g.charters.Load().Newest().Validators) <= int(v) && int(v) < len(g.seats())
}

// hasRetired reports whether a seat's lane has closed. Its key may have leaked, so what it still pushes is not worth a look.
func (g *holdings) hasRetired(v unit.Validator) bool {
	known := g.charters.Load()
	return known.Terms(known.next).Validators.IsRetired(v)
}

// seatedBy names the charters that gave the list of seats, and their powers.
type seatedBy struct{ newest, inForce charter.Number }

// followSeats takes up the seats of the block at a height.
func (g *Gossip) followSeats(charters charter.History, next unit.Height) {
	by := seatedBy{charters.Last(), charters.At(next)}
	if by == g.seatedBy || len(charters.Seatings()) == 0 {
		return
	}
	g.seatedBy = by
	g.write(func(unit.Time) { g.followCharter(charters, next) }) // first, or a new lane's batches would seem forged

	seating := charters.WithAllSeats(by.inForce).Amendable()
	for _, later := range g.seats()[min(len(g.seats()), len(seating.Validators)):] { // A newcomer's own ledger may lack it.
		later.Power = 0
		seating.Validators = append(seating.Validators, later)
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.store.Reseat(len(seating.Validators), seating.Validators.Sitting())
	g.addPeers(len(seating.Validators))
	g.router = newRouter(seating.Validators, g.cfg.Self)
	g.router.leaveOut(charters.Terms(by.inForce).Validators.IsRetired)
	g.seating.Store(seating)
}

// addPeers brings their number up to n. It needs the lock.
func (g *Gossip) addPeers(n int) {
	had := len(g.peers)
	g.peers = append(g.peers, newPeers(n)[had:]...)
	g.inbox.queues = append(g.inbox.queues, make([]queue, n-had)...)
	g.ration = append(g.ration, newRation(n-had)...)
	for i := range had {
		p := &g.peers[i]
		for _, heads := range []*[]place{&p.heads, &p.previous, &p.earlier, &p.ripe, &p.ripening} {
			*heads = resized(*heads, n)
		}
		for v := range p.branches {
			for age, tips := range p.branches[v].tips {
				p.branches[v].tips[age] = resized(tips, n)
			}
		}
	}
}

// fit gives an advert so many lanes, unless it lacks even the founders'.
func (a *advert) fit(founders, lanes int) {
	if len(a.heads) >= founders {
		a.heads = resized(a.heads, lanes)
	}
	if len(a.tips) >= founders {
		a.tips = resized(a.tips, lanes)
	}
}

// resized cuts a list by lane short, or fills it with zeros. An empty one stays so.
func resized[T any](byLane []T, lanes int) []T {
	if len(byLane) == 0 || len(byLane) >= lanes {
		return byLane[:min(len(byLane), lanes)]
	}
	return append(slices.Clip(byLane), make([]T, lanes-len(byLane))...)
}

// leaveOut sends nothing through or to some seats. One that still runs pulls what it needs.
func (r *router) leaveOut(isOut func(unit.Validator) bool) {
	for i := range r.groups {
		r.groups[i] = slices.DeleteFunc(r.groups[i], isOut)
	}
	r.groups = slices.DeleteFunc(r.groups, func(group []unit.Validator) bool { return len(group) == 0 })
}
