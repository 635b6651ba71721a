package gossip

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// BaseOf is the least cut after from that reaches what is owed; see lane.Store.BaseOf.
func (g *holdings) BaseOf(from block.Cut, credits lane.Credits, owed lane.Owed) lane.Base {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.store.BaseOf(from, credits, owed, g.now())
}

// CheckCredit, after a Read of the same cuts, says whether to overdraws a lane; see lane.Store.CheckCredit.
func (g *holdings) CheckCredit(from, to block.Cut, credits lane.Credits, claimed block.Cut) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.store.CheckCredit(from, to, credits, claimed)
}
