package gossip

import (
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Save, after a Read of the same cuts, begins to write the batches between them to disk. A witness
// must not sign until the function that Save returns has returned nil; see package cutlog.
func (g *Gossip) Save(height unit.Height, from, to block.Cut) (wait func() error) {
	if err := g.mayWitness(); err != nil {
		return func() error { return err }
	}
	return g.SaveCommitted(height, from, to)
}

// SaveCommitted is Save for a block that the book is about to follow. It writes nothing that a witness has saved.
// It fails with lane.ErrNotHeld if the batches have been dropped since they were read.
func (g *Gossip) SaveCommitted(height unit.Height, from, to block.Cut) (wait func() error) {
	found, err := g.BatchesBetween(from, to)
	batches := make([]*lane.Batch, len(found))
	for i := range found {
		batches[i] = found[i].Batch
	}
	var saving sync.WaitGroup
	if err == nil {
		saving.Go(func() { err = g.cfg.Cuts.Save(height, to, batches) })
	}
	return func() error {
		saving.Wait()
		return err
	}
}
