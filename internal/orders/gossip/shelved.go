package gossip

// This file knows which committed blocks this validator can serve from its disk. The log of cuts has minutes of them
// for the book's own sake, so memory need hold only the last few seconds, and a peer can replay from a snapshot on.

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// oldestServed is the oldest block from which on the batches are in memory or on the disk. It needs the lock.
func (g *holdings) oldestServed() unit.Height {
	oldest, book, _ := g.store.Heights()
	if g.hasNoBook || book+1 < oldest {
		return oldest
	}
	return min(oldest-1, g.cfg.Cuts.KeptAfter()) + 1
}

// prune frees the batches of committed blocks that laggards are unlikely to ask for. It needs the lock.
func (g *holdings) prune(quorumPast unit.Height) {
	keep := lane.Retention{For: span(g.cfg.RetainFor), Bytes: g.cfg.RetainBytes}
	g.cfg.Cuts.KeepAwaited(g.firstAwaited())
	if keptAfter := g.cfg.Cuts.KeptAfter(); !g.cfg.HasObservers {
		keep.IsOnDisk = func(height unit.Height) bool { return height > keptAfter }
	}
	g.store.Prune(keep, quorumPast, g.now())
}
