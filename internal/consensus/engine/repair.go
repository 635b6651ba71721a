package engine

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

const (
	// A validator is stuck when it has made no step for busyPatience though
	// messages have come since the last, or for idlePatience in silence.
	busyPatience = 400 * time.Millisecond
	idlePatience = 1500 * time.Millisecond

	repairTick = 100 * time.Millisecond // one more helper is asked at each
	maxHelpers = 3
	tenure     = 2 * time.Second // after which a helper makes way for the next
	lease      = time.Second     // how long a helper goes on after it was last asked
	// rest is how long a helper that did not help is left alone. Its lease runs out meanwhile, and with it its record
	// of what it has sent. Otherwise, among few peers, a message that was lost would never be sent again.
	rest = lease + 2*repairTick
)

// repair runs CometBFT's own gossip on demand.
//
// That gossip sends a peer whatever it lacks, going by the steps and votes that
// the peer announces. Here nobody announces anything until it is stuck. Then it
// announces to a few helpers, and an announcement is itself the request for
// help. Helpers are taken in turn, so a stuck validator in the end hears all
// that any honest one knows, which is what Tendermint's liveness asks for.
type repair struct {
	direct *direct

	mu         sync.Mutex
	step       *cmtcons.NewRoundStep  // where we are
	wanted     *cmtcons.NewValidBlock // the block that we last knew to be the round's
	stepped    time.Time
	firstHeard time.Time // since stepped; zero if nothing has come
	helpers    []helper
	restsUntil map[*link]time.Time
	next       int // the validator to ask next
}

type helper struct {
	*link
	since  time.Time
	height int64 // ours when we asked
}

func newRepair(d *direct) *repair {
	return &repair{direct: d, restsUntil: map[*link]time.Time{}, next: rand.IntN(len(d.links))}
}

// announce is called from a new goroutine each time, so in no certain order.
func (r *repair) announce(e p2p.Envelope) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch m := e.Message.(type) {
	case *cmtcons.NewRoundStep:
		if r.step != nil && !stepAfter(m, r.step) {
			return
		}
		r.step, r.stepped, r.firstHeard = m, time.Now(), time.Time{}
	case *cmtcons.NewValidBlock:
		if r.wanted == nil || m.Height > r.wanted.Height || m.Height == r.wanted.Height && m.Round >= r.wanted.Round {
			r.wanted = m
		}
	}
	for _, h := range r.helpers {
		h.send(e)
	}
}

func stepAfter(a, b *cmtcons.NewRoundStep) bool {
	p, q := position{a.Height, a.Round}, position{b.Height, b.Round}
	return p.after(q) || p == q && a.Step > b.Step
}

// heard notes a peer's message. It is unverified, so a liar can make us ask for
// help that we do not need, but cannot keep us from asking.
func (r *repair) heard(height int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.step != nil && height >= r.step.Height && r.firstHeard.IsZero() {
		r.firstHeard = time.Now()
	}
}

func (r *repair) run() {
	ticker := time.NewTicker(repairTick)
	defer ticker.Stop()
	for {
		select {
		case <-r.direct.engine.ctx.Done():
			return
		case <-ticker.C:
			r.tick(time.Now(), r.direct.engine.poll.awaited() || r.direct.engine.blocks.Stranded())
		}
	}
}

func (r *repair) tick(now time.Time, awaited bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.step == nil {
		return
	}
	stuck := awaited || now.Sub(r.stepped) > idlePatience || !r.firstHeard.IsZero() && now.Sub(r.firstHeard) > busyPatience
	for _, h := range r.helpers {
		if now.Sub(h.since) > tenure && r.stepped.Before(h.since) {
			r.restsUntil[h.link] = now.Add(rest)
		}
	}
	r.helpers = slices.DeleteFunc(r.helpers, func(h helper) bool {
		return now.Sub(h.since) > tenure || h.connected() == nil || h.height < r.step.Height && !stuck
	})
	for _, h := range r.helpers {
		h.send(p2p.Envelope{ChannelID: consensus.StateChannel, Message: r.step})
	}
	if stuck && len(r.helpers) < maxHelpers {
		r.askNext(now)
	}
}

func (r *repair) askNext(now time.Time) {
	links := r.direct.links
	for range links {
		l := &links[r.next]
		r.next = (r.next + 1) % len(links)
		helping := slices.ContainsFunc(r.helpers, func(h helper) bool { return h.link == l })
		if l.connected() == nil || helping || now.Before(r.restsUntil[l]) {
			continue
		}
		r.helpers = append(r.helpers, helper{l, now, r.step.Height})
		l.send(p2p.Envelope{ChannelID: consensus.StateChannel, Message: r.step})
		if r.wanted != nil && r.wanted.Height == r.step.Height {
			l.send(p2p.Envelope{ChannelID: consensus.StateChannel, Message: r.wanted})
		}
		return
	}
}

// help answers a peer's announcement that it is at a position by letting CometBFT
// gossip to it. A new session starts with a blank record of what the peer holds.
func (r *repair) help(l *link, e p2p.Envelope, at position) {
	defer r.drawOn(l, at)
	defer r.shareParts(l, at)
	reactor := r.direct.Reactor
	if s := l.session.Load(); s != nil && s.lease.Peer == e.Src {
		renewed := s.lease.Renew()
		if renewed {
			reactor.Receive(e)
			return
		}
	}
	l.session.Store(&session{lease: comet.Gossip(reactor, e, lease)})
}

// drawOn sends a peer the votes that let it skip to a later round or height. CometBFT
// gossips only those of the peer's own, and a round that some skipped and
// others were drawn past may never have a quorum's.
func (r *repair) drawOn(l *link, at position) {
	if !l.session.Load().mayDraw() {
		return
	}
	e := r.direct.engine
	for _, vote := range append(e.seen.quorumBeyond(at), e.lostPrecommits(at.height)...) {
		l.send(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}})
	}
	r.showOwnVotes(l, at)
}

// showOwnVotes sends a peer our last votes of its height, except those that CometBFT will gossip to it.
// A later vote stands in for one that we have lost (see lostvotes.go). And if we have lost a decided block with its
// commit, the precommit in our record may be the one that the peer needs to decide it again.
func (r *repair) showOwnVotes(l *link, at position) {
	e := r.direct.engine
	for _, vote := range e.ownLastVotes(at.height) {
		isGossiped := vote.Round == at.round && e.seen.isCounted(e.self, votingStep{at, vote.Type})
		if !isGossiped {
			l.send(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: &vote}})
		}
	}
}

// shareParts sends a peer what has come of a block that is incomplete here. If a
// relay in every group has failed, only such pieces put together make it whole.
func (r *repair) shareParts(l *link, at position) {
	proposal, parts := r.direct.engine.blocks.Partial(at.height, at.round)
	parts = l.session.Load().unshared(at, parts)
	if len(parts) == 0 {
		return
	}
	l.send(proposalMessage(proposal.ToProto()))
	for _, part := range parts {
		l.send(partMessage(at, part))
	}
}

// A session is one spell of helping a peer. It ends when its lease runs out.
type session struct {
	lease *comet.Lease

	mu    sync.Mutex
	drawn time.Time

	sharedAt position
	shared   map[uint32]bool // the parts of that round's block that have been sent
}

// unshared returns the parts that this session has not sent yet, and counts them
// as sent. It never goes back a round, or a peer could ask for them without end.
func (s *session) unshared(at position, parts []*types.Part) (fresh []*types.Part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(parts) == 0 || s.sharedAt.after(at) {
		return nil
	}
	if at.after(s.sharedAt) {
		s.sharedAt = at
		s.shared = map[uint32]bool{}
	}
	for _, part := range parts {
		if !s.shared[part.Index] {
			s.shared[part.Index] = true
			fresh = append(fresh, part)
		}
	}
	return fresh
}

// mayDraw bounds the votes that a peer's announcements can have us send.
func (s *session) mayDraw() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.drawn) < busyPatience {
		return false
	}
	s.drawn = time.Now()
	return true
}
