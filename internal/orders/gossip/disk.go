package gossip

// This file uses the cuts that are on this validator's disk: for its own book after a restart, and for peers.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Recall tells of a block that was committed before the last start, and that the saved book has to follow again.
// The first call is for the height of that book. Empty blocks may be left out. All calls come before Committed.
func (g *Gossip) Recall(height unit.Height, cut block.Cut, usage []block.Usage) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.store.Recall(height, cut, g.now())
	g.store.Vouch(height, usage)
	g.cfg.Cuts.Committed(height, cut, 0)
}

// awaitsReload reports whether this validator's own disk may yet fill a gap of a committed block.
func (g *Gossip) awaitsReload(gap lane.Gap) bool {
	return g.reloaded < gap.Height && gap.Height <= g.cfg.Cuts.Restored()
}

// isReloading reports whether a committed block lacks batches for which this validator's own disk has yet to be read.
func (g *Gossip) isReloading(height unit.Height) bool {
	return slices.ContainsFunc(g.store.AppendGaps(nil), func(gap lane.Gap) bool { return gap.Height == height && g.awaitsReload(gap) })
}

// reloadLoop reads saved cuts back into the store, as far ahead of the book as peers would be asked for them.
// What the disk lacks, or has damaged, is then pulled like any other gap.
func (g *Gossip) reloadLoop(ctx context.Context) {
	for g.diskWake.wait(ctx) {
		for height := g.nextToReload(); height != 0 && ctx.Err() == nil; height = g.nextToReload() {
			g.reload(height)
		}
	}
}

// nextToReload is 0 if there is no block to reload just now.
func (g *Gossip) nextToReload() unit.Height {
	if g.cfg.Cuts.Restored() == 0 {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	gaps := g.store.AppendGaps(nil)
	if i := slices.IndexFunc(gaps, g.awaitsReload); i >= 0 {
		return gaps[i].Height
	}
	return 0
}

// reload stores the saved batches of a block. It verifies only those for which the block does not vouch.
func (g *Gossip) reload(height unit.Height) {
	batches := g.cfg.Cuts.Load(height)
	// The store takes a lane's batches from the newest back.
	slices.SortFunc(batches, func(a, b *lane.Batch) int {
		return cmp.Or(cmp.Compare(b.Incarnation, a.Incarnation), cmp.Compare(b.Number, a.Number))
	})
	var unvouched []*lane.Checked
	g.mu.Lock()
	for _, b := range batches {
		_, taken := g.store.AddVouched(b, lane.Saved, g.now())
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

// answerFromDisk sends a peer the saved batches that it wants, where the store has none. It reads without the lock.
func (g *Gossip) answerFromDisk(to unit.Validator, wants []lane.Want) {
	sent := 0
	for _, want := range wants {
		if want.To.Hash == (unit.Hash{}) || !g.onlyDiskCanServe(to, want) {
			continue
		}
		for b := range g.cfg.Cuts.Find(want) {
			g.cfg.Orders.Send(int(to), mesh.KindRelay, b.Raw)
			sent += len(b.Raw)
			hasMore := g.chargeForSaved(to, len(b.Raw))
			if !hasMore || sent >= maxAnswerBytes {
				return
			}
		}
	}
}

// onlyDiskCanServe reports whether the store has nothing of want, and the peer has some allowance left.
func (g *Gossip) onlyDiskCanServe(to unit.Validator, want lane.Want) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for range g.store.Find(want) {
		return false
	}
	return g.peers[to].allowance.Tokens() > 0 && g.ration.hasCredit(to, time.Now())
}

// chargeForSaved counts bytes that have been read for a peer, and reports whether it may have more.
// They are charged afterwards, because a refusal would not undo the reading.
func (g *Gossip) chargeForSaved(to unit.Validator, bytes int) (hasMore bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.stats.ServedBytes += uint64(bytes)
	g.peers[to].allowance.ReserveN(now, bytes)
	g.ration.charge(to, bytes, now)
	return g.peers[to].allowance.TokensAt(now) > 0 && g.ration.hasCredit(to, now)
}
