package gossip

// This file pulls what others claim, so that a proposer holds every batch on which a voter's floor can insist.
//
// An origin can keep a batch from the proposer, and nearly half of those who claim it may be liars that never serve.
// So several are asked at once: first the one that last served the lane, and last those that have failed to.

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// claimGrace is how long a claimed batch is left to come by itself. Its origin pushed it before anyone claimed it.
	claimGrace = 100 * unit.Millisecond
	// claimantsAsked is how many are asked at once for what a third of the power claims. If all fail, twice as many are.
	claimantsAsked = 3
	// What too few claim may be a liar's invention, so one of them is asked, and only so often.
	narrowPullInterval = unit.Second
)

// A pursuit is the last pull of what is claimed in one lane.
type pursuit struct {
	asked       []askedClaimant
	until       unit.Time // the answers are awaited
	narrowUntil unit.Time
}

// An askedClaimant has a Walk open, so that the store takes its answer however full of a liar's litter the lane is.
type askedClaimant struct {
	peer unit.Validator
	walk *lane.Walk
}

func (a askedClaimant) isDone() bool { return a.walk.Done() }

func (r *round) pullClaimed() {
	if r.intake.parking || !r.charters.Load().haveFloors() {
		return
	}
	grace := claimGrace
	if r.answersAreSlow() {
		grace += r.latency
	}
	overdue := r.stopwatch.now() - floor.Instant(grace)
	for origin := range unit.Validator(len(r.peers)) {
		r.pursue(origin, r.tally.Lack(origin, overdue))
	}
}

func (r *round) pursue(origin unit.Validator, lack floor.Lack) {
	p := &r.repair.pursuits[origin]
	allFailed := len(p.asked) > 0 && !slices.ContainsFunc(p.asked, askedClaimant.isDone)
	if allFailed && r.now < p.until {
		return
	}
	last := p.asked
	p.asked = nil
	for _, a := range last {
		if allFailed {
			r.peers[a.peer].mistrustedUntil = r.now + mistrustFor
		}
		defer r.store.Close(a.walk) // after the next have opened, which keep what has come so far
	}
	count := claimantsAsked << one(allFailed)
	if !lack.IsWide {
		if len(lack.Sources) == 0 || r.now < p.narrowUntil {
			return
		}
		count, p.narrowUntil = 1, r.now+narrowPullInterval
	}
	for _, source := range r.bestClaimants(lack.Sources, r.peers[origin].supplier, count) {
		// An answer begins with the newest batch. If the last was cut short, only a goal that stays put is ever reached.
		goal := source.Last
		if allFailed {
			goal = source.First
		}
		walk := r.store.Chase(lane.Want{Origin: origin, From: lack.Committed, To: goal}, lack.Limit)
		for _, gap := range walk.AppendGaps(nil) {
			if lack.Held.Before(gap.To) {
				gap.From = lack.Held
			}
			if wants := r.wants[source.Validator]; len(wants) < maxWants {
				r.wants[source.Validator] = append(wants, gap.Want)
			}
		}
		p.asked = append(p.asked, askedClaimant{source.Validator, walk})
	}
	p.until = r.now + claimGrace + max(r.latency, promptLatency)
}

// bestClaimants draws so many of the sources. It leaves out those whose batch has come, and waits to be verified.
func (r *round) bestClaimants(sources []floor.Source, supplier unit.Validator, count int) []floor.Source {
	sources = slices.DeleteFunc(sources, func(s floor.Source) bool {
		return !r.audible(s.Validator) || r.intake.inbox.find(s.First.Hash) != nil
	})
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	rank := func(s floor.Source) int {
		return 2*one(r.now < r.peers[s.Validator].mistrustedUntil) + one(s.Validator != supplier)
	}
	slices.SortStableFunc(sources, func(a, b floor.Source) int { return cmp.Compare(rank(a), rank(b)) })
	return sources[:min(count, len(sources))]
}
