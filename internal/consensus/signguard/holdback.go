package signguard

// This file keeps a validator from voting before it has the past that it is set to keep, unless the chain has stalled
// without it. That is no rule of safety: it only delays what the other rules allow.

import "time"

// A stall lifts the hold for firstLift, and each later one for liftGrowth times as long as the last.
const (
	firstLift  = 30 * time.Second
	liftGrowth = 8
)

// A holdBack is what a Guard knows of that.
type holdBack struct {
	lacksPast bool
	isNeeded  bool // At the last review, too few peers said that they sign.
	isOver    bool // for the rest of the guard's life

	// A stall lifts the hold for a while.
	isLifted    bool
	liftedFor   time.Duration
	liftedUntil time.Time
}

// ReviewHold is told whether the validator is still fetching its past. Call it after Review.
//
// Peers may say that they sign and not do so, and each height would then take StallWait. So stalls lift the hold for longer
// and longer. The end of the fetching ends it for good, since a book that skips some blocks later on costs no vote.
func (g *Guard) ReviewHold(lacksPast bool, now time.Time) {
	h := &g.hold
	isUndecided := g.decidedHeight < g.open.height
	peersAreHere := g.cfg.Powers.Third(func(peer int) bool { return g.peerOpen[peer] == g.open.height })
	if hasStalled := isUndecided && peersAreHere && now.Sub(g.open.since) >= StallWait; hasStalled && !h.isOver {
		if !h.isLifted {
			h.liftedFor = max(firstLift, liftGrowth*h.liftedFor)
		}
		h.liftedUntil = now.Add(h.liftedFor)
	}
	h.lacksPast, h.isNeeded, h.isLifted = lacksPast, g.Needed(), now.Before(h.liftedUntil)
	h.isOver = h.isOver || !lacksPast
}

// AwaitsPast reports whether the validator signs only where the chain needs it to.
func (g *Guard) AwaitsPast() bool { return g.hold.lacksPast && !g.hold.isOver && !g.hold.isLifted }

// HoldsBack reports whether it signs nothing for that reason. Its votes must then go through Postpone and Release.
func (g *Guard) HoldsBack() bool { return g.AwaitsPast() && !g.hold.isNeeded }

// mayRelease reports whether the postponed votes may be signed.
func (g *Guard) mayRelease() bool { return g.signsInDoubt() || g.MayVote(g.open.height) }
