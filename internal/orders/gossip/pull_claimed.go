package gossip

// This file pulls what others claim, so that a proposer holds every batch on which a voter's floor can insist.
//
// An origin can keep a batch from the proposer, and nearly half of those who claim it may be liars that never serve.
// So several are asked at once: first the one that last served the lane, and last those that have failed to.

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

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

// An askedClaimant whose batch is known by its hash has a Walk open, so that the store takes its answer however full of a
// liar's litter the lane is.
type askedClaimant struct {
	peer   unit.Validator
	number uint64
	walk   *lane.Walk // nil if the claim was brief
}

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
	isDone := func(a askedClaimant) bool {
		if a.walk == nil {
			return !r.tally.Awaits(a.peer, origin, a.number)
		}
		return a.walk.Done()
	}
	allFailed := len(p.asked) > 0 && !slices.ContainsFunc(p.asked, isDone)
	if allFailed && r.now < p.until {
		return
	}
	last := p.asked
	p.asked = nil
	for _, a := range last {
		if allFailed {
			r.peers[a.peer].mistrustedUntil = r.now + mistrustFor
		}
		if a.walk != nil {
			defer r.store.Close(a.walk) // after the next have opened, which keep what has come so far
		}
	}
	sources := r.worthAsking(origin, lack.Sources)
	sources = slices.DeleteFunc(sources, func(s floor.Source) bool { return r.isOnItsWay(origin, s.First.Tip) })
	count, patience := claimantsAsked<<one(allFailed), max(r.latency, promptLatency)
	if r.isLinkFull() { // Each further answer would only delay the first.
		count, patience = 1, 2*max(r.latency, fullAnswers)
	}
	if !lack.IsWide {
		if len(sources) == 0 || r.now < p.narrowUntil {
			return
		}
		count, p.narrowUntil = 1, r.now+narrowPullInterval
	}
	for _, source := range r.bestClaimants(sources, r.peers[origin].supplier, count) {
		// An answer begins with the newest batch. If the last was cut short, only a goal that stays put is ever reached.
		goal := source.Last
		if allFailed {
			goal = source.First
		}
		p.asked = append(p.asked, r.askClaimant(source.Validator, origin, goal, lack))
	}
	p.until = r.now + claimGrace + patience
}

func (r *round) askClaimant(peer, origin unit.Validator, goal floor.Awaited, lack floor.Lack) askedClaimant {
	asked := askedClaimant{peer: peer, number: goal.Tip.Number}
	gaps := []lane.Gap{{Want: lane.Want{Origin: origin, From: lack.Committed, To: goal.Tip}}}
	if !goal.IsBrief() {
		asked.walk = r.store.Chase(gaps[0].Want, lack.Limit)
		gaps = asked.walk.AppendGaps(nil)
	}
	for _, gap := range gaps {
		if lack.Held.Before(gap.To) {
			gap.From = lack.Held
		}
		if wants := r.wants[peer]; len(wants) < maxWants {
			r.wants[peer] = append(wants, gap.Want)
		}
	}
	return asked
}

// worthAsking leaves out the sources whose batch has come, and waits to be verified.
//
// A brief claim is pulled by its number, which may miss if the lane has forked or is full of litter. So the rest are
// asked for their hashes too, in time for the next try.
func (r *round) worthAsking(origin unit.Validator, sources []floor.Source) []floor.Source {
	if len(sources) == 0 {
		return nil
	}
	queued := r.queuedOf(origin)
	sources = slices.DeleteFunc(sources, func(s floor.Source) bool {
		return !r.audible(s.Validator) || r.mayBePast(s.Validator) || slices.ContainsFunc(queued, s.First.Is)
	})
	for _, s := range sources {
		if r.tally.AskForHashes(s.Validator, r.stopwatch.now()) {
			r.claimWake.raise()
		}
	}
	return sources
}

// mayBePast reports whether a peer may have decided the heights for which this validator could take a cut. Its claims are
// then no use here, and a ledger that is catching up would pull every lane many times over. Just after a start that is not known.
func (r *round) mayBePast(peer unit.Validator) bool {
	p := &r.peers[peer]
	if p.advertised == 0 {
		return time.Since(r.started) < mostAdvertTicks*tickInterval
	}
	_, _, ledger := r.store.Heights()
	return p.book > ledger+2
}

// queuedOf lists the batches of a lane that wait to be verified.
func (r *round) queuedOf(origin unit.Validator) []*lane.Batch {
	if r.queued == nil {
		r.queued = map[unit.Validator][]*lane.Batch{}
		for _, copies := range r.intake.inbox.pending {
			b := copies[0].checked.Batch
			r.queued[b.Origin] = append(r.queued[b.Origin], b)
		}
	}
	return r.queued[origin]
}

// bestClaimants draws so many of the sources.
func (r *round) bestClaimants(sources []floor.Source, supplier unit.Validator, count int) []floor.Source {
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	rank := func(s floor.Source) int {
		return 2*one(r.now < r.peers[s.Validator].mistrustedUntil) + one(s.Validator != supplier)
	}
	slices.SortStableFunc(sources, func(a, b floor.Source) int { return cmp.Compare(rank(a), rank(b)) })
	return sources[:min(count, len(sources))]
}
