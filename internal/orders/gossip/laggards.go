package gossip

// A block needs its batches saved by f+2 validators. If liars do not help and a third lag, one of those is a laggard.
// This file finds the cut that such a laggard can save at once. Package witness decides when to use it.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A peer lags if it does not advertise what has been here for lagAfter. That is over twice the time between adverts.
const lagAfter = 1500 * unit.Millisecond

// Lags reports whether a validator lacks old batches after from, in the lanes of f+1 origins. Liars' lanes are too few.
func (g *Gossip) Lags(v unit.Validator, from block.Cut) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lags(g.lackedSince(v, from))
}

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

// OnlyHeld lowers the credits to what enough validators hold (see enoughHolders). It changes nothing if so many do not lag.
//
// Every lane stops at the same time of arrival, which keeps the cut level. Liars could put that time off for
// ever by advertising nothing, so it is at most longest ago.
func (g *Gossip) OnlyHeld(from block.Cut, credits lane.Credits, longest time.Duration) lane.Credits {
	g.mu.Lock()
	defer g.mu.Unlock()
	until, isNeeded := g.heldUntil(from)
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

// NeedsLaggard reports whether too few validators keep up with the batches after from to be sure of f+2 honest ones.
func (g *Gossip) NeedsLaggard(from block.Cut) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, needsLaggard := g.heldUntil(from)
	return needsLaggard
}

// heldUntil is the time of arrival before which enough validators advertise every batch, and whether a laggard is among them.
func (g *Gossip) heldUntil(from block.Cut) (until unit.Time, needsLaggard bool) {
	validators := g.cfg.Genesis.Validators
	holdsUntil := make([]unit.Time, len(validators))
	var keepingUp int64
	for v := range unit.Validator(len(validators)) {
		if !g.isHeard(v) {
			continue
		}
		lackedSince := g.lackedSince(v, from)
		holdsUntil[v] = slices.Min(lackedSince)
		if !g.lags(lackedSince) {
			keepingUp += validators[v].Power
		}
	}
	enough := g.enoughHolders()
	return reachedBy(enough, validators, func(v int) unit.Time { return holdsUntil[v] }), keepingUp < enough
}

// HoldsOnlyPart reports whether some peer advertises all that part reads after from, but not all that whole does.
// Adverts do not tell the branches of a forked lane apart, so one of those may always be held only in part.
func (g *Gossip) HoldsOnlyPart(from, part, whole block.Cut) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for v := range unit.Validator(len(g.peers)) {
		if part[v] != whole[v] && (g.store.Forked(v) || whole[v].Incarnation != from[v].Incarnation) {
			return true
		}
		claim := &g.peers[v].advert
		if v != g.cfg.Self && g.isHeard(v) && claim.covers(from, part) && !claim.covers(from, whole) {
			return true
		}
	}
	return false
}

// IsHeld reports whether enough validators advertise all that a cut reads after from.
func (g *Gossip) IsHeld(from, cut block.Cut) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.ownAdvert()
	var power int64
	for v := range unit.Validator(len(g.peers)) {
		claim := &g.peers[v].advert
		if v == g.cfg.Self {
			claim = &own
		}
		if g.isHeard(v) && claim.covers(from, cut) {
			power += g.cfg.Genesis.Validators[v].Power
		}
	}
	return power >= g.enoughHolders()
}

func (a *advert) covers(from, cut block.Cut) bool {
	for origin, tip := range cut {
		isRead := origin >= len(from) || tip != from[origin]
		if isRead && !a.reaches(unit.Validator(origin), tip) {
			return false
		}
	}
	return true
}

// enoughHolders is the power that leaves f+2 if f of it lie. If less is heard from, it is all of that, since a quorum must be among it.
func (g *Gossip) enoughHolders() int64 {
	validators := g.cfg.Genesis.Validators
	var heard int64
	for v := range unit.Validator(len(validators)) {
		if g.isHeard(v) {
			heard += validators[v].Power
		}
	}
	mostFaulty := validators.OneHonest() - 1
	return max(min(validators.TwoHonest()+mostFaulty, heard), validators.Quorum())
}

func (g *Gossip) isHeard(v unit.Validator) bool {
	return v == g.cfg.Self || g.now()-g.peers[v].advertised <= advertLife
}
