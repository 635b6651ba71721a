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
	return !r.isReady(v) || r.seats[v].strikes > 1 && r.resting()[v]
}

// Strikes is how many of a validator's failed turns still count against it.
func (r *Rota) Strikes(v int) int { return r.seats[v].strikes }

// resting says of each validator whether it has one of the places for resting.
//
// Liars can make honest turns slow or fail, and can leave honest votes out of commits. They must not win half of the
// turns by that, so the places are limited: a network that is all ready keeps over twice the liars' power at work.
// Whoever has been passed over keeps its place until the draw comes to it again. The limit so holds for every lap,
// even if liars always pick on those whose turns come next.
func (r *Rota) resting() []bool {
	validators := r.network.Validators
	mostFaulty := validators.OneHonest() - 1
	room := min(validators.Power()-(2*mostFaulty+1), (r.powerOf(r.isReady)-1)/2)

	claimants := r.those(r.needsRest)
	slices.SortStableFunc(claimants, func(a, b int) int { return r.seats[b].compareNeed(&r.seats[a]) })
	resting := make([]bool, len(r.seats))
	for _, v := range claimants {
		if resting[v] = r.power(v) <= room; resting[v] {
			room -= r.power(v)
		}
	}
	return resting
}

func (r *Rota) needsRest(v int) bool {
	s := &r.seats[v]
	hasCause := s.wasPassed || s.rest > 0 || s.absence() > 0
	return s.isReady && hasCause && !slices.Contains(r.network.Pardoned, v)
}

// compareNeed orders two claims to a place: by having one already, then by a strike, by absence and by slowness.
func (s *seat) compareNeed(other *seat) int {
	return cmp.Or(
		cmp.Compare(flag(s.wasPassed, 1), flag(other.wasPassed, 1)),
		cmp.Compare(max(s.rest, longestSlowRest), max(other.rest, longestSlowRest)),
		cmp.Compare(s.absence(), other.absence()),
		cmp.Compare(s.rest, other.rest),
	)
}

// drawOpener moves the openers up by one height, and adds the next validator of the draw that is ready and does not rest.
// The strongest has a turn in every lap of the draw, and the others in proportion to their power.
func (r *Rota) drawOpener() {
	var strongest int64
	for v, rests := range r.resting() {
		if r.isReady(v) && !rests {
			strongest = max(strongest, r.power(v))
		}
	}
	places := uint64(len(r.network.Draw))
	for {
		lap, v := r.drawn/places, r.network.Draw[r.drawn%places]
		r.drawn++
		if !r.isReady(v) || !hasTurnInLap(lap, uint64(r.power(v)), uint64(strongest)) {
			continue
		}
		s := &r.seats[v]
		s.wasPassed = false // It must earn its place anew.
		if s.wasPassed = r.needsRest(v) && r.resting()[v]; !s.wasPassed {
			copy(r.openers[:], r.openers[1:])
			r.openers[Lookahead-1] = v
			return
		}
	}
}

// hasTurnInLap is true in power out of every strongest laps, evenly spread.
func hasTurnInLap(lap, power, strongest uint64) bool {
	high, low := bits.Mul64(lap, power)
	return bits.Rem64(high, low, strongest) < power
}

// The ranks in which validators have the rounds of a height.
const (
	openerRank = iota
	readyRank
	doubtfulRank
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

	order, doubtful := r.those(func(int) bool { return true }), r.doubtful()
	ranks, lots := make([]int, len(r.seats)), make([]uint64, len(r.seats))
	for _, v := range order {
		ticket := unit.Sum(wire.AppendUint(hashedSeed[:], uint64(v)))
		lots[v] = binary.BigEndian.Uint64(ticket[:]) / uint64(r.power(v))
		ranks[v] = r.rank(v, doubtful[v])
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(lots[a], lots[b]))
	})
	return order
}

// doubtful says of each validator whether it rests for absence or for a failed turn, and so would probably fail another.
// Slowness does not count, nor do strikes that most validators have, or liars could line up by framing the honest.
func (r *Rota) doubtful() []bool {
	isStruck := func(v int) bool { return r.seats[v].strikes > 0 && r.seats[v].rest > 0 }
	strikesTell := 2*r.powerOf(isStruck) <= r.network.Validators.Power()
	doubtful := r.resting()
	for v := range doubtful {
		doubtful[v] = doubtful[v] && (r.seats[v].absence() > 0 || strikesTell && isStruck(v))
	}
	return doubtful
}

func (r *Rota) rank(v int, isDoubtful bool) int {
	switch s := r.seats[v]; {
	case v == r.openers[0]:
		return openerRank
	case !s.isReady:
		return unreadyRank
	case s.hasWasted:
		return wastefulRank
	case isDoubtful:
		return doubtfulRank
	}
	return readyRank
}
