package client

// This file tells a slow network from a bad validator, so that a Client does not add to trouble that every validator has.
//
// A validator that is busy, or cannot vouch for a cancel, may be alone in that. Only trying others can show it. So the
// Client leaves a few at once, and if they all say the same, it stays where it is. A cancel in doubt follows the Client.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// mayLeaveBusy reports whether to move on from the preferred validator, which has said that it is busy.
// It allows promptTries moves at once, and earns one more in each SlowPause.
func (o *outbox) mayLeaveBusy(now time.Time) bool {
	if o.movesEarnedAt.Sub(now) > (promptTries-1)*SlowPause {
		return false
	}
	if o.movesEarnedAt.Before(now) {
		o.movesEarnedAt = now
	}
	o.movesEarnedAt = o.movesEarnedAt.Add(SlowPause)
	return true
}

// mayLeaveSilent reports whether to move on from the preferred validator, for want of a parcel's outcome.
// Unless a block that was cut well after the receipt lacks it, it may only be that blocks are slow.
func (o *outbox) mayLeaveSilent(p *parcel, now time.Time) bool {
	blocksArePrompt := o.lastCut.Clock().After(p.awaitedBy.Add(-o.config.Patience / 2))
	return o.wasLeftOut(p) && (blocksArePrompt || o.mayLeaveBusy(now))
}

// isInDoubt reports whether the newest offer's validator may well be carrying the parcel's cancels, but could not vouch for them.
func (p *parcel) isInDoubt() bool {
	return refusal.CodeOf(p.failure) == refusal.UnknownOutcome && !p.awaitedBy.IsZero()
}

// follow makes due the parcels in doubt that the preferred validator has not had.
func (o *outbox) follow(preferred int, now time.Time) {
	for _, p := range o.parcels {
		if !p.inFlight && p.isInDoubt() && !slices.Contains(p.tried, preferred) {
			p.due, p.awaitedBy = now, time.Time{}
		}
	}
}
