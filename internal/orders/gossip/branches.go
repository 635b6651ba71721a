package gossip

// A liar can give different validators different batches of its lane: a few more, another branch, or a last batch from
// before a restart. Other liars can then advertise those batches and not serve them, so that the usual pulls go astray.
// This file brings the honest validators to hold the same batches all the same.
//
// An advert names the tip of each of its sender's branches by hash. Whoever still lacks such a tip at the next advert
// *chases* it: it pulls from that very peer, whatever it has asked of others. So no liar can delay the pull, and a second
// branch brings the proof of the fork. While liars may be spoiling turns the tips go out much more often.

import (
	"math/rand/v2"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A wary validator sends each peer its tips every waryTicks, but no more than maxWaryAdverts to all of them in a tick.
	waryTicks      = 2
	maxWaryAdverts = 30

	// keptTips is how many of a peer's adverts have their tips kept. The newer may name batches that have yet to come here.
	keptTips = 8

	// A forked lane may have more branches than the store will take, so a peer is asked for those only once in forkChaseInterval.
	forkChaseInterval = 5 * unit.Second
)

// A view is one of the two ways in which an advert speaks of a lane.
type view int

const (
	// nextBranch is what the next block can read.
	nextBranch view = iota
	// latestBranch is the latest incarnation, while it waits behind batches from before the restart. Witnesses insist on
	// it as soon as a block has read those, so it must have spread by then.
	latestBranch
	views
)

// branches is what a peer has said of its branches in one view, and what it has been asked for.
type branches struct {
	tips [keptTips][]block.Tip // of its last adverts, newest first

	reviewedUntil    unit.Time   // its adverts are not looked at again before then, however fast it sends them
	awaited          []lane.Want // the last that were chased
	awaitedUntil     unit.Time
	forksChasedUntil unit.Time
}

// ripe is the tips that have had the time of an advert to come unasked, or nil.
func (b *branches) ripe() []block.Tip { return b.tips[1] }

// newest is the last tip that the peer has named of a lane that has a ripe one.
func (b *branches) newest(origin unit.Validator) block.Tip {
	if b.tips[0] == nil || b.tips[0][origin] == (block.Tip{}) {
		return b.ripe()[origin]
	}
	return b.tips[0][origin]
}

// workHeld is the most of a lane's run that the peer had named that many adverts ago.
func (b *branches) workHeld(origin unit.Validator, run lane.Run, ago int) (work lane.Work) {
	for _, tips := range b.tips[ago:] {
		if tips != nil {
			work = max(work, run.WorkThrough(tips[origin]))
		}
	}
	return work
}

func (g *Gossip) ownTips() (tips []block.Tip, restarts []restart) {
	tips = make([]block.Tip, len(g.peers))
	for origin := range unit.Validator(len(tips)) {
		_, tips[origin] = g.store.Branch(origin)
		if head, _ := g.store.Head(origin); head != tips[origin] {
			restarts = append(restarts, restart{origin, head})
		}
	}
	return tips, restarts
}

// advertiseTips sends the tips alone to the peers that are due for them and get no whole advert on this tick.
func (g *Gossip) advertiseTips(tick int, whole advertSchedule, tips *advert) {
	n := whole.validators
	period := max(waryTicks, n/maxWaryAdverts)
	msg := tips.Append(nil)
	for offset := 1 + tick%period; offset < n; offset += period {
		if peer := (int(g.cfg.Self) + offset) % n; !whole.isDue(unit.Validator(peer), tick) {
			g.cfg.Control.Send(peer, mesh.KindAdvert, msg)
		}
	}
}

func (g *Gossip) onTips(from unit.Validator, v view, tips []block.Tip) {
	b := &g.peers[from].branches[v]
	copy(b.tips[1:], b.tips[:])
	b.tips[0] = tips
	g.chase(from, v)
}

// chase pulls from a peer what it named in its last advert but one, and has not come since.
func (g *Gossip) chase(from unit.Validator, v view) {
	p := &g.peers[from]
	b := &p.branches[v]
	now := g.now()
	if now < b.reviewedUntil {
		return
	}
	b.reviewedUntil = now + span(tickInterval)
	_, _, ledger := g.store.Heights()
	if g.parking || g.answersAreSlow() || p.book > ledger+g.cfg.Genesis.Rules.Blocks(farAhead) {
		return
	}
	mayAskForForks := now >= b.forksChasedUntil
	var wants []lane.Want
	for _, origin := range g.lanesToChase(b.ripe()) {
		want := g.wantUpTo(origin, b.newest(origin))
		isForked := g.store.Forked(origin)
		if head, _ := g.store.Head(origin); v == latestBranch && head.Before(want.To) {
			want.From = head
			isForked = false // The answer lengthens the chain, for which there is room.
		}
		if want.From = g.inbox.reach(origin, want.From); !want.From.Before(want.To) {
			continue
		}
		isAwaited := now < b.awaitedUntil && slices.Contains(b.awaited, want)
		if isAwaited || (isForked && !mayAskForForks) || !g.drawsToChase(origin, v) {
			continue
		}
		if isForked {
			b.forksChasedUntil = now + forkChaseInterval
		}
		wants = append(wants, want)
	}
	if len(wants) == 0 {
		return
	}
	// An answer has only so much room, which one lane must not always take.
	rand.Shuffle(len(wants), func(i, j int) { wants[i], wants[j] = wants[j], wants[i] })
	b.awaited = wants
	b.awaitedUntil = now + minPatience + g.repair.latency()
	g.stats.Pulls += uint64(len(wants))
	g.cfg.Control.Send(int(from), mesh.KindPull, (&pull{now, wants}).Append(nil))
}

// lanesToChase lists the lanes in which a peer's tip is missing. If liars' lanes are too few to explain that,
// this validator's own gossip is late, and it lists none.
func (g *Gossip) lanesToChase(tips []block.Tip) (origins []unit.Validator) {
	validators := g.seats()
	var power int64
	for origin := range unit.Validator(len(tips)) {
		_, hasRoom := g.store.Head(origin)
		if hasRoom && g.isMissing(origin, tips[origin]) {
			origins = append(origins, origin)
			power += validators[origin].Power
		}
	}
	if power >= validators.OneHonest() {
		return nil
	}
	return origins
}

func (g *Gossip) isMissing(origin unit.Validator, tip block.Tip) bool {
	return g.store.Lacks(origin, tip) && g.inbox.find(tip.Hash) == nil
}

// drawsToChase decides by lot whether to ask one more of the peers that have what is missing of a lane. That makes
// for a few copies from honest peers, even if all who may be liars claim to have it and do not.
func (g *Gossip) drawsToChase(origin unit.Validator, v view) bool {
	claims := 0
	for i := range g.peers {
		if tips := g.peers[i].branches[v].ripe(); tips != nil && g.isMissing(origin, tips[origin]) {
			claims++
		}
	}
	return rand.IntN(max(claims-g.seats().MostFaulty(), 1)) < reminders
}

// wantUpTo asks for a peer's branch from its start, or from where this validator's own ends if the peer's goes further.
// The peer may then be on another branch and have nothing to send, but it chases the shorter one and so finds the fork.
func (g *Gossip) wantUpTo(origin unit.Validator, tip block.Tip) lane.Want {
	want := lane.Want{Origin: origin, To: block.Tip{Incarnation: tip.Incarnation, Number: tip.Number}}
	committed, own := g.store.Branch(origin)
	want.From = committed
	if own.Incarnation == tip.Incarnation && own.Before(tip) {
		want.From = own
	}
	return want
}
