package rota

// This file says what follows from failed turns: a longer timeout, and cuts that liars cannot spoil.

import (
	"slices"
	"time"
)

const (
	// LikelyLiars is how many turns in a row may fail before anything but their proposers is suspected.
	LikelyLiars = 4
	// maxDoublings only keeps the timeout from overflowing. The engine has a lower limit of its own.
	maxDoublings = 16
)

// Failed is how many turns have failed since the last block with a cut, once the open height has come to a round.
func (r *Rota) Failed(round int32) int { return r.failed + int(round) }

// MayDecline reports whether a proposer that cannot witness may leave a round to the next. A third of the validators
// may have just begun to lag. After more failed turns than that nobody may be any better placed, and a proposer must
// offer at least an empty block.
func (r *Rota) MayDecline(round int32) bool {
	return r.Failed(round) < max(LikelyLiars, len(r.order)/3)
}

// Timeout is how long a validator waits for the block of a round, before it says that it is done waiting.
//
// It is half of par. It doubles with each failed turn that liars cannot account for, since the fault is then the
// timeout's. The more validators are unready, the fewer of the rest can be lying.
func (r *Rota) Timeout(round int32) time.Duration {
	mostFaulty := (len(r.order) - 1) / 3
	unready := len(r.order) - len(r.those(r.isReady))
	liars := max(mostFaulty-unready, min(mostFaulty, LikelyLiars))
	doublings := min(max(r.Failed(round)-liars, 0), maxDoublings)
	return (r.par() / 2).Duration() << doublings
}

// QuorumIsReady reports whether over two thirds of the power says that it can witness.
func (r *Rota) QuorumIsReady() bool { return r.powerOf(r.isReady) >= r.network.Validators.Quorum() }

// MayBeUnderAttack reports whether turns have been wasted since the last fresh cut, and liars may be all that is
// wrong. They cannot be if a third of the power is unready, or more than that has wasted turns.
func (r *Rota) MayBeUnderAttack(round int32) bool {
	failedHere := r.order[:min(int(round), len(r.order))]
	wasteful := r.powerOf(func(v int) bool { return r.seats[v].hasWasted || slices.Contains(failedHere, v) })
	return wasteful > 0 && wasteful <= r.network.Validators.OneHonest() && r.QuorumIsReady()
}

// IsUntroubled reports whether no turn has been wasted since the last fresh cut. Patience that is given only then
// cannot be claimed by each of a row of liars.
func (r *Rota) IsUntroubled(round int32) bool {
	return r.Failed(round) == 0 && !r.MayBeUnderAttack(round)
}

// MustBeCareful reports whether a validator has failed a turn in the last two minutes, or has more than one strike.
// Liars may have spoiled its cuts, and it must give them no further chance.
func (r *Rota) MustBeCareful(v int) bool {
	return r.power(v) > 0 && (r.seats[v].restsForStrike() || r.seats[v].strikes > 1)
}
