package gossip

// Each run of a validator begins an incarnation of its lane, and a block reads only one incarnation. So after many
// restarts in a halt, what the lane takes now waits one block for each of them. This file finds out when that may be so.

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// WaitsBehindRestarts reports whether whole incarnations from earlier runs may have to commit before this run's batches.
// One restart does not bring that about, since the ledger is then already in the last run's incarnation.
func (g *Gossip) WaitsBehindRestarts() bool { return g.waitsBehindRestarts.Load() }

// reviewRestarts is given the ledger's tip in this validator's lane. It needs writerMu.
func (g *Gossip) reviewRestarts(committed block.Tip) {
	reachedLastRun := committed.Incarnation >= g.cfg.LastIncarnation
	// This run's incarnation is the lower of the two if the clock was set back.
	reachedThisRun := committed.Incarnation == g.writer.Incarnation()
	if reachedLastRun || reachedThisRun {
		g.waitsBehindRestarts.Store(false)
	}
}

// saveIncarnations tells the next run of any incarnation that these batches begin. It is called before they are sent.
func (g *Gossip) saveIncarnations(batches []lane.Checked) {
	for _, b := range batches {
		if b.Number == 1 && g.cfg.SaveIncarnation != nil {
			g.cfg.SaveIncarnation(b.Incarnation)
		}
	}
}
