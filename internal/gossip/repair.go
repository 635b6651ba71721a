package gossip

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// What is missing has most likely been pushed and is on its way. So each wait
// here grows with the time that an answer takes: when the orders mesh is slow,
// or verification is behind, pulling would only fetch everything twice.
const (
	gapGrace    = 30 * unit.Millisecond  // plus that time, before pulling what a cut names
	leadGrace   = 150 * unit.Millisecond // plus that time, before pulling what a peer advertised
	minPatience = 300 * unit.Millisecond // plus twice that time, before asking someone else
	maxLatency  = 4 * unit.Second

	probeTicks     = 4
	latencySamples = 9

	// shunFor is how long a peer that did not deliver is the last choice.
	shunFor = 2 * unit.Second

	// silentAfter is when a peer's answers are taken not to be getting through.
	silentAfter = 2 * time.Second

	// A peer whose book is farAhead of our ledger is not followed: what it has
	// is committed, and is fetched only if the book turns out to need it.
	farAhead unit.Height = 8
)

// repair is the state of the pulls. There are two reasons for one. A gap is
// something that a cut names by hash. A lead is a peer's claim to have more of
// a lane than we do.
type repair struct {
	leads     []lead // by lane
	requests  map[stretch]*request
	latencies [latencySamples]unit.Time
	answers   int
}

type lead struct {
	peer  unit.Validator
	to    block.Tip // with no hash; zero if there is no lead
	since unit.Time
}

// A stretch names a gap or a lead for as long as it lasts. A lead has no start.
type stretch struct {
	origin   unit.Validator
	from, to block.Tip
}

// A request is the latest pull for a stretch.
type request struct {
	want     lane.Want
	peer     unit.Validator
	sent     unit.Time
	answered bool
	needed   unit.Time // when the stretch was last found missing
}

func newRepair(lanes int) repair {
	return repair{leads: make([]lead, lanes), requests: map[stretch]*request{}}
}

// latency is the median of recent answers, which a few liars cannot move far.
func (r *repair) latency() unit.Time {
	sorted := r.latencies
	slices.Sort(sorted[:])
	return sorted[latencySamples/2]
}

// probe keeps the latency current while nothing needs pulling.
func (g *Gossip) probe(tick int) {
	if tick%probeTicks == 0 {
		g.cfg.Control.Send(rand.IntN(len(g.peers)), KindPull, (&pull{sent: g.now()}).Append(nil))
	}
}

// answered runs once all that from sent in answer to a pull has been stored.
func (g *Gossip) answered(from unit.Validator, sent, now unit.Time) {
	if p := &g.peers[from]; sent > p.lastAnswer && sent <= now {
		p.lastAnswer = sent
		g.repair.latencies[g.repair.answers%latencySamples] = min(now-sent, maxLatency)
		g.repair.answers++
	}
	for _, r := range g.repair.requests {
		if r.peer == from && r.sent == sent {
			r.answered = true
			g.pullWake.raise()
		}
	}
}

// noteLeads takes up a peer's claims for the lanes that have no lead to follow.
func (g *Gossip) noteLeads(from unit.Validator) {
	p, now := &g.peers[from], g.now()
	if _, _, ledger := g.store.Heights(); now < p.shunnedUntil || p.book > ledger+farAhead {
		return
	}
	for i, claim := range p.heads {
		head, room := g.store.Head(unit.Validator(i))
		if room && head.Before(claim.tip()) && !head.Before(g.repair.leads[i].to) {
			g.repair.leads[i] = lead{from, claim.tip(), now}
		}
	}
}

// A round is one look at all that is missing, and the pulls that it calls for.
type round struct {
	*Gossip
	now, latency unit.Time
	wants        map[unit.Validator][]lane.Want
}

func (g *Gossip) pull() {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := round{g, g.now(), g.repair.latency(), map[unit.Validator][]lane.Want{}}
	for _, gap := range g.store.AppendGaps(nil) {
		r.fillGap(gap, g.cfg.Self)
	}
	for _, reader := range g.readers {
		for _, gap := range reader.walk.AppendGaps(nil) {
			r.fillGap(gap, reader.source)
		}
	}
	for origin := range g.repair.leads {
		r.followLead(unit.Validator(origin))
	}
	maps.DeleteFunc(g.repair.requests, func(_ stretch, q *request) bool { return q.needed != r.now })
	for peer, wants := range r.wants {
		g.stats.Pulls += uint64(len(wants))
		g.cfg.Control.Send(int(peer), KindPull, (&pull{r.now, wants}).Append(nil))
	}
}

func (r *round) fillGap(gap lane.Gap, source unit.Validator) {
	key := stretch{gap.Origin, gap.From, gap.Goal}
	if wait, _ := r.review(key, gap.Want); wait || r.now-gap.Since < gapGrace+r.latency {
		return
	}
	if peer, ok := r.bestSource(gap, source); ok {
		r.ask(key, gap.Want, peer)
	}
}

func (r *round) followLead(origin unit.Validator) {
	l := &r.repair.leads[origin]
	head, room := r.store.Head(origin)
	if !room || !head.Before(l.to) {
		*l = lead{}
		return
	}
	key, want := stretch{origin: origin, to: l.to}, lane.Want{Origin: origin, From: head, To: l.to}
	switch wait, failed := r.review(key, want); {
	case failed || !r.audible(l.peer):
		*l = lead{}
	case !wait && r.now-l.since >= leadGrace+r.latency:
		r.ask(key, want, l.peer)
	}
}

// review says whether to wait for the last pull of a stretch that still lacks
// want, and whether that pull failed. Its peer is shunned if so.
func (r *round) review(key stretch, want lane.Want) (wait, failed bool) {
	q := r.repair.requests[key]
	if q == nil {
		return false, false
	}
	q.needed = r.now
	age := r.now - q.sent
	if !q.answered && age < minPatience+2*r.latency {
		return true, false
	}
	if q.want != want {
		return false, false
	}
	r.peers[q.peer].shunnedUntil = r.now + shunFor
	return age < span(tickInterval), true // so that empty answers cannot spin the loop
}

func (r *round) ask(key stretch, want lane.Want, peer unit.Validator) {
	if len(r.wants[peer]) < maxWants {
		r.wants[peer] = append(r.wants[peer], want)
		r.repair.requests[key] = &request{want: want, peer: peer, sent: r.now, needed: r.now}
	}
}

func (r *round) audible(peer unit.Validator) bool {
	return time.Since(r.cfg.Orders.LastHeard(int(peer))) < silentAfter && r.now >= r.peers[peer].ignoredUntil
}

// bestSource picks at random among the peers most likely to fill a gap.
func (r *round) bestSource(gap lane.Gap, source unit.Validator) (best unit.Validator, ok bool) {
	const (
		advertisedPlace = 1 << iota
		advertisedBlock
		namedTheCut
		notShunned
	)
	bestRank, n := -1, len(r.peers)
	for i, first := 0, rand.IntN(n); i < n; i++ {
		id := unit.Validator((first + i) % n)
		p := &r.peers[id]
		rank := advertisedPlace*one(p.reaches(gap.Origin, gap.To)) +
			advertisedBlock*one(p.oldest <= gap.Height && gap.Height <= p.book && gap.Height > 0) +
			namedTheCut*one(id == source) +
			notShunned*one(r.now >= p.shunnedUntil)
		if rank > bestRank && r.audible(id) {
			best, bestRank = id, rank
		}
	}
	return best, bestRank >= 0
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
