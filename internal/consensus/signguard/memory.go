package signguard

// This file has rules 5 and 6: what a validator that may have forgotten something is allowed to do.

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// A Disk says what a validator's word about the past is worth.
type Disk int64

const (
	// Intact is a validator that knows all that it has signed, and has the blocks on which it built.
	Intact Disk = iota
	// Doubted is one that may have signed, at its open height or above, something that it has forgotten.
	Doubted
	// Outdated is one that has signed above its open height. So it knows that it has lost blocks.
	// A Doubted validator also says this of itself until its remote signer has shown whether it is so, and by rule 9.
	Outdated
	// vouched is what release a55afadd says in place of Intact, for some blocks after any doubt.
	vouched
)

func (d Disk) worth() Disk {
	if d == vouched {
		return Intact
	}
	return d
}

// Disk returns what this validator's own word is worth.
func (g *Guard) Disk() Disk {
	switch {
	case g.lastSigned.Height > g.open.height:
		return Outdated
	case g.forgotTo >= g.open.height:
		return Doubted
	}
	return Intact
}

// DiskForPeers returns what the validator says of its disk in an answer. If it has been shown later blocks it may be
// alone in knowing of them, and peers in doubt must wait for those too.
func (g *Guard) DiskForPeers() Disk {
	if g.Shown() > 0 {
		return Outdated
	}
	return g.Disk()
}

// ForgotTo returns what the validator's record should now say of the heights that it may have forgotten.
func (g *Guard) ForgotTo() int64 {
	return g.forgotTo
}

// Learnt returns what must be added to the validator's record before it signs anything more. The peers from whom it
// learnt that may be gone at its next start.
//
// The messages that were handed back are needed only after a go-ahead. Otherwise the doubt is on record, and so
// every peer is asked again.
func (g *Guard) Learnt() signrecord.Record {
	signed := g.open.signed
	learnt := signrecord.Record{ForgotTo: g.ForgotTo(), Rebooted: g.rebooted, LearntLock: signed.lock, GoAhead: g.word}
	if g.hasGoneAhead || g.word.IsGiven {
		learnt.Proposal = signed.proposal
		learnt.Prevote = signed.prevote
		learnt.Precommit = signed.precommit
	}
	return learnt
}

// LastSigned returns the highest height at which the validator is known to have signed.
func (g *Guard) LastSigned() int64 {
	return g.lastSigned.Height
}

// Remember takes in a record of this validator's signatures: its own, or that of its remote signer.
func (g *Guard) Remember(record signrecord.Record) {
	last := record.Last()
	if !g.lastSigned.After(last) { // Otherwise the record is older than it believes.
		g.forgotTo = min(g.forgotTo, record.ForgotTo)
	}
	if last.After(g.lastSigned) {
		g.lastSigned = last
		g.lastInDoubt = max(g.lastInDoubt, last.Height)
		g.highestSigned = max(g.highestSigned, last.Height)
		g.open.cleared = false // To clear the height again sends what the record has added.
	}
	if record.LearntLock != nil {
		g.learntLock = record.LearntLock
		g.highestSigned = max(g.highestSigned, g.learntLock.Height) // This puts its height in doubt.
	}
	g.remembered = append(g.remembered, record.Votes()...)
	g.recallRemembered()
}

// recallRemembered recalls the recorded votes of the open height, and keeps those of later heights until they open.
func (g *Guard) recallRemembered() {
	var later []*cmtproto.Vote
	for _, vote := range g.remembered {
		g.Recall(vote)
		if vote.Height > g.open.height {
			later = append(later, vote)
		}
	}
	g.remembered = later
	g.adoptLock(g.learntLock)
}

// Signing notes a vote that is about to be signed, so that it is no surprise when a peer hands it back.
func (g *Guard) Signing(vote *cmtproto.Vote) {
	g.lastSigned = g.lastSigned.Max(signrecord.VoteStep(vote))
}

// hearVote records a vote that was handed back. One that the record should have shown, and does not, proves that the
// record is old.
func (g *Guard) hearVote(vote *cmtproto.Vote) {
	if !g.hasGoneAhead && g.isUnrecorded(vote) {
		g.expose()
	}
	g.Recall(vote)
}

func (g *Guard) isUnrecorded(vote *cmtproto.Vote) bool {
	return vote.Height > g.forgotTo && signrecord.VoteStep(vote).After(g.lastSigned) && g.cfg.signedVote(vote)
}

// expose puts a record in doubt that has been shown to be old.
func (g *Guard) expose() {
	g.forgotTo = unknown
	g.exposed = true
	g.word = signrecord.GoAhead{}
	g.rebooted = false
	g.open.cleared = false
}

// noticeRollback ends rule 6 if a vote of this validator's is one that its record lacks.
func (g *Guard) noticeRollback(vote *cmtproto.Vote) {
	if g.rebooted && signrecord.VoteStep(vote).After(g.lastSigned) {
		g.rebooted = false
		g.open.cleared = false
	}
}

// rebootIsCoveredBy reports whether the intact peers in a set are enough for rule 6.
func (g *Guard) rebootIsCoveredBy(in func(peer int) bool) bool {
	witness := func(peer int) bool { return in(peer) && g.peerDisks[peer] == Intact }
	return g.rebooted && g.cfg.Powers.ToleratesSelfAsLiar() && g.cfg.Powers.WitnessEveryQuorum(witness)
}

// boundForgotten finds the last height at which a validator with a lost record may have signed, if the answers allow.
func (g *Guard) boundForgotten() {
	bound := max(g.decidedHeight+heightsInDoubt, g.highestSigned)
	if g.forgotTo != unknown || bound > g.lastHeight {
		return
	}
	heardAll := g.cfg.Powers.All(g.heard) && g.EveryPeerSuffices()
	if g.cfg.Powers.QuorumWithoutSelf(g.isIntact) || heardAll || g.rebootIsCoveredBy(g.heard) {
		g.forgotTo = bound
	}
}

// neverLeftOpenHeight reports whether the answers show that the open height was still undecided when this validator
// started, so that it has forgotten nothing of the next. journal/bugs/fixed/consensus/bug-136-second-height-in-doubt.md has the proof.
func (g *Guard) neverLeftOpenHeight() bool {
	if g.Disk() != Doubted || g.decidedHeight >= g.open.height || g.highestProposed > g.open.height || g.Shown() > 0 {
		return false
	}
	if g.exposed { // Peers show their locks only to an asker in doubt, and it may have asked before it knew that.
		return false
	}
	unlocked := func(peer int) bool {
		disk, answered := g.open.unlocked[peer]
		return answered && disk != Outdated && g.heard(peer)
	}
	witness := func(peer int) bool { return unlocked(peer) && g.open.unlocked[peer] == Intact }
	return g.hasWitnesses(witness) && g.cfg.Powers.All(unlocked) && g.cfg.Powers.OverAThirdWithoutSelf(witness)
}

// heard reports whether a peer has said all that it will have to say of the past. One that knows of blocks which it
// has lost has not.
func (g *Guard) heard(peer int) bool {
	return g.answered[peer] && g.peerDisks[peer] != Outdated
}

// heardAtOpenHeight reports whether a peer has also handed back what it saw at the open height, and its lock there
// is accounted for.
func (g *Guard) heardAtOpenHeight(peer int) bool {
	return g.heard(peer) && g.open.handedBack[peer] && !g.NeedsProofOfLock(peer)
}

// NeedsProofOfLock reports whether the validator waits for the polka behind a peer's lock. It may have precommitted
// that block too, and so decided it, though no peer has kept that vote. But a liar must not choose what it votes for.
func (g *Guard) NeedsProofOfLock(peer int) bool {
	mayHaveForgotten := g.Disk() == Doubted || g.hasGoneAhead
	return mayHaveForgotten && roundOf(g.open.peerLocks[peer]) > roundOf(g.open.signed.lock)
}

// ProveLock notes that a quorum prevoted for a peer's lock. The caller must have verified those votes.
func (g *Guard) ProveLock(peer int) {
	g.adoptLock(g.open.peerLocks[peer])
}

// adoptLock has the validator behave as if it had precommitted a block for which a quorum prevoted.
// If any block was decided up to that round, it is this one.
func (g *Guard) adoptLock(lock *cmtproto.Vote) {
	if lock != nil && lock.Height == g.open.height {
		g.open.signed.lock = later(g.open.signed.lock, lock)
	}
}

// Unheard lists the peers for which the validator must wait, unless it is given a go-ahead. There are none if it has
// forgotten nothing, or has blocks to fetch first, or the chain can go on without it.
func (g *Guard) Unheard() (peers []int) {
	canSitOut := g.forgotTo != unknown && !g.Needed()
	if g.Disk() != Doubted || g.HasGoAhead() || g.behind() || canSitOut || g.rebootIsCoveredBy(g.heardAtOpenHeight) {
		return nil
	}
	for peer := range g.answered {
		if peer != g.cfg.Powers.self && g.cfg.Powers.Sits(peer) && !g.heardAtOpenHeight(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}
