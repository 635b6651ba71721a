package gossip

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// What is missing has most likely been pushed and is on its way. So each wait
// here grows with the time that an answer takes: when the orders mesh is slow,
// or verification is behind, pulling would only fetch everything twice.
const (
	gapGrace    = 30 * unit.Millisecond  // plus that time, before pulling what a cut names
	leadGrace   = 150 * unit.Millisecond // plus that time, before pulling what a peer advertised
	minPatience = 300 * unit.Millisecond // plus twice that time, before asking someone else
	// Answers that take under promptLatency show nothing but distance.
	promptLatency = 150 * unit.Millisecond

	// shunFor is how long a peer that did not deliver is the last choice.
	shunFor = 2 * unit.Second
	// For mistrustFor its claims are followed only if nobody else makes them. Otherwise
	// f liars that advertise and never serve would hide the one peer that does.
	mistrustFor = 30 * unit.Second

	// silentAfter is when a peer's answers are taken not to be getting through.
	silentAfter = 2 * time.Second

	// A peer whose book is farAhead of our ledger is not followed: what it has
	// is committed, and is fetched only if the book turns out to need it.
	farAhead unit.Height = 8
)

// A puller asks peers for the batches that this validator lacks, and times their answers.
type puller struct {
	*holdings
	intake   *intake
	reloader *reloader

	pullWake signal
	repair   repair
}

// repair is the state of the pulls. There are two reasons for one. A gap is
// something that a cut names by hash. A lead is a peer's claim to have more of
// a lane than we do.
type repair struct {
	requests  map[stretch]*request
	pursuits  [genesis.MaxValidators]pursuit // by lane; see pull_claimed.go
	fullUntil unit.Time                      // see pushes.go
	prober
}

// A stretch names a gap for as long as it lasts. With no tips it names a lane's leads.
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

	measured bool // it is for a block that holds up the books, so it shows its peer's pace
	supplied int  // the peer's supply.bytes when it was sent
}

// answered runs once all that from sent in answer to a pull has been stored.
func (g *puller) answered(from unit.Validator, sent, now unit.Time) {
	g.repair.note(probe{from, sent}, now)
	for _, r := range g.repair.requests {
		if r.peer == from && r.sent == sent && !r.answered {
			r.answered = true
			g.pullWake.raise()
		}
	}
}

// A round is one look at all that is missing, and the pulls that it calls for.
type round struct {
	*puller
	now, latency unit.Time
	nextBlock    unit.Height // the first of which the book lacks a batch, or 0
	wants        map[unit.Validator][]lane.Want
	queued       map[unit.Validator][]*lane.Batch // see queuedOf
}

func (g *puller) pull() {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := round{puller: g, now: g.now(), latency: g.repair.latency(), wants: map[unit.Validator][]lane.Want{}}
	r.noteFullLink()
	gaps := g.store.AppendGaps(nil)
	if len(gaps) > 0 {
		r.nextBlock = gaps[0].Height
	}
	for _, gap := range gaps {
		if !g.reloader.awaitsReload(gap) {
			r.fillGap(gap, g.cfg.Self)
		}
	}
	for _, reader := range g.readers {
		for _, gap := range reader.walk.AppendGaps(nil) {
			r.fillGap(gap, reader.source)
		}
	}
	r.pullClaimed()
	leaders := r.leaders()
	for origin := range g.peers {
		r.followLeads(unit.Validator(origin), leaders)
	}
	maps.DeleteFunc(g.repair.requests, func(_ stretch, q *request) bool { return q.needed != r.now })
	for peer, wants := range r.wants {
		g.stats.Pulls += uint64(len(wants))
		g.cfg.Control.Send(int(peer), mesh.KindPull, (&pull{r.now, wants}).Append(nil))
	}
}

// fillGap pulls what a cut names. The source, if it is another validator, is said to hold it.
//
// The source gets the first pull and at least every other one, whatever it has
// failed to deliver before. A liar can name batches that do not exist, and so have
// every peer fail, just before the turn of a proposer that alone holds its batches.
func (r *round) fillGap(gap lane.Gap, source unit.Validator) {
	key := stretch{gap.Origin, gap.From, gap.Goal}
	if r.awaits(key, gap.Want) || r.now-gap.Since < r.graceFor(gap, source) || r.isOnItsWay(gap.Origin, gap.To) {
		return
	}
	if r.holdsUpBooks(gap) {
		if peer, ok := r.bestSupplier(gap); ok && r.ask(key, gap.Want, peer) {
			r.repair.requests[key].measured = true
		}
		return
	}
	last := r.repair.requests[key]
	sourceJustFailed := last != nil && last.peer == source && last.want == gap.Want
	hasSource := source != r.cfg.Self && int(source) < len(r.peers) && r.audible(source)
	if hasSource && !sourceJustFailed {
		r.ask(key, gap.Want, source)
		return
	}
	if peer, ok := r.bestSource(gap); ok {
		r.ask(key, gap.Want, peer)
	}
}

// graceFor is how long a gap may be left to fill by itself.
//
// What a proposer had when it cut should arrive about as soon as its request does, and votes are waiting for it. So
// unless it is here and waiting to be verified, or answers are slow just now, it is pulled almost at once.
func (r *round) graceFor(gap lane.Gap, source unit.Validator) unit.Time {
	isUrgent := source != r.cfg.Self && r.latency < promptLatency && r.intake.inbox.find(gap.To.Hash) == nil
	if isUrgent {
		return gapGrace
	}
	return gapGrace + r.latency
}

// leaders is the peers whose claims are worth following, in random order so
// that no peer can put itself first, but with the mistrusted last. It also lets their
// claims ripen.
func (r *round) leaders() (leaders []unit.Validator) {
	var mistrusted []unit.Validator
	_, _, ledger := r.store.Heights()
	for _, i := range rand.Perm(len(r.peers)) {
		p := &r.peers[i]
		if p.ripening != nil && r.now-p.ripeningSince >= leadGrace+r.latency {
			p.ripen()
		}
		if r.holdsAll(p.ripe) {
			p.ripe = nil
		}
		switch {
		case p.ripe == nil || r.now < p.shunnedUntil || p.book > ledger+r.cfg.Genesis.Rules.Blocks(farAhead) || !r.audible(unit.Validator(i)):
		case r.now < p.mistrustedUntil:
			mistrusted = append(mistrusted, unit.Validator(i))
		default:
			leaders = append(leaders, unit.Validator(i))
		}
	}
	return append(leaders, mistrusted...)
}

func (r *round) followLeads(origin unit.Validator, leaders []unit.Validator) {
	key := stretch{origin: origin}
	head, room := r.store.Head(origin)
	if !room || r.intake.parking {
		return
	}
	if q := r.repair.requests[key]; q != nil && head.Before(q.want.To) {
		if r.awaits(key, lane.Want{Origin: origin, From: head, To: q.want.To}) {
			return
		}
	}
	if r.intake.givingWay() && len(r.intake.inbox.queues[origin].deliveries) > 0 {
		return // what seems to be missing has most likely come
	}
	if len(leaders) == 0 {
		return
	}
	reach := r.intake.inbox.reach(origin, head)
	for _, id := range leaders {
		if claim := r.peers[id].ripe[origin].tip(); reach.Before(claim) && r.now >= r.peers[id].shunnedUntil {
			if !r.isOnItsWay(origin, claim) {
				r.ask(key, lane.Want{Origin: origin, From: head, To: claim}, id)
			}
			return
		}
	}
}

// awaits reports whether to wait for the last pull of a stretch that still lacks
// want. If that pull is over and brought nothing, its peer is shunned.
func (r *round) awaits(key stretch, want lane.Want) bool {
	q := r.repair.requests[key]
	if q == nil {
		return false
	}
	age := r.now - q.sent
	patience := minPatience + 2*r.latency
	switch {
	case !q.answered && r.isLinkFull() && r.now-r.peers[q.peer].pushes.came < span(silentAfter):
		patience = longestPush
	case q.answered && q.want != want:
		patience = 0
	case q.answered:
		patience = span(tickInterval) // so that empty answers cannot spin the loop
	}
	if age < patience {
		q.needed = r.now
		return true
	}
	p := &r.peers[q.peer]
	if q.measured {
		p.supply.measure(p.supply.bytes-q.supplied, age, r.now)
		q.measured = false
	}
	switch {
	case q.want != want:
	case want.To.Hash != (unit.Hash{}):
		// The peer never claimed this batch, which a liar's cut may have invented.
		// So its own claims are still followed.
		p.emptyUntil = r.now + shunFor
	default:
		p.shunnedUntil = r.now + shunFor
		p.mistrustedUntil = r.now + mistrustFor
	}
	return false
}

func (r *round) ask(key stretch, want lane.Want, peer unit.Validator) (asked bool) {
	if len(r.wants[peer]) >= maxWants {
		return false
	}
	sent := want
	if isGap := want.To.Hash != (unit.Hash{}); isGap {
		sent = r.unpushed(want)
	}
	r.wants[peer] = append(r.wants[peer], sent)
	r.repair.requests[key] = &request{want: want, peer: peer, sent: r.now, needed: r.now, supplied: r.peers[peer].supply.bytes}
	return true
}

func (r *round) audible(peer unit.Validator) bool {
	return time.Since(r.cfg.Orders.LastHeard(int(peer))) < silentAfter && r.now >= r.peers[peer].ignoredUntil
}

// bestSource picks at random among the peers most likely to fill a gap.
func (r *round) bestSource(gap lane.Gap) (best unit.Validator, ok bool) {
	const (
		advertisedPlace = 1 << iota
		advertisedBlock
		notShunned
	)
	bestRank, n := -1, len(r.peers)
	for i, first := 0, rand.IntN(n); i < n; i++ {
		id := unit.Validator((first + i) % n)
		p := &r.peers[id]
		rank := advertisedPlace*one(p.reaches(gap.Origin, gap.To)) +
			advertisedBlock*one(gap.Height > 0 && p.hasBlock(gap.Height)) +
			notShunned*one(r.now >= p.emptyUntil)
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
