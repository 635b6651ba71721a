package gossip

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A vote waits for a match, and a match can use every core. The batches that arrive meanwhile are not needed
// until the next cut. Go has no priorities, so verification stops of its own accord, and catches up afterwards.

const (
	// longestGiveWay is far below lane.LevelTolerance, and below the time for which a peer waits for a pull.
	longestGiveWay = 250 * unit.Millisecond
	// Verification does not stop if it is behind by so much already. It may then need all the time that there is.
	mostWorkToGiveWay = 2 * poolWork
)

// GiveWay leaves the cores to a match: no round of verification begins until resume is called. But one
// begins after longestGiveWay, or as soon as a Read waits or a sender's queue is half full.
func (g *intake) GiveWay() (resume func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	isBehind := g.inbox.work > mostWorkToGiveWay || g.givingWay()
	if isBehind {
		return func() {}
	}
	until := g.now() + longestGiveWay
	g.giveWayUntil = until
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.giveWayUntil != until {
			return
		}
		g.giveWayUntil = g.now()
		g.checkWake.raise() // even if nothing came, since only a round ends givingWay
		g.checkNow.raise()
	}
}

// Hurry has batches gathered for only hurriedGather, until relax is called. It is for the next proposer,
// whose cut can read only what it has verified.
func (g *intake) Hurry() (relax func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hurrying++
	g.checkNow.raise()
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.hurrying--
	}
}

// givingWay lasts until the first round after the match has ended. Till then this validator seems to
// lack batches that its peers have, though they are in its inbox.
func (g *intake) givingWay() bool { return g.giveWayUntil != 0 }

// awaitMatch returns when verification may go on. It reports whether it had been asked to give way.
func (g *intake) awaitMatch(ctx context.Context) (gaveWay bool) {
	for {
		g.mu.Lock()
		gaveWay = g.givingWay()
		left := g.giveWayUntil - g.now()
		isNeeded := len(g.readers) > 0 || g.inbox.anyHalfFull()
		g.mu.Unlock()
		if !gaveWay || left <= 0 || isNeeded || ctx.Err() != nil {
			return gaveWay
		}
		select {
		case <-g.checkNow:
		case <-time.After(left.Duration()):
		case <-ctx.Done():
		}
	}
}

// caughtUp follows the first round after a match. That round is larger than most, and seldom leaves anything.
func (g *intake) caughtUp() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.giveWayUntil = 0
}
