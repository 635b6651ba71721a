package gossip

// This file gives a floor.Tally its clock, its frames and its disk.
//
// Claims are made from memory, and a floor binds as soon as it rises. Only the word to its origin waits for the disk.
// So a slow disk delays receipts, and neither claims nor votes.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A claimer exchanges claims with the peers, and saves this validator's floors. It is idle until a charter has floors.
type claimer struct {
	*holdings

	floorsRose signal       // so they must be saved
	syncTakes  atomic.Int64 // about how long that does, in nanoseconds

	// Guarded by mu.
	isRestored bool
	received   block.Tip // the last that the Publisher was told of
}

var _ floor.View = (*Gossip)(nil)

// Now is that of floor.View.
func (g *claimer) Now() floor.Instant { return g.stopwatch.now() }

// FloorsAt is that of floor.View.
func (g *claimer) FloorsAt(then floor.Instant) block.Cut {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tally.FloorsAt(then)
}

// FloorsBefore is that of floor.View.
func (g *claimer) FloorsBefore(n charter.Number) block.Cut {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tally.FloorsBefore(n)
}

// Claimed is that of floor.View.
func (g *claimer) Claimed(power int64) block.Cut {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tally.Claimed(power)
}

// Name is that of floor.View.
func (g *claimer) Name(cut unit.Hash) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.Name(cut)
}

// Named is that of floor.View.
func (g *claimer) Named(cut unit.Hash) (floor.Instant, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tally.Named(cut)
}

func (g *claimer) onClaims(from unit.Validator, f *floor.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if isOwedHashes := g.tally.Hear(from, f, g.Now()); isOwedHashes {
		g.claimWake.raise()
	}
	if g.received.Before(g.tally.FloorInOwnLane(from)) {
		g.giveReceipts()
	}
	g.wakeClaims()
}

// noteForClaims follows each verified batch. It needs the lock.
func (g *holdings) noteForClaims(b lane.Checked) {
	if hasCancel(b) {
		g.claimsHurryUntil = g.now() + hurryFor
	}
}

// wakeClaims follows whatever may raise a claim or a floor. It needs the lock.
func (g *holdings) wakeClaims() {
	if g.now() < g.claimsHurryUntil {
		g.claimWake.raise()
	}
}

// giveReceipts needs the lock.
func (g *claimer) giveReceipts() {
	if tip := g.tally.Received(); g.received.Before(tip) {
		g.received = tip
		g.floorsReached(tip)
	}
}

// commitClaims follows each block, once the store and the Publisher have.
func (g *claimer) commitClaims(state Ledger) {
	if !g.isRestored { // Only this goroutine sets it.
		g.restoreFloors(state.Cut())
	}
	known := g.charters.Load()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.isRestored = true
	g.tally.Committed(floor.Terms{
		Cut: state.Cut(), Budget: state.Budget(), Charter: known.next, Newest: known.Last(),
		Seats: known.Terms(known.next).Validators, NewestSeats: known.Newest().Validators,
	})
	g.cfg.Cuts.Release(func(origin unit.Validator, tip block.Tip) bool { return !g.tally.Needs(origin, tip) })
	g.wakeClaims()
}

// restoreFloors reads back what the last run saved beyond a cut.
func (g *claimer) restoreFloors(committed block.Cut) {
	const restoredAtOnce = 64
	g.cfg.Cuts.Release(func(origin unit.Validator, tip block.Tip) bool { return !tipOf(committed, origin).Before(tip) })
	held, note := g.cfg.Cuts.Held()
	floors := wire.List[block.Tip](wire.NewReader(note), genesis.MaxValidators) // There is no note before the first floor.
	batches := make([]*lane.Checked, len(held))
	for i, b := range held {
		batches[i] = &lane.Checked{Batch: b}
	}
	// They are seconds of all lanes, since the ledger on disk trails the chain, and the whole start waits for them.
	parts, charters := slices.Collect(slices.Chunk(batches, restoredAtOnce)), g.charters.Load().History
	shard.Crew(cores.Count()).Each(len(parts), func(i int) { lane.Verify(charters, g.cfg.Known, parts[i]) })

	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.Restore(floors, batches, g.now())
}

func (g *claimer) saveFloorsLoop(ctx context.Context) {
	seldom := rate.Sometimes{Interval: time.Minute}
	for g.floorsRose.wait(ctx) {
		if err := g.saveFloors(); err != nil {
			seldom.Do(func() {
				g.cfg.Logger.Warn("floors cannot be saved, so this validator counts towards no cancel's receipt", "err", err)
			})
		}
	}
}

func (g *claimer) saveFloors() error {
	g.mu.Lock()
	batches, floors := g.tally.Unsaved()
	g.mu.Unlock()
	if len(batches) == 0 {
		return nil
	}
	began := time.Now()
	if err := g.cfg.Cuts.Hold(batches, wire.AppendList(nil, floors)); err != nil {
		return err
	}
	took := time.Since(began)
	g.syncTakes.Store(max(int64(took), g.syncTakes.Load()*7/8))
	if took > claimBeat { // A hurry may have ended meanwhile.
		defer g.claimWake.raise()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.Saved(floors)
	g.giveReceipts()
	g.wakeClaims()
	return nil
}
