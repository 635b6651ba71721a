package gossip

// This file supplies what the window on uncommitted work needs; see budget.Window.

import (
	"github.com/halyard-exchange/halyard/internal/core/budget"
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

// CutWork is the most that this validator would put in a cut under that budget.
func (g *Gossip) CutWork(b budget.Budget) lane.Work {
	g.writerMu.Lock()
	defer g.writerMu.Unlock()
	work := max(g.window.CutWork(b, g.terms.CoresAreFull), budget.LeastCutWork(b, g.terms.TotalBacklog))
	return min(work, lane.MaxBlockWork)
}
