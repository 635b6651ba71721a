package gossip

// This file uses the cuts that are on this validator's disk for its own book, after a restart.

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A reloader brings saved batches back into the store.
type reloader struct {
	*holdings

	diskWake    signal      // the book may need batches that were saved before the last start
	hasRecalled bool        // there is a saved book
	reloaded    unit.Height // the last block whose batches have been read back
	reloadTo    unit.Height // see Rebuilding; the disk may have blocks up to here that this run saved
}

// Recall tells of a block that was committed before the last start, and that the saved book has to follow again.
// The first call is for the height of that book. Empty blocks may be left out. All calls come before Committed.
func (g *reloader) Recall(height unit.Height, cut block.Cut, usage []block.Usage) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hasRecalled = true
	g.store.Recall(height, cut, g.now())
	g.store.Vouch(height, usage)
	g.cfg.Cuts.Committed(height, cut, 0)
}

// awaitsReload reports whether this validator's own disk may yet fill a gap of a committed block.
func (g *reloader) awaitsReload(gap lane.Gap) bool {
	return g.reloaded < gap.Height && gap.Height <= max(g.cfg.Cuts.Restored(), g.reloadTo)
}

// isReloading reports whether a committed block lacks batches for which this validator's own disk has yet to be read.
func (g *reloader) isReloading(height unit.Height) bool {
	return slices.ContainsFunc(g.store.AppendGaps(nil), func(gap lane.Gap) bool { return gap.Height == height && g.awaitsReload(gap) })
}

// reloadLoop reads saved cuts back into the store, as far ahead of the book as peers would be asked for them.
// What the disk lacks, or has damaged, is then pulled like any other gap.
func (g *reloader) reloadLoop(ctx context.Context) {
	for g.diskWake.wait(ctx) {
		for height := g.nextToReload(); height != 0 && ctx.Err() == nil; height = g.nextToReload() {
			g.reload(height)
		}
	}
}

// nextToReload is 0 if there is no block to reload just now.
func (g *reloader) nextToReload() unit.Height {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reloaded >= max(g.cfg.Cuts.Restored(), g.reloadTo) {
		return 0
	}
	gaps := g.store.AppendGaps(nil)
	if i := slices.IndexFunc(gaps, g.awaitsReload); i >= 0 {
		return gaps[i].Height
	}
	return 0
}

// reload stores the saved batches of a block. It verifies only those for which the block does not vouch.
func (g *reloader) reload(height unit.Height) {
	batches := g.cfg.Cuts.Load(height)
	// The store takes a lane's batches from the newest back.
	slices.SortFunc(batches, func(a, b *lane.Batch) int {
		return cmp.Or(cmp.Compare(b.Incarnation, a.Incarnation), cmp.Compare(b.Number, a.Number))
	})
	var unvouched []*lane.Checked
	g.mu.Lock()
	for _, b := range batches {
		_, taken := g.store.AddVouched(b, nil, lane.Saved, g.now())
		if !taken && !g.store.Holds(b) {
			unvouched = append(unvouched, &lane.Checked{Batch: b})
		}
	}
	g.mu.Unlock()

	lane.Verify(g.charters.Load().History, nil, unvouched)

	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range unvouched {
		g.store.Add(*c, lane.Saved, g.now())
	}
	g.reloaded = height
	g.wakeReaders()
}
