package census

// This file tells a validator that its clock is wrong, by the clocks in its peers' bulletins.

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// ClockTolerance is how far apart two clocks may be before one is called wrong. It is half of the usual
// nonce_ahead, so a clock within it refuses no order whose sender's clock is within it too.
const ClockTolerance = 2500 * time.Millisecond

// ahead is this clock less the sender's, plus the way from the sender.
func (r *report) ahead() time.Duration { return r.heard.Sub(r.Clock.Clock()) }

// followClock carries over from the sender's last report since when this clock has seemed to be ahead of its.
func (r *report) followClock(last *report) {
	switch {
	case r.ahead() <= ClockTolerance, last.heard.IsZero():
	case last.ahead() <= ClockTolerance:
		r.lateSince = r.heard
	default:
		r.lateSince = last.lateSince
	}
}

// clockSide is 1 if this clock is ahead of the sender's beyond the tolerance, -1 if it is behind, and else 0.
// Bulletins that come late look like those of a slow clock. Those that a stall has held up come all at once, and prove nothing.
func (r *report) clockSide() int {
	switch {
	case r.ahead() < -ClockTolerance:
		return -1
	case r.ahead() > ClockTolerance && r.heard.Sub(r.lateSince) >= tellEvery/2:
		return 1
	}
	return 0
}

// clockIsWrong reports whether most of the power that is heard has its clocks on one side of this one, beyond the tolerance.
// That must also be more than the faulty can muster, so liars alone can make no clock seem wrong.
func clockIsWrong(seats genesis.Validators, reports []report, now time.Time) bool {
	var heard int64
	var bySide [3]int64
	for v := range seats {
		if r := &reports[v]; now.Sub(r.heard) <= bulletinLife {
			heard += seats[v].Power
			bySide[1+r.clockSide()] += seats[v].Power
		}
	}
	against := max(bySide[0], bySide[2])
	return 2*against > heard && against >= seats.OneHonest()
}

// ClockIsWrong reports whether this validator's clock was wrong at the last bulletin, its own included. It waits for no lock.
func (c *Census) ClockIsWrong() bool { return c.wrongClock.Load() }
