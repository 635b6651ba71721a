package rota

// This file says what follows from failed turns: a longer timeout, and cuts that liars cannot spoil.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

const (
	// fewTurns in a row may be declined in any network, however small.
	fewTurns = 4
	// maxDoublings only keeps the timeout from overflowing. The engine has a lower limit of its own.
	maxDoublings = 16
)

// Failed is how many turns have failed since the last block with a cut, once the open height has come to a round.
func (r *Rota) Failed(round int32) int { return r.failed + int(round) }

// wasters lists those who have wasted a turn since the last fresh cut, once the open height has come to a round.
func (r *Rota) wasters(round int32) (wasters genesis.Validators) {
	failedHere := r.order[:min(int(round), len(r.order))]
	for _, v := range r.those(func(v int) bool { return r.seats[v].hasWasted || slices.Contains(failedHere, v) }) {
		wasters = append(wasters, genesis.Validator{Power: r.power(v)})
	}
	return wasters
}

// MayDecline reports whether a proposer that cannot witness may leave a round to the next. A third of the power
// may have just begun to lag. Once that much has failed nobody may be any better placed, and a proposer must
// offer at least an empty block.
func (r *Rota) MayDecline(round int32) bool {
	return r.Failed(round) < fewTurns || r.wasters(round).Power() < r.network.Validators.Power()/3
}

// Timeout is the least that a validator waits for the block of a round. Its own Measures may call for more.
//
// It is half of par. Tendermint needs a timeout that grows in the end, whatever the measures have missed. So once more
// power has wasted turns than liars can have, it doubles with each failed turn that they cannot account for.
func (r *Rota) Timeout(round int32) time.Duration {
	wasters, doublings := r.wasters(round), 0
	if mostFaulty := r.network.Validators.OneHonest() - 1; wasters.Power() > mostFaulty {
		doublings = min(max(r.Failed(round)-wasters.MostSeatsWithin(mostFaulty), 0), maxDoublings)
	}
	return (r.par() / 2).Duration() << doublings
}

// QuorumIsReady reports whether over two thirds of the power says that it can witness.
func (r *Rota) QuorumIsReady() bool { return r.powerOf(r.isReady) >= r.network.Validators.Quorum() }

// MayBeUnderAttack reports whether turns have been wasted since the last fresh cut, and liars may be all that is
// wrong. They cannot be if a third of the power is unready, or more than that has wasted turns.
func (r *Rota) MayBeUnderAttack(round int32) bool {
	wasteful := r.wasters(round).Power()
	return wasteful > 0 && wasteful <= r.network.Validators.OneHonest() && r.QuorumIsReady()
}

// IsUntroubled reports whether no turn has been wasted since the last fresh cut. Patience that is given only then
// cannot be claimed by each of a row of liars.
func (r *Rota) IsUntroubled(round int32) bool {
	return r.Failed(round) == 0 && !r.MayBeUnderAttack(round)
}

// MustBeCareful reports whether a validator has failed a turn in the last two minutes, or has more than one strike.
// Liars may have spoiled its cuts. If its blocks do fail, it must give them no further chance.
func (r *Rota) MustBeCareful(v int) bool {
	return r.power(v) > 0 && (r.seats[v].restsForStrike() || r.seats[v].strikes > 1)
}
