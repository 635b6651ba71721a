package gossip

// This file gives a floor.Tally its clock, its frames and its disk.
//
// Claims are made from memory, and a floor binds as soon as it rises. Only the word to its origin waits for the disk.
// So a slow disk delays receipts, and neither claims nor votes.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// repeatClaims is how often claims that have not changed are sent again, in case a frame was lost.
	repeatClaims = 300 * time.Millisecond
	// A frame waits up to syncWait for the floors that have just risen to be saved, so that it can tell of them too.
	syncWait = 5 * time.Millisecond
)

// claimInterval is the least time between frames, and between syncs. Like the seal interval, it grows with the network.
func claimInterval(validators int) time.Duration {
	const least, framesPerSecond = 20 * time.Millisecond, 1500
	return max(least, time.Duration(validators)*time.Second/framesPerSecond)
}

// A claimer exchanges claims with the peers, and saves this validator's floors. It is idle until a charter has floors.
type claimer struct {
	*holdings

	floorsRose  signal // so they must be saved
	floorsSaved signal

	// Guarded by mu.
	isRestored bool
	hasNews    bool      // the frame has changed since it was last sent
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

// Claimed is that of floor.View.
func (g *claimer) Claimed(power int64) block.Cut {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tally.Claimed(power)
}

// Floored is that of floor.View.
func (g *claimer) Floored(power int64) block.Cut {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tally.Floored(power)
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
	g.tally.Hear(from, f, g.Now())
	if int(g.cfg.Self) < len(f.Claims) {
		if own := f.Claims[g.cfg.Self]; g.received.Before(block.Tip{Incarnation: own.Tip.Incarnation, Number: own.Floor}) {
			g.giveReceipts()
		}
	}
	g.claimWake.raise()
}

// giveReceipts needs the lock.
func (g *claimer) giveReceipts() {
	if tip := g.tally.Received(g.Now()); g.received.Before(tip) {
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
	g.claimWake.raise()
}

// restoreFloors reads back what the last run saved beyond a cut.
func (g *claimer) restoreFloors(committed block.Cut) {
	g.cfg.Cuts.Release(func(origin unit.Validator, tip block.Tip) bool { return !tipOf(committed, origin).Before(tip) })
	held, note := g.cfg.Cuts.Held()
	floors := wire.List[block.Tip](wire.NewReader(note), genesis.MaxValidators) // There is no note before the first floor.
	batches := make([]*lane.Checked, len(held))
	for i, b := range held {
		batches[i] = &lane.Checked{Batch: b}
	}
	lane.Verify(g.charters.Load().History, g.cfg.Known, batches)

	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.Restore(floors, batches, g.now())
}

func (g *claimer) claimLoop(ctx context.Context) {
	repeat := time.NewTimer(repeatClaims)
	defer repeat.Stop()
	for ctx.Err() == nil {
		isRepeat := false
		select {
		case <-g.claimWake:
		case <-repeat.C:
			isRepeat = true
			repeat.Reset(repeatClaims)
		case <-ctx.Done():
			return
		}
		if !g.charters.Load().haveFloors() {
			continue
		}
		next := time.Now().Add(claimInterval(g.seats().Sitting()))
		if rose := g.reviewClaims(); rose || isRepeat { // What failed to be saved is tried again.
			g.awaitSync()
		}
		if frame := g.frameToSend(isRepeat); frame != nil {
			g.cfg.Orders.Broadcast(mesh.KindClaims, frame.Append(nil))
			repeat.Reset(repeatClaims)
		}
		_ = watch.Sleep(ctx, time.Until(next))
	}
}

func (g *claimer) reviewClaims() (floorsRose bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	claimed, floorsRose := g.tally.Review(g.Now())
	g.hasNews = g.hasNews || claimed
	g.giveReceipts()
	return floorsRose
}

// awaitSync has the floors saved, and waits a moment for that.
func (g *claimer) awaitSync() {
	g.floorsSaved.clear()
	g.floorsRose.raise()
	select {
	case <-g.floorsSaved:
	case <-time.After(syncWait):
	}
}

// frameToSend is nil if the peers need none.
func (g *claimer) frameToSend(isRepeat bool) *floor.Frame {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.hasNews && !isRepeat {
		return nil
	}
	g.hasNews = false
	frame := g.tally.Frame()
	if !slices.ContainsFunc(frame.Claims, func(c floor.Claim) bool { return c != floor.Claim{} }) {
		return nil
	}
	return frame
}

func (g *claimer) saveFloorsLoop(ctx context.Context) {
	seldom := rate.Sometimes{Interval: time.Minute}
	for g.floorsRose.wait(ctx) {
		if err := g.saveFloors(); err != nil {
			seldom.Do(func() {
				g.cfg.Logger.Warn("floors cannot be saved, so this validator counts towards no cancel's receipt", "err", err)
			})
		}
		g.floorsSaved.raise()
	}
}

func (g *claimer) saveFloors() error {
	g.mu.Lock()
	batches, floors := g.tally.Unsaved()
	g.mu.Unlock()
	if len(batches) == 0 {
		return nil
	}
	if err := g.cfg.Cuts.Hold(batches, wire.AppendList(nil, floors)); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.Saved(floors)
	g.hasNews = true
	g.giveReceipts()
	g.claimWake.raise()
	return nil
}
