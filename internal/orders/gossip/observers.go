package gossip

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BatchesOf returns the batches of a committed block, for an observer. It waits for none and pulls none.
func (g *holdings) BatchesOf(height unit.Height) ([]lane.Checked, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.store.Committed(height)
}

// BatchesBetween is BatchesOf for a cut that this validator has matched and that has not committed.
func (g *holdings) BatchesBetween(from, to block.Cut) ([]lane.Checked, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.store.Between(from, to)
}
