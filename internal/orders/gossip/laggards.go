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

// holding returns the time of arrival before which a validator advertises every batch of those runs. The validator
// lags if it lacks old batches in the lanes of f+1 origins, since liars' lanes are too few for that.
func (g *holdings) holding(v unit.Validator, runs []lane.Run) (until unit.Time, lags bool) {
	validators, now := g.seats(), g.now()
	var lacking int64
	until = now
	for origin, run := range runs {
		_, lackedSince := run.HeldBy(g.peers[v].head(unit.Validator(origin)))
		until = min(until, lackedSince)
		if lackedSince < now-lagAfter {
			lacking += validators[origin].Power
		}
	}
	if v == g.cfg.Self {
		return now, false
	}
	return until, lacking >= validators.OneHonest()
}

// runsAfter leaves a forked lane's run empty, since adverts do not tell branches apart.
func (g *holdings) runsAfter(from block.Cut) []lane.Run {
	from = from.Resized(len(g.peers)) // Its block may add a seat, and not have committed yet.
	runs := make([]lane.Run, len(from))
	for origin := range unit.Validator(len(runs)) {
		if !g.store.Forked(origin) {
			runs[origin] = g.store.RunAfter(origin, from[origin])
		}
	}
	return runs
}

// aThirdLags reports whether more of those who are heard from lag than there can be liars.
func (g *holdings) aThirdLags(from block.Cut) bool {
	validators, runs := g.seats(), g.runsAfter(from)
	var lagging int64
	for v := range unit.Validator(len(validators)) {
		if _, lags := g.holding(v, runs); lags && g.isHeard(v) {
			lagging += validators[v].Power
		}
	}
	return lagging >= validators.OneHonest()
}

// OnlyHeld lowers the credits to what f+2 voters hold. It changes nothing if so many do not lag. Voters says who they are.
// If it is nil or names too few, all who are heard from count, and f of them are taken to lie.
//
// Every lane stops at the same time of arrival, which keeps the cut level. Liars could put that time off for
// ever by advertising nothing, so it is at most longest ago.
func (g *holdings) OnlyHeld(from block.Cut, credits lane.Credits, voters []bool, longest time.Duration) lane.Credits {
	g.mu.Lock()
	defer g.mu.Unlock()
	runs := g.runsAfter(from)
	validators := g.seats()
	holders, enough := g.possibleHolders(voters)
	holdsUntil := make([]unit.Time, len(validators))
	var keepingUp int64
	for _, v := range holders {
		var lags bool
		if holdsUntil[v], lags = g.holding(v, runs); !lags {
			keepingUp += validators[v].Power
		}
		if keepingUp >= enough {
			return credits
		}
	}
	until := max(reachedBy(enough, validators, func(v int) unit.Time { return holdsUntil[v] }), g.now()-span(longest))
	credits = slices.Clone(credits)
	for origin := range min(len(credits), len(runs)) {
		credits[origin] = min(credits[origin], runs[origin].WorkBefore(until))
	}
	return credits
}

// possibleHolders lists the validators that may save a block's batches, and says how much of their power must.
func (g *holdings) possibleHolders(voters []bool) (holders []unit.Validator, enough int64) {
	validators := g.seats()
	var heard, voting []unit.Validator
	var heardPower, votingPower int64
	for v := range unit.Validator(len(validators)) {
		if !g.isHeard(v) {
			continue
		}
		heard, heardPower = append(heard, v), heardPower+validators[v].Power
		if int(v) < len(voters) && voters[v] {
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

func (g *holdings) isHeard(v unit.Validator) bool {
	return v == g.cfg.Self || g.now()-g.peers[v].advertised <= advertLife
}
