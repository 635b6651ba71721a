package signguard

// This file has rule 10: how operators restart a chain whose validators cannot tell where it is.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LongStall is how long a height stays open before a validator that sees an intact quorum votes for an opening block
// all the same. Liars may have told it that they are intact, and told another validator nothing.
const LongStall = 6 * StallWait

// A restart is what a Guard knows of the go-aheads at the open height.
type restart struct {
	expiries    map[int]time.Time // by peer: when its newest go-ahead for this validator's newest block ends
	isCertified bool              // this validator's own go-ahead has been part of a certificate
	openings    [][]byte          // the hashes of the opening blocks that have been proposed
}

// GoAhead takes an operator's word that no block after the one at that height has been decided, or else none after
// givenUpTo, and that those are given up. It refuses a word that it knows to be wrong.
func (g *Guard) GoAhead(height, givenUpTo int64) error {
	switch last := max(height, givenUpTo); {
	case height != g.open.height-1:
		return fmt.Errorf("this validator's newest block is %d, not %d", g.open.height-1, height)
	case g.decidedHeight > height:
		return fmt.Errorf("block %d is proven to be decided", g.decidedHeight)
	case g.Disk() == Outdated:
		return fmt.Errorf("this validator has signed at height %d, so block %d was decided", g.lastSigned.Height, g.lastSigned.Height-1)
	case g.Shown() > last:
		return fmt.Errorf("a copy in data/, the cold store or an observer holds block %d: restore its blocks, or revert blocks %d to %[1]d with --give-up %[1]d", g.Shown(), height+1)
	case g.ShowsLaterTimeline() && g.laterTimelineAt > givenUpTo:
		return fmt.Errorf("a copy in data/, the cold store or an observer holds block %d of a later timeline, so this validator's newest blocks were given up: "+
			"restore that one's, or revert its timeline with --give-up %[1]d", g.laterTimelineAt)
	case g.Disk() == Intact:
		return errors.New("this validator has forgotten nothing, and needs no go-ahead")
	default:
		g.word = signrecord.GoAhead{IsGiven: true, Height: height, Hash: g.hashOf(height), GivenUpTo: max(g.word.GivenUpTo, givenUpTo)}
		return nil
	}
}

// recallGoAhead keeps a recorded word only if the validator still has the block for which it was given.
func (g *Guard) recallGoAhead(word signrecord.GoAhead) {
	if word.IsGiven && word.Hash == g.hashOf(word.Height) {
		g.word = word
	}
}

func (g *Guard) hashOf(height int64) (hash unit.Hash) {
	if g.cfg.HashOf != nil {
		copy(hash[:], g.cfg.HashOf(height))
	}
	return hash
}

// wordStands reports whether the operator's word covers the open height. It outlasts its block only for a locked block,
// the opening block, and one more for a validator that missed that.
func (g *Guard) wordStands() bool {
	return g.word.IsGiven && g.word.Height < g.open.height && g.open.height <= g.word.Height+1+heightsInDoubt
}

// HasGoAhead reports whether the validator signs go-aheads for its newest block: its operator's word stands, and
// nothing that it has learnt since speaks against it.
func (g *Guard) HasGoAhead() bool {
	return g.wordStands() && g.Disk() == Doubted && g.decidedHeight < g.open.height && g.Shown() == 0
}

// HearGoAhead notes a peer's go-ahead for this validator's newest block. The caller must have verified it.
func (g *Guard) HearGoAhead(peer int, expires time.Time) { g.open.expiries[peer] = expires }

// GoneAhead lists the validators whose go-aheads count just now.
func (g *Guard) GoneAhead(now time.Time) (validators []int) {
	for v := range g.answered {
		if now.Before(g.open.expiries[v]) || v == g.cfg.Powers.self && g.HasGoAhead() {
			validators = append(validators, v)
		}
	}
	return validators
}

// Backing is the power that is intact at the open height, or has a go-ahead for the block before. A quorum of it is a certificate.
func (g *Guard) Backing(now time.Time) int64 {
	if g.HasGoAhead() || g.Disk() == Intact {
		return g.cfg.Powers.withSelf(g.backs(now))
	}
	return g.cfg.Powers.withoutSelf(g.backs(now))
}

func (g *Guard) backs(now time.Time) func(peer int) bool {
	return func(peer int) bool { return g.isIntactHere(peer) || now.Before(g.open.expiries[peer]) }
}

func (g *Guard) isIntactHere(peer int) bool {
	return g.isIntact(peer) && g.peerOpen[peer] == g.open.height
}

// reviewGoAhead lets a validator that has a go-ahead sign, once there is a certificate and the chain needs it.
func (g *Guard) reviewGoAhead(now time.Time) {
	isWanted := g.Needed() || now.Sub(g.open.since) >= StallWait
	if g.HasGoAhead() && isWanted && g.cfg.Powers.Quorum(g.backs(now)) {
		g.open.isCertified, g.hasGoneAhead = true, true
	}
	// With its witnesses, no block was decided that none of them has shown. The go-ahead then gives nothing up.
	// But once a block has been decided on its strength, that may have replaced another, of which later witnesses show nothing.
	isUnused := g.open.height == g.word.Height+1
	isWitness := func(peer int) bool { return g.isIntact(peer) && g.heardAtOpenHeight(peer) }
	if g.OwesTimeline() && g.HasGoAhead() && (!g.hasTimelines() || isUnused && g.hasWitnesses(isWitness)) {
		g.forgotTo = g.open.height - 1
	}
	if g.Disk() == Intact || !g.wordStands() {
		g.word = signrecord.GoAhead{}
	}
}

func (g *Guard) hasTimelines() bool { return g.cfg.Timelines != nil && g.cfg.Timelines(g.open.height) }

// OwesTimeline reports whether the validator signs only by a certificate. It then helps to decide no new block but an opening block.
func (g *Guard) OwesTimeline() bool { return g.open.isCertified && g.Disk() == Doubted }

// WantsTimeline reports whether the validator proposes an opening block at the open height, and votes for one.
// One that owes none does so only in a stall, or else a liar could begin a timeline in each of its turns.
func (g *Guard) WantsTimeline(now time.Time) bool {
	if g.OwesTimeline() {
		return true
	}
	waited := now.Sub(g.open.since)
	if waited < StallWait || !g.hasTimelines() || len(g.GoneAhead(now)) == 0 || !g.cfg.Powers.Quorum(g.backs(now)) {
		return false
	}
	isIntactAndUp := func(peer int) bool { return g.isIntactHere(peer) && g.peerSignsFrom[peer] != unknown }
	return waited >= LongStall || !g.cfg.Powers.Quorum(isIntactAndUp)
}

// NoteOpening notes that a block which was proposed at that height is an opening block.
func (g *Guard) NoteOpening(height int64, hash []byte) {
	if height == g.open.height {
		g.open.openings = append(g.open.openings, hash)
	}
}

// Opened notes that the open height has decided an opening block which was made after this validator started. Whatever
// it has forgotten above that height is of blocks that are given up. Call it before Enter.
func (g *Guard) Opened() {
	if g.OwesTimeline() {
		g.forgotTo = g.open.height
	}
	g.shownHeight, g.shownHash = 0, nil
}

// hidesRestart reports whether a vote would help to decide a new block that says nothing of the restart. A block that
// has had a quorum's prevotes is not new, and must get the vote, since it may have been decided.
func (g *Guard) hidesRestart(vote *cmtproto.Vote, polka Polka) bool {
	isVoted := func(hash []byte) bool { return bytes.Equal(hash, vote.BlockID.Hash) }
	if !g.OwesTimeline() || vote.Type != cmtproto.PrevoteType || slices.ContainsFunc(g.open.openings, isVoted) {
		return false
	}
	for round := range vote.Round + 1 {
		if hash, found := polka(round); found && isVoted(hash) {
			return false
		}
	}
	lock := g.open.signed.lock
	return lock == nil || !isVoted(lock.BlockID.Hash)
}
