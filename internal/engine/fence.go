package engine

import (
	"bytes"
	"math"
	"slices"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	// doubtfulHeights is how far beyond the highest block known to a quorum this
	// validator may have signed. To sign at H it saw a quorum precommit at H-1.
	// An honest one of those is among any quorum that answers, and holds H-2.
	doubtfulHeights = 2
	// stragglerWait is how long a height waits for more than a quorum's answers.
	stragglerWait = time.Second
	// stallWait is how long a height must stay open before this validator acts
	// on it whatever its peers claim. It exceeds a round lost to a dead proposer.
	stallWait = 5 * time.Second
	// maxDeferred is a round's prevote and precommit. Older rounds are over.
	maxDeferred = 2
)

// A fence keeps a validator from contradicting what it signed before it last
// started. An old disk looks like a current one, so every start is doubted.
//
// The validator hears from a quorum, and so learns the last height at which it
// can have signed. If the chain can pass that height without it, it sits out.
// That is safe whatever it has forgotten, and whatever liars say.
//
// If the chain cannot, the validator clears one height at a time. Its peers hand
// back all that they saw it sign there; it signs only later steps, and keeps the
// lock that its precommits show. That fails only if the disk did lose a message
// and no honest peer that answers has it, and then the validator is one of the
// f faulty for that height. No rule can do better and still let a network with
// f validators down, or a new one, begin.
//
// A fence does no I/O and reads no clock. Its caller locks it.
type fence struct {
	chainID string
	key     cmted25519.PubKey
	council council
	// bereft says that this validator is known to have lost a chain, and so must
	// not help to begin another.
	bereft bool

	answered  []bool  // by validator, since the start
	signsFrom []int64 // by validator, as each last said
	signedTo  int64   // the highest height in anything handed back
	doubt     int64   // the last doubtful height; math.MaxInt64 until it is known
	settled   bool    // doubt rests on a quorum's answers, and so is final

	everCleared bool // so stragglers have had their time to connect

	// These concern the open height.
	open     int64
	opened   time.Time
	vouched  []bool // by validator: it has handed back what it has of this height
	past     past
	cleared  bool
	deferred []cmtproto.Vote // that CometBFT has asked for, in order
}

// A past is what this validator is known to have signed at one height.
type past struct {
	prevote, precommit *cmtproto.Vote // the latest of each
	lock               *cmtproto.Vote // the latest precommit for a block
	proposal           *cmtproto.Proposal
}

func newFence(cfg Config, self int) *fence {
	n := len(cfg.Validators)
	return &fence{
		chainID: cfg.ChainID, key: cmted25519.PubKey(cfg.Validators[self].PubKey), council: newCouncil(cfg, self), bereft: cfg.LostChain,
		answered: make([]bool, n), signsFrom: make([]int64, n), vouched: make([]bool, n), doubt: math.MaxInt64,
	}
}

// reach notes that a height is open. All other methods concern that height.
func (f *fence) reach(height int64, now time.Time) {
	if height > f.open {
		f.open, f.opened, f.past, f.cleared, f.deferred = height, now, past{}, false, nil
		clear(f.vouched)
	}
}

// doubts reports whether this validator may have signed at a height before it started.
func (f *fence) doubts(height int64) bool { return height <= f.doubt }

// hear takes in a peer's answer.
func (f *fence) hear(from int, a *answer) {
	f.answered[from], f.signsFrom[from] = true, a.SignsFrom
	if !f.doubts(f.open) {
		return
	}
	f.vouched[from] = f.vouched[from] || a.Open == f.open
	for _, vote := range a.Votes {
		f.recall(vote)
	}
	if p := a.Proposal; p != nil && p.Height == f.open && roundOf(p).after(roundOf(f.past.proposal)) &&
		f.signed(func() []byte { return types.ProposalSignBytes(f.chainID, p) }, p.Signature) {
		f.past.proposal = p
	}
}

// recall adds a vote to the past, if it is news and really ours.
func (f *fence) recall(vote *cmtproto.Vote) {
	var slots []**cmtproto.Vote
	switch {
	case vote.Height != f.open:
	case vote.Type == cmtproto.PrevoteType:
		slots = append(slots, &f.past.prevote)
	case vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) == 0:
		slots = append(slots, &f.past.precommit)
	case vote.Type == cmtproto.PrecommitType:
		slots = append(slots, &f.past.precommit, &f.past.lock)
	}
	slots = slices.DeleteFunc(slots, func(kept **cmtproto.Vote) bool { return !roundOf(vote).after(roundOf(*kept)) })
	if len(slots) == 0 && vote.Height <= f.signedTo || !f.signed(func() []byte { return types.VoteSignBytes(f.chainID, vote) }, vote.Signature) {
		return
	}
	f.signedTo = max(f.signedTo, vote.Height)
	for _, kept := range slots {
		*kept = vote
	}
}

// signed checks our own signature. CometBFT panics at a malformed message.
func (f *fence) signed(message func() []byte, signature []byte) (valid bool) {
	_ = catch(func() error { valid = f.key.VerifySignature(message(), signature); return nil })
	return valid
}

// decide draws the conclusions from all that has been heard, given the highest
// block proven to be decided. It reports whether it has just cleared the height.
func (f *fence) decide(proven int64, now time.Time) bool {
	clears := !f.cleared && f.doubts(f.open) && f.mayClear(now.Sub(f.opened))
	// A third may all be as far behind as this disk is, so their word stands only until a quorum's.
	heard := f.council.quorum(func(v int) bool { return f.answered[v] })
	if !f.settled && (heard || clears && f.doubt == math.MaxInt64) {
		f.doubt, f.settled = max(max(proven, f.open-1)+doubtfulHeights, f.signedTo), heard
	}
	f.cleared, f.everCleared = f.cleared || clears, f.everCleared || clears
	return clears
}

func (f *fence) mayClear(waited time.Duration) bool {
	vouched := func(v int) bool { return f.vouched[v] }
	switch {
	case f.bereft && f.open == 1:
		return false
	case waited >= stallWait: // liars claim to vote and do not, or links are broken
		return f.council.third(vouched)
	}
	complete := f.council.all(func(v int) bool { return f.vouched[v] || f.everCleared && !f.answered[v] })
	return f.needed() && f.council.quorum(vouched) && (complete || waited >= stragglerWait)
}

// needed reports whether too few say that they sign at this height to decide it.
func (f *fence) needed() bool {
	return !f.council.quorumWithoutSelf(func(v int) bool { return f.answered[v] && f.signsFrom[v] <= f.open })
}

// mayPropose reports whether to sign a proposal for a round of a doubtful height.
func (f *fence) mayPropose(at position) bool {
	return f.cleared && at.height == f.open &&
		at.after(roundOf(f.past.proposal)) && at.after(roundOf(f.past.prevote)) && at.after(roundOf(f.past.precommit))
}

// postpone holds a vote of a doubtful height. CometBFT asks for each only once,
// and if the chain needs it, it must be sent when the height is cleared.
func (f *fence) postpone(vote cmtproto.Vote) {
	if vote.Height == f.open {
		f.deferred = append(f.deferred, vote)
		f.deferred = f.deferred[max(0, len(f.deferred)-maxDeferred):]
	}
}

// release returns the postponed votes that may now be signed. polka gives the
// hash for which a quorum prevoted in a round of the open height.
func (f *fence) release(polka func(round int32) (hash []byte, ok bool)) (votes []cmtproto.Vote) {
	if !f.cleared {
		return nil
	}
	for _, vote := range f.deferred {
		at, prevote := roundOf(&vote), vote.Type == cmtproto.PrevoteType
		if !at.after(roundOf(f.past.precommit)) || roundOf(f.past.prevote).after(at) || prevote && at == roundOf(f.past.prevote) {
			continue
		}
		if prevote && f.past.locked(vote.Round, polka) {
			vote.BlockID = f.past.lock.BlockID
		}
		votes = append(votes, vote)
	}
	f.deferred = nil
	return votes
}

// locked is Tendermint's rule: a lock holds until a quorum prevotes otherwise in a later round.
func (p past) locked(round int32, polka func(int32) ([]byte, bool)) bool {
	if p.lock == nil {
		return false
	}
	for r := p.lock.Round + 1; r <= round; r++ {
		if hash, ok := polka(r); ok && !bytes.Equal(hash, p.lock.BlockID.Hash) {
			return false
		}
	}
	return true
}

// A council weighs this validator and its peers.
type council struct {
	peers      map[int]int64
	own, total int64
}

func newCouncil(cfg Config, self int) council {
	c := council{peers: map[int]int64{}, own: cfg.Validators[self].Power, total: cfg.Validators[self].Power}
	for _, p := range cfg.Peers {
		c.peers[p.Index] = cfg.Validators[p.Index].Power
		c.total += c.peers[p.Index]
	}
	return c
}

func (c council) power(counts func(peer int) bool) (power int64) {
	for v, p := range c.peers {
		if counts(v) {
			power += p
		}
	}
	return power
}

// These count this validator too, unless they say otherwise.

func (c council) all(counts func(int) bool) bool    { return c.own+c.power(counts) == c.total }
func (c council) quorum(counts func(int) bool) bool { return 3*(c.own+c.power(counts)) > 2*c.total }
func (c council) third(counts func(int) bool) bool  { return 3*(c.own+c.power(counts)) >= c.total }

func (c council) quorumWithoutSelf(counts func(int) bool) bool { return 3*c.power(counts) > 2*c.total }
