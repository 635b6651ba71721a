package gossip

// A validator has its own batches at once. If all the others reach it seconds late, its lane is that far ahead of
// theirs in its store, and in no other. By the times of arrival it would then find no other's cut level, and no other
// would find its own so. The lanes of a few neighbours may lead likewise. This file measures those leads for the store.

import (
	"math"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A lead of up to leastLead is no more than distance and clocks explain, and lane.LevelTolerance covers it.
const leastLead = spreadTime

// noteTransit follows the storing of a batch.
func (g *holdings) noteTransit(b *lane.Batch) {
	if head, _ := g.store.Head(b.Origin); head == b.Tip() {
		g.peers[b.Origin].transit = max(unit.TimeOf(time.Now())-max(b.Stamp, 0), 0)
	}
}

// reviewLeads needs the lock.
func (g *holdings) reviewLeads() {
	var lateness unit.Time
	if !g.charters.Load().floorsBind() { // No cut is judged by times of arrival then.
		lateness = g.lateness()
	}
	for origin := range g.peers {
		lead := lateness - g.peers[origin].transit
		if lead <= leastLead {
			lead = 0
		}
		g.store.SetLead(unit.Validator(origin), lead)
	}
}

// lateness is the time within which the lanes of f+1 running peers get here, or 0 if so many are not heard.
// Liars cannot make it longer than f+1 honest lanes take, nor shorter than the quickest does.
//
// Stamps are by other clocks. So a lane counts as late only while it lacks what its origin named in its last advert but one.
func (g *holdings) lateness() unit.Time {
	const unheard = math.MinInt64
	validators := g.seats()
	promptness := reachedBy(validators.OneHonest(), validators, func(v int) unit.Time {
		origin, p := unit.Validator(v), &g.peers[v]
		if origin == g.cfg.Self || !g.isHeard(origin) || len(p.previous) == 0 {
			return unheard
		}
		if head, _ := g.store.Head(origin); head.Before(p.previous[v].tip()) {
			return -p.transit
		}
		return 0
	})
	if promptness == unheard {
		return 0
	}
	return -promptness
}
