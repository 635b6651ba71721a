package gossip

// A block needs its batches saved by f+2 validators. If liars do not help and a third lag, one of those is a laggard.
// This file finds the cut that such a laggard can save at once.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A peer lags if it does not advertise what has been here for lagAfter. That is over twice the time between adverts.
const lagAfter = 1500 * unit.Millisecond

// lags reports whether a validator lacks old batches in the lanes of f+1 origins. Liars' lanes are too few.
func (g *Gossip) lags(lackedSince []unit.Time) bool {
	validators := g.cfg.Genesis.Validators
	var power int64
	for origin, since := range lackedSince {
		if since < g.now()-lagAfter {
			power += validators[origin].Power
		}
	}
	return power >= validators.OneHonest()
}

// lackedSince says for each lane when the first batch after from came here that v does not advertise.
// It is the present if there is none, and for a forked lane, since adverts do not tell branches apart.
func (g *Gossip) lackedSince(v unit.Validator, from block.Cut) []unit.Time {
	times := slices.Repeat([]unit.Time{g.now()}, len(g.peers))
	for origin := range unit.Validator(len(times)) {
		if v == g.cfg.Self || g.store.Forked(origin) {
			continue
		}
		isAdvertised := func(tip block.Tip) bool { return g.peers[v].reaches(origin, tip) }
		times[origin] = min(times[origin], g.store.FirstFailedAt(origin, from[origin], isAdvertised))
	}
	return times
}

// OnlyHeld lowers the credits to what f+2 voters hold. It changes nothing if so many do not lag. Voters says who they are.
// If it is nil or names too few, all who are heard from count, and f of them are taken to lie.
//
// Every lane stops at the same time of arrival, which keeps the cut level. Liars could put that time off for
// ever by advertising nothing, so it is at most longest ago.
func (g *Gossip) OnlyHeld(from block.Cut, credits lane.Credits, voters []bool, longest time.Duration) lane.Credits {
	g.mu.Lock()
	defer g.mu.Unlock()
	until, isNeeded := g.heldUntil(from, voters)
	if !isNeeded {
		return credits
	}
	until = max(until, g.now()-span(longest))
	credits = slices.Clone(credits)
	for origin := range unit.Validator(len(credits)) {
		credits[origin] = min(credits[origin], g.store.WorkBefore(origin, from[origin], until))
		if g.store.Forked(origin) {
			credits[origin] = 0
		}
	}
	return credits
}

// heldUntil is the time of arrival before which enough validators advertise every batch, if a laggard is among them.
func (g *Gossip) heldUntil(from block.Cut, voters []bool) (until unit.Time, needsLaggard bool) {
	validators := g.cfg.Genesis.Validators
	holders, enough := g.possibleHolders(voters)
	holdsUntil := make([]unit.Time, len(validators))
	var keepingUp int64
	for _, v := range holders {
		lackedSince := g.lackedSince(v, from)
		holdsUntil[v] = slices.Min(lackedSince)
		if !g.lags(lackedSince) {
			keepingUp += validators[v].Power
		}
		if keepingUp >= enough {
			return 0, false
		}
	}
	return reachedBy(enough, validators, func(v int) unit.Time { return holdsUntil[v] }), true
}

// possibleHolders lists the validators that may save a block's batches, and says how much of their power must.
func (g *Gossip) possibleHolders(voters []bool) (holders []unit.Validator, enough int64) {
	validators := g.cfg.Genesis.Validators
	var heard, voting []unit.Validator
	var heardPower, votingPower int64
	for v := range unit.Validator(len(validators)) {
		if !g.isHeard(v) {
			continue
		}
		heard, heardPower = append(heard, v), heardPower+validators[v].Power
		if voters != nil && voters[v] {
			voting, votingPower = append(voting, v), votingPower+validators[v].Power
		}
	}
	if votingPower >= validators.TwoHonest() {
		return voting, validators.TwoHonest()
	}
	// If less than f+2 and f is heard from, all of that must hold the batches, since a quorum must be among it.
	mostFaulty := validators.OneHonest() - 1
	return heard, min(validators.TwoHonest()+mostFaulty, heardPower)
}

func (g *Gossip) isHeard(v unit.Validator) bool {
	return v == g.cfg.Self || g.now()-g.peers[v].advertised <= advertLife
}
