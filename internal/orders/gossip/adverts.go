package gossip

// This file tells the peers what this validator holds.
//
// An advert names every lane, so one for each peer at a fixed interval would grow with the square of the validators.
// Only the next proposers must know soon, so that their cuts leave out nothing on which this witness would insist.
// The others take turns at a fixed number of adverts a second.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// advertTicks is how often a next proposer gets an advert, and every peer does among up to 31 validators.
	advertTicks = 6
	// The peers take turns at advertsPerTick, but none waits for over mostAdvertTicks, which is that of 101 validators.
	// The times after which a peer counts as lagging, or a batch as rare, rest on that.
	advertsPerTick  = 5
	mostAdvertTicks = 20
	// advertLife is how long a silent peer's advert is believed.
	advertLife = 5 * unit.Second
	// behindAfter is a little under two of the shortest intervals between adverts; see Behind.
	behindAfter = 550 * unit.Millisecond
)

// An advertSchedule says which peers get an advert in each tick.
type advertSchedule struct {
	self       unit.Validator
	validators int
	proposers  []unit.Validator
}

func (s advertSchedule) isDue(peer unit.Validator, tick int) bool {
	if peer == s.self {
		return false
	}
	peers := s.validators - 1
	period := min(max((peers+advertsPerTick-1)/advertsPerTick, advertTicks), mostAdvertTicks)
	if slices.Contains(s.proposers, peer) {
		period = advertTicks
	}
	placeAfterSelf := (int(peer) - int(s.self) + peers) % s.validators
	return placeAfterSelf%period == tick%period
}

func (g *Gossip) ownAdvert() advert {
	a := advert{restored: g.cfg.Cuts.Restored(), heads: make([]place, len(g.peers))}
	a.tips, a.restarts = g.ownTips()
	_, a.book, _ = g.store.Heights()
	a.oldest = g.oldestServed()
	if g.hasNoBook {
		a.book = 0 // or other books would count it as waiting with them
	}
	for i := range a.heads {
		head, _ := g.store.Head(unit.Validator(i))
		a.heads[i] = place{head.Incarnation, head.Number}
	}
	return a
}

func (g *Gossip) advertise(tick int) {
	g.mu.Lock()
	a := g.ownAdvert()
	g.peers[g.cfg.Self].advert, g.peers[g.cfg.Self].advertised = a, g.now()
	mayHurry := !g.answersAreSlow()
	schedule := advertSchedule{self: g.cfg.Self, validators: len(g.peers)}
	g.mu.Unlock()

	if g.cfg.Proposers != nil {
		schedule.proposers = g.cfg.Proposers()
	}
	isWary := g.cfg.Wary != nil && g.cfg.Wary()
	// Tips are five sixths of an advert. Where claims name batches by their hashes too, only a cut needs them.
	allNeedTips := isWary || schedule.proposers == nil || !g.charters.Load().floorsBind() || slices.Contains(schedule.proposers, g.cfg.Self)
	unsaved := g.firstUnsaved()
	for peer := range unit.Validator(schedule.validators) {
		if schedule.isDue(peer, tick) {
			own := a
			own.unsaved = place{unsaved[peer].Incarnation, unsaved[peer].Number}
			if !allNeedTips && !slices.Contains(schedule.proposers, peer) {
				own.tips, own.restarts = nil, nil
			}
			g.cfg.Control.Send(int(peer), mesh.KindAdvert, own.Append(nil))
		}
	}
	if mayHurry && isWary {
		g.advertiseTips(tick, schedule, &advert{tips: a.tips, restarts: a.restarts})
	}
}

func (g *Gossip) onAdvert(from unit.Validator, a *advert) {
	if int(g.cfg.Self) < len(a.heads) {
		g.heldBy(from, a.savedHead(g.cfg.Self))
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	a.fit(len(g.cfg.Genesis.Founding().Validators), len(g.peers))
	if len(a.tips) == len(g.peers) {
		g.onTips(from, nextBranch, a.tips)
		g.onTips(from, latestBranch, a.restartedTips())
	}
	if len(a.heads) != len(g.peers) {
		return
	}
	p := &g.peers[from]
	p.earlier, p.previous = p.previous, p.heads
	if previousIsOldEnough := g.now()-p.advertised > behindAfter; p.earlier == nil || previousIsOldEnough {
		p.earlier = p.previous
	}
	p.earlierIsHeld = false
	p.advert, p.advertised = *a, g.now()
	p.noteFurthest()
	if p.ripening == nil {
		p.ripening, p.ripeningSince = a.heads, p.advertised
	}
}
