package signguard

import (
	"bytes"
	"crypto/ed25519"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

const (
	// StragglerWait is how long a height waits for the answers of more peers than a quorum.
	StragglerWait = time.Second
	// StallWait is how long a height must stay open before the guard stops believing peers who say that they can
	// decide it without this validator. It is longer than a round that is lost to a dead proposer.
	StallWait = 5 * time.Second

	// heightsInDoubt is how far the validator may have signed beyond the highest block that a quorum knows of.
	heightsInDoubt = 2
	// unknown stands for the last height in doubt until there is an estimate of it. It puts every height in doubt.
	unknown = signrecord.Unknown
	// maxPostponed has room for one round's prevote and precommit. Votes of earlier rounds are no longer needed.
	maxPostponed = 2
)

// Config describes the validator that a Guard protects.
type Config struct {
	ChainID string
	Key     ed25519.PublicKey // verifies the validator's votes and proposals
	Powers  PeerPowers
	// Record is what the validator found on its disk.
	Record signrecord.Record
	// LostChain says that the validator is known to have held blocks and lost them. It then never signs at
	// height 1, so that it cannot help to begin a second chain.
	LostChain bool
	// LacksPast holds until the first ReviewHold.
	LacksPast bool
	// SeatsMayChange says that these validators may have handed over to others, unknown to this one. It turns rule 8 on,
	// and is set in every node. Only tests of an engine without a ledger leave it out.
	SeatsMayChange bool
	// Timelines reports whether a restart at a height begins a timeline (rule 10), as it does from protocol 4. It may be nil.
	Timelines func(height int64) bool
	// HashOf returns the hash of the validator's own block at a height, or nil if it has none. If it is nil, so is every hash.
	HashOf func(height int64) []byte
}

// An Answer is what one peer replied to the status poll. Nothing in it needs to have been verified.
type Answer struct {
	// Open is the height whose votes the peer has searched for ours.
	Open int64
	// SignsFrom is the first height at which the peer says that it will sign.
	SignsFrom int64
	// Disk is what the peer says of its own.
	Disk Disk
	// Votes and Proposal are what the peer says that it saw this validator sign.
	Votes    []*cmtproto.Vote
	Proposal *cmtproto.Proposal
	// Lock is the peer's own last precommit for a block, if that is at the height Open. It need not be signed.
	Lock *cmtproto.Vote
}

// A Guard decides what a validator may sign. The package comment has its rules.
type Guard struct {
	cfg Config

	answered      []bool  // by validator: it has answered since this start
	peerSignsFrom []int64 // by validator: the SignsFrom of its last answer
	peerOpen      []int64 // by validator: the Open of its last answer
	peerDisks     []Disk  // by validator: the Disk of its last answer

	decidedHeight   int64  // the highest block that is known to be decided
	decidedHash     []byte // that block's hash, if a commit proved it before this validator applied it
	highestSigned   int64  // the highest height of any vote of ours that was handed back
	highestProposed int64  // the same, of any proposal

	lastInDoubt int64 // the highest height at which the validator may have signed before this start
	settled     bool  // lastInDoubt rests on a quorum's answers, and will not change again
	everCleared bool  // some height has been cleared, so stragglers have had their time to connect

	forgotTo   int64            // the highest height at which it may have signed what its record does not show
	lastSigned signrecord.Step  // the last that it is known to have signed
	remembered []*cmtproto.Vote // its recorded votes of heights that have yet to open
	learntLock *cmtproto.Vote   // the record's LearntLock
	rebooted   bool             // its record is in doubt only because the machine has restarted
	exposed    bool             // since this start, a peer has handed back a vote that the record should have shown

	word         signrecord.GoAhead // its operator's, while that stands
	hasGoneAhead bool               // since this start, it has had a certificate for its go-ahead

	open openHeight
	hold holdBack

	lastHeight int64 // of these validators; see rule 7

	outside
}

// openHeight is what a Guard knows about the open height. It is forgotten when the next one opens.
type openHeight struct {
	height     int64
	since      time.Time
	handedBack []bool // by validator: it has answered from this same height
	signed     signedBefore
	cleared    bool
	postponed  []cmtproto.Vote // in the order in which consensus asked for them

	peerLocks map[int]*cmtproto.Vote // by validator: the Lock of its last answer from this height
	unlocked  map[int]Disk           // by validator: the Disk of its last answer from this height that had no Lock

	restart
}

// New returns the guard of a validator that has just started, and whose open height is the one given.
func New(cfg Config, height int64, now time.Time) *Guard {
	g := &Guard{
		cfg:           cfg,
		hold:          holdBack{lacksPast: cfg.LacksPast},
		peerOpen:      make([]int64, cfg.Powers.Validators()),
		rebooted:      cfg.Record.Rebooted,
		answered:      make([]bool, cfg.Powers.Validators()),
		peerSignsFrom: make([]int64, cfg.Powers.Validators()),
		peerDisks:     make([]Disk, cfg.Powers.Validators()),
		outside:       outside{began: now},
		lastInDoubt:   unknown,
		forgotTo:      unknown,
		lastHeight:    unknown,
	}
	g.Enter(height, now)
	g.Remember(cfg.Record)
	g.recallGoAhead(cfg.Record.GoAhead)
	return g
}

// Enter notes that a height has opened, which means that the one before it is decided.
func (g *Guard) Enter(height int64, now time.Time) {
	if height <= g.open.height {
		return
	}
	g.open = openHeight{height: height, since: now, handedBack: make([]bool, len(g.answered))}
	g.open.peerLocks = map[int]*cmtproto.Vote{}
	g.open.unlocked = map[int]Disk{}
	g.open.expiries = map[int]time.Time{}
	g.Prove(height-1, nil)
	g.recallRemembered()
}

// Prove notes that a block is decided. The caller must have verified its commit.
func (g *Guard) Prove(height int64, hash []byte) {
	if height > g.decidedHeight {
		g.decidedHeight = height
		g.decidedHash = hash
	}
}

// Hear takes in a peer's answer. Call Review afterwards.
func (g *Guard) Hear(peer int, answer Answer) {
	answer.Disk = answer.Disk.worth()
	g.answered[peer] = true
	g.peerSignsFrom[peer] = answer.SignsFrom
	g.peerDisks[peer] = answer.Disk
	g.peerOpen[peer] = answer.Open
	if !g.InDoubt(g.open.height) {
		return
	}
	if answer.Open == g.open.height {
		g.open.handedBack[peer] = true
		g.open.peerLocks[peer] = answer.Lock
		if answer.Lock == nil {
			g.open.unlocked[peer] = answer.Disk
		}
	}
	for _, vote := range answer.Votes {
		g.hearVote(vote)
	}
	if answer.Proposal != nil {
		g.hearProposal(answer.Proposal)
	}
}

// Lose notes that a peer can no longer be reached. What it has handed back still counts, but its word that it signs
// does not, until it answers again. Call Review afterwards.
func (g *Guard) Lose(peer int) {
	g.peerSignsFrom[peer] = unknown
}

// Recall records a vote if it is this validator's own, wherever it was found. Most peers hand back the same votes,
// so the signature is verified only if the vote would tell us something new.
func (g *Guard) Recall(vote *cmtproto.Vote) {
	newAtOpenHeight := vote.Height == g.open.height && g.open.signed.lacks(vote)
	if !newAtOpenHeight && vote.Height <= g.highestSigned {
		return
	}
	if !g.cfg.signedVote(vote) {
		return
	}
	g.noticeRollback(vote)
	g.highestSigned = max(g.highestSigned, vote.Height)
	g.lastSigned = g.lastSigned.Max(signrecord.VoteStep(vote))
	if newAtOpenHeight {
		g.open.signed.add(vote)
	}
}

// hearProposal records a proposal that was handed back.
func (g *Guard) hearProposal(proposal *cmtproto.Proposal) {
	if proposal.Height > g.highestProposed && g.cfg.signedProposal(proposal) {
		g.highestProposed = proposal.Height
	}
	isNew := proposal.Height == g.open.height && proposal.Round > g.open.signed.proposalRound()
	if isNew && g.cfg.signedProposal(proposal) {
		g.open.signed.proposal = proposal
	}
}

// Review draws conclusions from the answers so far and from the passing of time. It reports whether it has just
// cleared the open height.
func (g *Guard) Review(now time.Time) (justCleared bool) {
	g.listen(now)
	g.boundForgotten()
	if g.neverLeftOpenHeight() {
		g.forgotTo = g.open.height
	}
	g.reviewGoAhead(now)
	justCleared = g.mayClear(now)
	if justCleared {
		g.open.cleared = true
		g.everCleared = true
	}
	if g.settled {
		return justCleared
	}
	// Only a quorum's answers fix the last height in doubt for good (rule 1). If we had to go on with answers from
	// just a third, those peers may be as far behind as our disk. So we make a first estimate now, and replace it
	// when a quorum has answered.
	quorumAnswered := g.cfg.Powers.Quorum(func(peer int) bool { return g.answered[peer] })
	needFirstEstimate := justCleared && g.lastInDoubt == unknown
	if quorumAnswered || needFirstEstimate {
		g.lastInDoubt = max(g.decidedHeight+heightsInDoubt, g.highestSigned)
		g.settled = quorumAnswered && g.lastInDoubt <= g.lastHeight
	}
	return justCleared
}

// mayClear reports whether the open height is to be cleared now, by rules 3, 5, 6, 8 and 10.
func (g *Guard) mayClear(now time.Time) bool {
	if g.open.cleared || !g.InDoubt(g.open.height) || g.behind() {
		return false
	}
	if g.cfg.LostChain && g.open.height == 1 {
		return false
	}
	handedBack := func(peer int) bool { return g.open.handedBack[peer] }
	waited := now.Sub(g.open.since)
	if g.Disk() == Doubted && !g.open.isCertified {
		if waited >= StallWait && g.rebootIsCoveredBy(g.heardAtOpenHeight) {
			return true
		}
		wanted := g.Needed() || waited >= StallWait
		return wanted && g.cfg.Powers.All(g.heardAtOpenHeight) && g.EveryPeerSuffices()
	}
	if waited >= StallWait {
		return g.cfg.Powers.Third(handedBack)
	}
	if !g.Needed() || !g.cfg.Powers.Quorum(handedBack) {
		return false
	}
	return waited >= StragglerWait || !g.awaitsStragglers()
}

// awaitsStragglers reports whether some peer may yet hand back votes of the open height. A peer that has not
// answered once by the time that a height was cleared is taken to be down.
func (g *Guard) awaitsStragglers() bool {
	return !g.cfg.Powers.All(func(peer int) bool {
		down := g.everCleared && !g.answered[peer]
		return down || g.open.handedBack[peer]
	})
}

// behind reports whether a block above the open height is proven to be decided, or the validator has signed above
// that height. Nothing is signed then (rules 4 and 9).
func (g *Guard) behind() bool {
	return g.decidedHeight > g.open.height || g.Disk() == Outdated || g.Shown() > 0
}

// signsInDoubt reports whether the validator signs at the open height although it is in doubt.
func (g *Guard) signsInDoubt() bool {
	return g.open.cleared && !g.behind() && !g.HoldsBack()
}

// MayVote reports whether a vote at that height may be signed at once. If the height is in doubt, the answer is
// always no, and the vote must go through Postpone and Release.
func (g *Guard) MayVote(height int64) bool {
	return !g.InDoubt(height) && height >= g.decidedHeight && !g.HoldsBack()
}

// MayPropose reports whether a proposal may be signed.
func (g *Guard) MayPropose(height int64, round int32) bool {
	if !g.InDoubt(height) {
		return g.MayVote(height)
	}
	return height == g.open.height && g.signsInDoubt() && round > g.open.signed.lastRound()
}

// Postpone holds an unsigned vote of a height in doubt. Consensus asks for each vote only once, so a vote that was
// simply refused would leave a round that needs it waiting for ever.
func (g *Guard) Postpone(vote cmtproto.Vote) {
	if vote.Height != g.open.height {
		return
	}
	g.open.postponed = append(g.open.postponed, vote)
	if len(g.open.postponed) > maxPostponed {
		g.open.postponed = g.open.postponed[1:]
	}
}

// Release returns the postponed votes that may now be signed. It drops those whose step is signed already, and
// changes the block that a vote names where a lock or a proven decision requires that.
func (g *Guard) Release(polka Polka) (votes []cmtproto.Vote) {
	if !g.mayRelease() {
		return nil
	}
	signed := g.open.signed
	for _, vote := range g.open.postponed {
		if !signed.precedes(&vote) {
			continue
		}
		if vote.Type == cmtproto.PrevoteType && signed.lockedIn(vote.Round, polka) {
			vote.BlockID = signed.lock.BlockID
		}
		if g.contradictsDecision(&vote) || signed.undercutsLock(&vote) || g.hidesRestart(&vote, polka) {
			vote.BlockID = cmtproto.BlockID{}
		}
		g.Signing(&vote)
		votes = append(votes, vote)
	}
	g.open.postponed = nil
	return votes
}

// contradictsDecision reports whether a vote is for anything but the block that is proven for its height.
func (g *Guard) contradictsDecision(vote *cmtproto.Vote) bool {
	return vote.Height == g.decidedHeight && !bytes.Equal(vote.BlockID.Hash, g.decidedHash)
}

// HandedBack returns the last prevote and the last precommit that peers have handed back for the open height,
// where there are such. They are signed already.
func (g *Guard) HandedBack() (votes []cmtproto.Vote) {
	for _, vote := range []*cmtproto.Vote{g.open.signed.prevote, g.open.signed.precommit} {
		if vote != nil {
			votes = append(votes, *vote)
		}
	}
	return votes
}

// Recalled returns the votes that the validator is known to have signed at the open height before it started: its last
// prevote, its last precommit and its lock. They may be sent again even while it may sign nothing.
func (g *Guard) Recalled() (votes []*cmtproto.Vote) {
	signed := g.open.signed
	for _, vote := range []*cmtproto.Vote{signed.prevote, signed.precommit, signed.lock} {
		if len(vote.GetSignature()) > 0 { // A lock that was adopted from a peer has none.
			votes = append(votes, vote)
		}
	}
	return votes
}

// Locked reports whether the guard knows of a lock at the open height.
func (g *Guard) Locked() bool {
	return g.open.signed.lock != nil
}

// Lock returns the precommit on whose block the guard is locked, or nil. A later polka may have released it.
func (g *Guard) Lock() *cmtproto.Vote {
	return g.open.signed.lock
}

// Open returns the open height.
func (g *Guard) Open() int64 {
	return g.open.height
}

// InDoubt reports whether the validator may have signed at a height before it started.
func (g *Guard) InDoubt(height int64) bool {
	return height <= max(g.lastInDoubt, g.forgotTo)
}

// LastInDoubt returns the highest height in doubt. It reports false until a quorum's answers have settled that.
func (g *Guard) LastInDoubt() (height int64, settled bool) {
	return max(g.lastInDoubt, g.forgotTo), g.settled && g.forgotTo != unknown
}

// SittingOut reports whether the open height is in doubt, and the validator does not sign at it.
func (g *Guard) SittingOut() bool {
	return g.HoldsBack() || g.InDoubt(g.open.height) && !g.signsInDoubt()
}

// SignsFrom returns the first height at which the validator signs without the chain's needing it to.
func (g *Guard) SignsFrom() int64 {
	last, _ := g.LastInDoubt()
	if last == unknown || g.AwaitsPast() {
		return unknown
	}
	return max(last+1, g.decidedHeight)
}

// Needed reports whether the peers who say that they sign at the open height are too few to decide it.
func (g *Guard) Needed() bool {
	return !g.cfg.Powers.QuorumWithoutSelf(func(peer int) bool {
		return g.answered[peer] && g.peerSignsFrom[peer] <= g.open.height
	})
}

// Awaited reports whether the chain is probably waiting for this validator at a height that is in doubt.
func (g *Guard) Awaited() bool {
	return g.InDoubt(g.open.height) && g.Needed() && g.decidedHeight < g.open.height
}
