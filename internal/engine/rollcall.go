package engine

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/watch"
)

const (
	// askEvery is the pace of questions, while there is a reason to ask.
	askEvery = 250 * time.Millisecond
	// minAskGap bounds the work that one peer's questions can cause.
	minAskGap = 20 * time.Millisecond
	// maxOwed is how many unanswered questions a peer may still answer.
	maxOwed = 16
	// excuseLife is how long a peer's word that it is sitting out is believed.
	excuseLife = time.Second
)

// A rollCall asks the peers where the chain is and what they have seen this
// validator sign, and answers their questions. It acts on what the fence and
// the bearings conclude. A validator that is following the chain asks nothing.
type rollCall struct {
	p2p.BaseReactor
	engine *Engine
	began  time.Time
	wake   chan struct{}
	seen   recollection

	mu       sync.Mutex
	fence    *fence
	bearings bearings
	callers  []caller // by validator
}

// A caller is a peer as its questions and answers have shown it.
type caller struct {
	asked     time.Time // when it last asked us
	signsFrom int64
	owed      int // answers. Any more are ignored, since checking one is work.
}

func newRollCall(e *Engine, applied int64) *rollCall {
	n := len(e.cfg.Validators)
	r := &rollCall{engine: e, began: time.Now(), wake: make(chan struct{}, 1), fence: newFence(e.cfg, e.self), callers: make([]caller, n)}
	r.seen.highest = make([]highestSigned, n)
	r.bearings = bearings{council: r.fence.council, proven: applied, applied: applied, peers: make([]bearing, n)}
	r.fence.reach(applied+1, r.began)
	r.BaseReactor = *p2p.NewBaseReactor("roll call", r)
	return r
}

func (r *rollCall) GetChannels() []*p2p.ChannelDescriptor {
	answerBytes := int(types.MaxCommitBytes(len(r.callers))) + (maxHandedBack+2)*maxSignedBytes
	return []*p2p.ChannelDescriptor{channel(questionChannel, 6, 2, maxSignedBytes), channel(answerChannel, 6, 2, answerBytes)}
}

func (r *rollCall) AddPeer(peer p2p.Peer) { r.ask(peer) }

func (r *rollCall) Receive(e p2p.Envelope) {
	from := r.engine.indexes[e.Src.ID()]
	if e.ChannelID == questionChannel {
		if q := unpack[question](e); q != nil && r.admit(from, q) {
			e.Src.TrySend(pack(answerChannel, r.answer(from, q)))
		}
	} else if a := unpack[answer](e); a != nil {
		r.hear(from, a)
	}
}

func (r *rollCall) admit(from int, q *question) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &r.callers[from]
	if time.Since(c.asked) < minAskGap {
		return false
	}
	c.asked, c.signsFrom = time.Now(), q.SignsFrom
	return true
}

func (r *rollCall) answer(to int, q *question) *answer {
	e := r.engine
	r.mu.Lock()
	a := &answer{Asked: q.Asked, SignsFrom: r.signsFrom()}
	r.mu.Unlock()
	a.Base, a.Height = e.stores.blocks.Base(), e.stores.blocks.Height()
	if a.Height > max(q.Proven, 0) {
		a.Commit = e.stores.blocks.LoadSeenCommit(a.Height).ToProto()
	}
	if r.seen.handBack(to, e.addresses[to], a); !e.running.Load() {
		a.Open = 0 // the log is still being replayed
	}
	return a
}

// signsFrom needs r.mu.
func (r *rollCall) signsFrom() int64 {
	return max(min(r.fence.doubt, math.MaxInt64-1), r.bearings.proven-1) + 1
}

func (r *rollCall) ask(peer p2p.Peer) {
	r.mu.Lock()
	q := question{Asked: int64(time.Since(r.began)), Proven: r.bearings.proven, SignsFrom: r.signsFrom()}
	c := &r.callers[r.engine.indexes[peer.ID()]]
	c.owed = min(c.owed+1, maxOwed)
	r.mu.Unlock()
	peer.TrySend(pack(questionChannel, &q))
}

func (r *rollCall) hear(from int, a *answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.callers[from].owed == 0 {
		return
	}
	r.callers[from].owed--
	if a.Commit.GetHeight() > r.bearings.proven {
		if _, err := r.engine.checkCommit(a.Commit); err == nil {
			r.bearings.proven = a.Commit.Height
		}
	}
	asked := r.began.Add(min(time.Duration(a.Asked), time.Since(r.began)))
	r.bearings.peers[from] = bearing{asked, a.Base, a.Height}
	r.fence.hear(from, a)
	r.poke()
}

func (r *rollCall) poke() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// reach notes that a height is open.
func (r *rollCall) reach(height int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fence.reach(height, time.Now())
}

// applied notes that the app has a block, and when the votes for it were cast.
func (r *rollCall) applied(height int64, voted time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bearings.apply(height, voted, time.Now())
	r.poke()
}

func (r *rollCall) run(ctx context.Context) {
	ticker := time.NewTicker(askEvery / 2)
	defer ticker.Stop()
	var asked time.Time
	for ctx.Err() == nil {
		if r.review() && time.Since(asked) >= askEvery {
			asked = time.Now()
			r.Switch.Peers().ForEach(r.ask)
		}
		r.engine.fetcher.poke()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-r.wake:
		}
	}
}

// review sends the votes that have become due, and reports whether to ask again.
func (r *rollCall) review() (ask bool) {
	e, now := r.engine, time.Now()
	r.mu.Lock()
	f := r.fence
	r.bearings.review(now)
	var old []*cmtproto.Vote
	if f.decide(r.bearings.proven, now) {
		old = slices.DeleteFunc([]*cmtproto.Vote{f.past.prevote, f.past.precommit}, func(v *cmtproto.Vote) bool { return v == nil })
		e.cfg.Logger.Info("the chain needs this validator's vote; it goes on from what its peers saw it sign",
			"height", f.open, "votes", len(old), "locked", f.past.lock != nil)
	}
	due, open := f.release(r.seen.polka(f.open)), f.open
	ask = f.doubts(open) || r.bearings.lapsing(now) || r.bearings.proven > open
	r.mu.Unlock()

	for _, vote := range old { // perhaps only some peers got it
		e.signer.cast(*vote)
	}
	for _, vote := range due {
		if e.signer.sign(&vote) == nil {
			e.signer.cast(vote)
		}
	}
	return ask || e.direct.overtaken(open+1)
}

// permits reports whether to sign a vote now. Otherwise it may be signed later.
func (r *rollCall) permits(vote *cmtproto.Vote) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fence.doubts(vote.Height) {
		r.fence.postpone(*vote)
		r.poke()
		return false
	}
	return vote.Height >= r.signsFrom()
}

// mayPropose reports whether to sign a proposal, and if not whether that may
// change because the chain needs this validator.
func (r *rollCall) mayPropose(at position) (may, later bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.fence.doubts(at.height) {
		return at.height >= r.signsFrom(), false
	}
	return r.fence.mayPropose(at), !r.fence.cleared && r.fence.needed() && r.bearings.proven < at.height
}

// awaitTurn is mayPropose, but waits for as long as the answer may change.
func (r *rollCall) awaitTurn(ctx context.Context, at position) bool {
	for {
		if may, later := r.mayPropose(at); may || !later || watch.Sleep(ctx, minAskGap) != nil {
			return may
		}
	}
}

// excused reports whether a peer sits out a height. When the chain needs those
// in doubt, one of them excuses nobody: the proposer is about to be cleared too.
func (r *rollCall) excused(validator int, height int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fence.doubts(height) && r.fence.needed() {
		return false
	}
	c := r.callers[validator]
	return time.Since(c.asked) < excuseLife && height < c.signsFrom
}

// awaited reports whether the chain is probably waiting for this validator,
// which then lacks the votes that were cast before it started.
func (r *rollCall) awaited() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fence.doubts(r.fence.open) && r.fence.needed() && r.bearings.proven < r.fence.open
}

// status reports whether this validator is current, and whether it also signs.
func (r *rollCall) status() (current, voting bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	current = r.bearings.current(time.Now())
	return current, current && (r.fence.cleared || !r.fence.doubts(r.fence.open))
}

// survey returns the highest block known to be decided, and who claims to hold a given one.
func (r *rollCall) survey(height int64) (proven int64, holders []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bearings.proven, r.bearings.holders(height)
}
