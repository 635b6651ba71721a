package engine

// A validator that sees a polka, which is a quorum's prevotes for one block, locks on that block and prevotes for no
// other. If the liars then stop voting, nothing else can get a quorum, so the next proposer must offer the same block.
//
// Tendermint counts on gossip for that: whatever votes one validator sees, all soon see. Here each vote goes only
// from its signer to each peer, so liars can complete a polka for one validator alone. The rounds would then fail until
// that validator's own turn came. This file makes up for the missing gossip. A proposer may offer any block, and a
// forwarded vote is checked like any other, so only lockIsOutdated bears on safety.
//
// All of it runs in callbacks from the consensus goroutine.

import (
	"fmt"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
)

// locks has proposers offer the block on which some validator is locked. lostlock.go has the rest of it.
type locks struct {
	self        int
	spareRounds int32
	rules       intake.Rules
	state       *consensus.State
	schedule    *schedule
	candidates  *candidates

	guardsLock    func() *cmtproto.Vote
	validPrevotes func(*cmtproto.Commit) []*cmtproto.Vote
	seekCandidate func(height int64, id types.BlockID)
	send          func(peer int, m p2p.Envelope)
	sendToAll     func(p2p.Envelope)
	fail          func(error)

	forwarded position // the last round whose polka has been forwarded
}

// keepCandidate keeps the round's block, which has just passed its check.
func (l *locks) keepCandidate() {
	state := comet.RoundState(l.state)
	if err := l.candidates.keep(candidate{state.ProposalBlock, state.ProposalBlockParts}); err != nil {
		l.fail(fmt.Errorf("keeping a proposed block: %w", err))
	}
}

// beginRound is called as a round begins, before its proposer chooses a block.
func (l *locks) beginRound(at position) {
	state := comet.RoundState(l.state)
	if lockIsOutdated(state) {
		comet.ReleaseLock(l.state)
	}
	if state.LockedBlock != nil {
		l.remindNextProposer(at, state.LockedRound)
		l.forwardPolka(state.LockedRound)
	}
	l.adoptLostLock()
	l.adoptMissedPolka()
	if l.schedule.proposer(at) != l.self {
		return
	}
	// The proposer sends the votes that release the locks on any other block than the one that it is about to offer.
	if state.ValidBlock != nil {
		l.forwardPolka(state.ValidRound)
	} else if missed, found := findMissedPolka(state); found && missed.releasedIn != noRound {
		l.forwardPolka(missed.releasedIn)
	}
}

// lockIsOutdated applies Tendermint's rule for releasing a lock: a quorum has prevoted for something else, in a round
// after the lock's and no later than the open one. CometBFT applies it only as it adds a prevote of a round that it has
// reached. So it misses a polka whose last vote is the one that draws it into that round, unless it prevotes there.
func lockIsOutdated(state *cstypes.RoundState) bool {
	if state.LockedBlock == nil {
		return false
	}
	for round := state.LockedRound + 1; round <= state.Round; round++ {
		id, agreed := state.Votes.Prevotes(round).TwoThirdsMajority()
		if agreed && !state.LockedBlock.HashesTo(id.Hash) {
			return true
		}
	}
	return false
}

// adoptMissedPolka makes the block of the last polka the one to propose. Every validator does that in every round, as
// the block may no longer be a candidate when its turn comes.
//
// It does so even after a quorum has prevoted nil, since liars may have kept that quorum from whoever is locked.
func (l *locks) adoptMissedPolka() {
	missed, found := findMissedPolka(comet.RoundState(l.state))
	if !found {
		return
	}
	if c, found := l.candidates.inMemory(missed.id); found {
		comet.SetValidBlock(l.state, missed.round, c.block, c.parts)
		return
	}
	// The block of an earlier polka would lack the vote of whoever is locked on this one.
	comet.SetValidBlock(l.state, noRound, nil, nil)
}

// noRound is CometBFT's value for a round that there has not been.
const noRound = -1

// A missedPolka is a polka whose block CometBFT would not propose. It heeds only one that it sees in that same round.
type missedPolka struct {
	round int32
	id    types.BlockID
	// releasedIn is the last round since then in which a quorum prevoted nil, or noRound.
	releasedIn int32
}

// findMissedPolka returns the last polka of an earlier round, unless CometBFT would propose its block anyway.
func findMissedPolka(state *cstypes.RoundState) (missed missedPolka, found bool) {
	releasedIn := int32(noRound)
	for round := state.Round - 1; round > state.ValidRound; round-- {
		id, agreed := state.Votes.Prevotes(round).TwoThirdsMajority()
		if !agreed {
			continue
		}
		if !id.IsZero() {
			return missedPolka{round: round, id: id, releasedIn: releasedIn}, true
		}
		releasedIn = max(releasedIn, round)
	}
	return missedPolka{}, false
}

// lacksLockedBlock reports whether some validator is probably locked on a block that this one cannot propose. It
// then gives up its turn, which costs far less than a round that fails. Over a third of the power prevoted for that
// block, so a proposer that has it comes soon. If none does, the rounds after the spare ones go on as usual.
func (l *locks) lacksLockedBlock(at position) bool {
	missed, found := findMissedPolka(comet.RoundState(l.state))
	return found && missed.releasedIn == noRound && at.round <= l.spareRounds
}

// forwardPolkaIfRoundFails is called when a quorum has precommitted without deciding. If this validator has just
// locked and the round cannot succeed, it need not wait for the next round. The polka may then reach the next
// proposer in time, and otherwise the liars could keep every proposer one polka behind.
func (l *locks) forwardPolkaIfRoundFails(at position) {
	state := comet.RoundState(l.state)
	if state.LockedBlock == nil || state.LockedRound != at.round {
		return
	}
	if noBlockCanWin(l.rules.Validators, state.Votes.Precommits(at.round)) {
		l.forwardPolka(at.round)
	}
}

// forwardPolka sends every peer the prevotes of a round's polka, unless it has sent those or later ones.
func (l *locks) forwardPolka(round int32) {
	state := comet.RoundState(l.state)
	at := position{state.Height, round}
	polka := polkaIn(state, round)
	if len(polka) == 0 || !at.after(l.forwarded) {
		return
	}
	l.forwarded = at
	for _, vote := range polka {
		l.sendToAll(vote)
	}
}

// remindNextProposer sends a polka that has been forwarded before to the proposer of the round after at. The first
// copy may have been lost: a validator that is replaying its log, for one, may have no peers yet.
func (l *locks) remindNextProposer(at position, round int32) {
	next := l.schedule.proposer(position{at.height, at.round + 1})
	unsent := position{at.height, round}.after(l.forwarded)
	if next < 0 || unsent {
		return
	}
	for _, vote := range polkaIn(comet.RoundState(l.state), round) {
		l.send(next, vote)
	}
}

// polkaIn returns the prevotes of a round's polka as messages, or none if that round has no polka.
func polkaIn(state *cstypes.RoundState, round int32) (votes []p2p.Envelope) {
	prevotes := state.Votes.Prevotes(round)
	id, found := prevotes.TwoThirdsMajority()
	if !found {
		return nil
	}
	for i := range int32(prevotes.Size()) {
		if vote := prevotes.GetByIndex(i); vote != nil && vote.BlockID.Equals(id) {
			message := &cmtcons.Vote{Vote: vote.ToProto()}
			votes = append(votes, p2p.Envelope{ChannelID: consensus.VoteChannel, Message: message})
		}
	}
	return votes
}
