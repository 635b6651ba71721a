package gossip

// This file supplies what the window on uncommitted work needs; see budget.Window.

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// totalBacklog is the work of all lanes that has come here and has not committed, whether or not it has been verified.
// The batches that a trailing book is fetching have committed, so they take no room from this validator's traders.
//
// A lane counts for no more than its credit, since a liar can send any amount that no block will read.
// Until a batch is verified, it counts for its sender's lane.
func (g *Gossip) totalBacklog() (total lane.Work) {
	for origin, credit := range g.credits {
		work := g.store.UncommittedWork(unit.Validator(origin))
		waiting := &g.inbox.queues[origin]
		for _, deliveries := range [][]*delivery{waiting.deliveries, waiting.parked} {
			for _, d := range deliveries {
				if d.served == nil && g.store.IsUncommitted(d.checked.Batch) {
					work += d.work()
				}
			}
		}
		total += min(work, credit)
	}
	return total
}

// tickQueue tells admission that time has passed, how much is uncommitted, and whether the other validators are there.
func (g *Gossip) tickQueue() {
	heard := g.quorumHeard()
	g.mu.Lock()
	g.reviewLeads()
	backlog, isLevel := g.totalBacklog(), g.isLevel()
	g.mu.Unlock()
	g.tick(backlog, heard, isLevel)
}

// isLevel is that of admission.Terms. It needs the lock.
func (g *Gossip) isLevel() bool {
	const mayTrail = 16 // blocks, which a ledger fetches in a moment
	_, _, ledger := g.store.Heights()
	books := reachedBy(g.seats().OneHonest(), g.seats(), func(v int) unit.Height { return g.peers[v].book })
	return g.hasRecalled && books <= ledger+mayTrail
}

// noteMatches follows each cut. It needs the lock.
func (p *Publisher) noteMatches() {
	if p.cfg.Matched == nil {
		return
	}
	if work, took := p.cfg.Matched(); took > 0 {
		p.window.NoteMatch(work, span(took))
	}
}
