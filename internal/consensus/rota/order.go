package rota

// This file deals out the turns.

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Lookahead is how many heights have their openers fixed, the open one included. A height's opener is its proposer
// in round 0. It takes its cut before the height begins, and must know of its turn a height before that.
const Lookahead = 3

// Opener returns the proposer in round 0, so many heights after the open one. That must be under Lookahead.
func (r *Rota) Opener(ahead int) int { return r.openers[ahead] }

// Proposer returns the proposer in a round of the open height.
func (r *Rota) Proposer(round int32) int { return r.order[int(round)%len(r.order)] }

// Proposers lists those of the open height by round. The caller must not change the list.
func (r *Rota) Proposers() []int { return r.order }

// IsPassedOver reports whether a validator opens no heights for a reason that its operator should look into: it is
// not ready, or it rests after repeated failures. Any validator may have to rest now and then.
func (r *Rota) IsPassedOver(v int) bool {
	if r.power(v) == 0 {
		return false
	}
	return !r.isReady(v) || r.seats[v].strikes > 1 && !r.eligible()[v]
}

// Strikes is how many of a validator's failed turns still count against it.
func (r *Rota) Strikes(v int) int { return r.seats[v].strikes }

// eligible says of each validator whether it may open a height: it is ready, and does not rest.
//
// The places for resting are limited, and go to the strongest claims. Liars can make honest turns slow or fail, and must
// not win half of the turns by that. So a network that is all ready keeps over twice the liars' power eligible.
func (r *Rota) eligible() []bool {
	validators := r.network.Validators
	mostFaulty := validators.OneHonest() - 1
	room := min(validators.Power()-(2*mostFaulty+1), (r.powerOf(r.isReady)-1)/2)

	ready := r.those(r.isReady)
	slices.SortStableFunc(ready, func(a, b int) int { return cmp.Compare(r.seats[b].claim(), r.seats[a].claim()) })
	eligible := make([]bool, len(r.seats))
	for _, v := range ready {
		needsRest := r.seats[v].rest > 0 && !slices.Contains(r.network.Pardoned, v)
		if needsRest && r.power(v) <= room {
			room -= r.power(v)
		} else {
			eligible[v] = true
		}
	}
	return eligible
}

// claim ranks a seat for the places: first a strike, then its own word that it is slow, and last a slow turn. In a crash
// in prices most turns are slow for their blocks' sake, and would leave no place for a host that is about to fail one.
func (s *seat) claim() unit.Time {
	switch {
	case s.restsForStrike():
		return s.rest + excusedRest
	case s.ailing > 0:
		return longestSlowRest + s.ailing
	}
	return s.rest
}

// drawOpener moves the openers up by one height, and adds the next eligible validator of the draw.
// The strongest has a turn in every lap of the draw, and the others in proportion to their power.
func (r *Rota) drawOpener(staggers bool) {
	eligible := r.eligible()
	var strongest int64
	for v := range eligible {
		if eligible[v] {
			strongest = max(strongest, r.power(v))
		}
	}
	places := uint64(len(r.network.Draw))
	for {
		lap, place := r.drawn/places, r.drawn%places
		v := r.network.Draw[place]
		r.drawn++
		var offset uint64
		if staggers {
			offset = r.powerBefore(place)
		}
		if eligible[v] && hasTurnInLap(lap, offset, uint64(r.power(v)), uint64(strongest)) {
			copy(r.openers[:], r.openers[1:])
			r.openers[Lookahead-1] = v
			return
		}
	}
}

// replaceRetired draws others for the turns that were fixed for validators who have retired since.
func (r *Rota) replaceRetired() {
	if r.powerOf(r.isReady) == 0 {
		r.noteReadiness(Ledger{})
	}
	openers := r.openers
	for i, v := range openers {
		if r.power(v) == 0 {
			r.drawOpener(false)
			openers[i] = r.openers[Lookahead-1]
		}
	}
	r.openers = openers
}

// powerBefore is that of the validators who come before a place in the draw.
func (r *Rota) powerBefore(place uint64) (power uint64) {
	for _, v := range r.network.Draw[:place] {
		power += uint64(r.power(v))
	}
	return power
}

// hasTurnInLap is true in power out of every strongest laps, evenly spread. With no offset, all validators of one power
// have their turns in the same laps, and so many small liars have theirs in a row.
func hasTurnInLap(lap, offset, power, strongest uint64) bool {
	high, low := bits.Mul64(lap, power)
	return (bits.Rem64(high, low, strongest)+offset)%strongest < power
}

// The ranks in which validators have the rounds of a height.
const (
	openerRank = iota
	readyRank
	restingRank
	wastefulRank
	unreadyRank
)

// drawRounds lists the proposers of the open height by round. Within a rank they go by lots, which depend only on the
// draw and the height. No one validator keeps the second round, or a liar there would gain every turn that it spoiled.
func (r *Rota) drawRounds(height unit.Height) []int {
	seed := wire.AppendUint([]byte("halyard/rota"), height)
	for _, v := range r.network.Draw {
		seed = wire.AppendUint(seed, uint64(v))
	}
	hashedSeed := unit.Sum(seed)

	order := r.those(func(int) bool { return true })
	eligible, restsTell := r.eligible(), r.restsTell()
	ranks, lots := make([]int, len(r.seats)), make([]uint64, len(r.seats))
	for _, v := range order {
		ticket := unit.Sum(wire.AppendUint(hashedSeed[:], uint64(v)))
		lots[v] = binary.BigEndian.Uint64(ticket[:]) / uint64(r.power(v))
		ranks[v] = r.rank(v, restsTell && !eligible[v])
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(lots[a], lots[b]))
	})
	return order
}

// restsTell reports whether rests say who would probably fail a round. They do not once most validators rest for a
// strike, or liars could line up by spoiling the turns of the honest between them.
func (r *Rota) restsTell() bool {
	return 2*r.powerOf(func(v int) bool { return r.seats[v].restsForStrike() }) <= r.network.Validators.Power()
}

func (r *Rota) rank(v int, rests bool) int {
	switch s := r.seats[v]; {
	case v == r.openers[0]:
		return openerRank
	case !s.isReady:
		return unreadyRank
	case s.hasWasted:
		return wastefulRank
	case rests:
		return restingRank
	}
	return readyRank
}
