package gossip

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A peer is what is known of one validator.
type peer struct {
	advert
	advertised unit.Time
	previous   []place // the heads in its advert before that
	earlier    []place // the heads in the one before that, or the same if adverts come seldom
	furthest   []place // the furthest head of each lane in any of its adverts
	// earlierIsHeld says that all of those have been found here, so that Behind need not compare them again.
	earlierIsHeld bool

	// A claim is ripe once what it names has had time to arrive unasked. It is dropped once all of that is here.
	ripe, ripening []place
	ripeningSince  unit.Time

	branches [views]branches

	ignoredUntil    unit.Time // it sent a forged batch
	suspectUntil    unit.Time // its lane had a void batch
	shunnedUntil    unit.Time // it did not deliver what it advertised
	mistrustedUntil unit.Time // the same, for longer
	emptyUntil      unit.Time // it failed to fill a gap, which unlike a lead is no matter of branches
	withholdsUntil  unit.Time // its lane had to be pulled for a cut; see withheld.go
	exposedUntil    unit.Time // a fork of its lane was passed on
	complainedUntil unit.Time // it was told of a batch of its lane that had to be pulled

	abandoned namedCut // the last of its cuts whose Read was given up

	pushes pushes
	supply supply
	// supplier is the last peer whose answer to a pull brought a batch of this one's lane.
	supplier unit.Validator
	// transit is how long after its stamp the newest batch of its lane was stored here.
	transit unit.Time

	allowance   *rate.Limiter // of bytes served to it
	forkChecks  *rate.Limiter // of its proofs of forks that are verified
	share       *rate.Limiter // of the work that it sends which counts as the network's load
	relayChecks *rate.Limiter // of the batches of its lane that are entrusted or forwarded to this validator
	entrustable *rate.Limiter // of the work of its lane that this validator forwards
}

// ripen makes the ripening claim ripe. An advert that has come meanwhile is next, and counts from when it came.
func (p *peer) ripen() {
	p.ripe, p.ripening = p.ripening, nil
	if p.advertised > p.ripeningSince {
		p.ripening, p.ripeningSince = p.heads, p.advertised
	}
}

// noteFurthest follows each advert.
func (p *peer) noteFurthest() {
	p.furthest = append(p.furthest, make([]place, max(len(p.heads)-len(p.furthest), 0))...)
	for origin, head := range p.heads {
		if p.furthest[origin].tip().Before(head.tip()) {
			p.furthest[origin] = head
		}
	}
}

// hasHeld reports whether the peer has advertised a batch, if only before it restarted.
func (p *peer) hasHeld(b *lane.Batch) bool {
	if int(b.Origin) >= len(p.furthest) {
		return false
	}
	furthest := p.furthest[b.Origin]
	return furthest.incarnation == b.Incarnation && furthest.number >= b.Number
}

func newPeers(n int) []peer {
	peers := make([]peer, n)
	for i := range peers {
		peers[i].allowance = rate.NewLimiter(maxServeRate, 2*maxAnswerBytes)
		peers[i].forkChecks = rate.NewLimiter(rate.Limit(forkChecksPerLane*n), forkChecksPerLane*n)
		peers[i].relayChecks = rate.NewLimiter(maxRelayChecks, maxRelayChecks)
		peers[i].entrustable = rate.NewLimiter(rate.Limit(lane.MaxBlockWork), int(lane.MaxBlockWork))
		peers[i].share = rate.NewLimiter(rate.Limit(lane.MaxBlockWork), int(lane.MaxBlockWork))
	}
	return peers
}

// Behind reports whether this validator still lacks batches that f+1 peers had
// two adverts ago, in the lanes of f+1 origins. Its own cut would then not be level,
// and it cannot judge another's. One lane would not do: liars could give theirs
// to a single honest peer, and so have all the others stand aside.
func (g *holdings) Behind() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	validators, now := g.seats(), g.now()
	var leading []int
	for i := range g.peers {
		p := &g.peers[i]
		p.earlierIsHeld = p.earlierIsHeld || g.holdsAll(p.earlier)
		if !p.earlierIsHeld && now-p.advertised <= advertLife {
			leading = append(leading, i)
		}
	}
	enough, lacking := validators.OneHonest(), int64(0)
	for origin := range unit.Validator(len(g.peers)) {
		head, room := g.store.Head(origin)
		if !room || g.store.Forked(origin) {
			continue
		}
		var ahead int64
		for _, i := range leading {
			if head.Before(g.peers[i].earlier[origin].tip()) {
				ahead += validators[i].Power
			}
		}
		if ahead >= enough {
			lacking += validators[origin].Power
		}
	}
	return lacking >= enough
}

// holdsAll reports whether every lane has come as far as a peer has claimed to hold it.
func (g *holdings) holdsAll(claimed []place) bool {
	for origin, claim := range claimed {
		if head, _ := g.store.Head(unit.Validator(origin)); head.Before(claim.tip()) {
			return false
		}
	}
	return true
}

// BookHeight is the height of the book that peer last advertised, or 0.
func (g *holdings) BookHeight(peer unit.Validator) unit.Height {
	g.mu.Lock()
	defer g.mu.Unlock()
	if int(peer) >= len(g.peers) {
		return 0
	}
	return g.peers[peer].book
}

// quorumBookHeight is the greatest height that a quorum's books claim to have reached.
func (g *holdings) quorumBookHeight() unit.Height {
	return reachedByQuorum(g.seats(), func(v int) unit.Height { return g.peers[v].book })
}

// quorumHeard is the latest time since which a quorum has been heard from, this validator included. It is 0 if none ever has.
func (g *holdings) quorumHeard() unit.Time {
	now := time.Now()
	return reachedByQuorum(g.seats(), func(v int) unit.Time {
		if v == int(g.cfg.Self) {
			return unit.TimeOf(now)
		}
		if heard := g.cfg.Control.LastHeard(v); !heard.IsZero() {
			// Only the age of that reading is right, since the wall clock may have been set after the process began.
			return unit.TimeOf(now) - span(now.Sub(heard))
		}
		return 0
	})
}

// reachedByQuorum is the greatest value that the figures of a quorum all reach.
func reachedByQuorum[T cmp.Ordered](validators genesis.Validators, figureOf func(validator int) T) T {
	return reachedBy(validators.Quorum(), validators, figureOf)
}

// reachedBy is the greatest value that the figures of that much power all reach.
func reachedBy[T cmp.Ordered](power int64, validators genesis.Validators, figureOf func(validator int) T) (reached T) {
	type entry struct {
		figure T
		power  int64
	}
	entries := make([]entry, len(validators))
	for v := range validators {
		entries[v] = entry{figureOf(v), validators[v].Power}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(b.figure, a.figure) })
	missing := power
	for _, e := range entries {
		missing -= e.power
		if missing <= 0 {
			return e.figure
		}
	}
	return reached
}
