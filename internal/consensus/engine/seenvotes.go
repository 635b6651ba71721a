package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// seenVotes is what this validator has seen the others sign. It tells how far each of them has come, and it is
// handed back to one that restarts (package signguard). It has two sources:
//
//   - CometBFT's votes for the open height. These are verified, and they survive our own restart in its log.
//   - The highest messages that each peer has sent in its own name, over its own connection. These cover what has
//     not reached CometBFT. Their signatures are not verified, but the connection is authenticated, and an honest
//     validator sends nothing in its own name that it has not signed. So a liar can spoil only its own record.
//
// A connection also carries what its validator merely passes on: block parts, and others' votes and proposals.
// None of that is the validator's own word, and none of it may be recorded here.
type seenVotes struct {
	addresses []types.Address // by validator
	powers    signguard.PeerPowers

	mu      sync.Mutex
	first   int64 // the first height that was open in this run
	height  int64
	ballots *cstypes.HeightVoteSet // of that height; it has its own lock
	highest []highestSigned        // by validator
	sent    highestSigned          // this validator's own votes
}

// highestSigned is a peer's own message of each kind with the highest height and round. Any may be nil.
type highestSigned struct {
	prevote, precommit *cmtproto.Vote
	proposal           *cmtproto.Proposal
	lastAye            position // of its highest prevote for a block

	backedHeight int64     // of its highest vote for a block, of either kind
	backedAt     time.Time // when that came
	attendance   attendance
}

func newSeenVotes(addresses []types.Address, powers signguard.PeerPowers) *seenVotes {
	return &seenVotes{addresses: addresses, powers: powers, highest: make([]highestSigned, len(addresses))}
}

// open notes where CometBFT keeps the votes of the open height.
func (s *seenVotes) open(height int64, ballots *cstypes.HeightVoteSet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.first = cmp.Or(s.first, height)
	s.height = height
	s.ballots = ballots
}

// counted returns CometBFT's votes for a height, or nil if it has not begun that height.
func (s *seenVotes) counted(height int64) *cstypes.HeightVoteSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.height != height {
		return nil
	}
	return s.ballots
}

// note records a message from a peer's connection, if it is that peer's own vote or proposal.
func (s *seenVotes) note(from int, e p2p.Envelope, proposer func(position) int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	highest := &s.highest[from]
	switch m := e.Message.(type) {
	case *cmtcons.Vote:
		own := bytes.Equal(m.Vote.GetValidatorAddress(), s.addresses[from])
		if own && m.Size() <= maxSignedBytes {
			highest.noteVote(m.Vote)
			highest.attendance.note(m.Vote, s.height)
		}
	case *cmtcons.Proposal:
		at := roundOf(&m.Proposal)
		own := proposer(at) == from
		if own && m.Size() <= maxSignedBytes && at.after(roundOf(highest.proposal)) {
			highest.proposal = &m.Proposal
		}
	}
}

func (h *highestSigned) lastHeight() int64 {
	return max(h.prevote.GetHeight(), h.precommit.GetHeight())
}

func (h *highestSigned) noteVote(vote *cmtproto.Vote) {
	kept := &h.prevote
	if vote.Type == cmtproto.PrecommitType {
		kept = &h.precommit
	}
	if roundOf(vote).after(roundOf(*kept)) {
		*kept = vote
	}
	if len(vote.BlockID.Hash) > 0 && vote.Height > h.backedHeight {
		h.backedHeight, h.backedAt = vote.Height, time.Now()
	}
	if vote.Type == cmtproto.PrevoteType && len(vote.BlockID.Hash) > 0 && roundOf(vote).after(h.lastAye) {
		h.lastAye = roundOf(vote)
	}
}

// noteSent records a vote of this validator's own.
func (s *seenVotes) noteSent(vote *cmtproto.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent.noteVote(vote)
}

// lastSent returns the last prevote and the last precommit that this validator has sent. Either may be nil.
func (s *seenVotes) lastSent() []*cmtproto.Vote {
	s.mu.Lock()
	defer s.mu.Unlock()
	return []*cmtproto.Vote{s.sent.prevote, s.sent.precommit}
}

// isCounted reports whether CometBFT has a validator's vote of a step.
func (s *seenVotes) isCounted(validator int, step votingStep) bool {
	return s.votesOf(step).GetByAddress(s.addresses[validator]) != nil
}

// votesOf returns CometBFT's votes of a step. They are nil, which reads as empty, if its height is not the open one.
func (s *seenVotes) votesOf(step votingStep) *types.VoteSet {
	switch ballots := s.counted(step.at.height); {
	case ballots == nil:
		return nil
	case step.kind == cmtproto.PrecommitType:
		return ballots.Precommits(step.at.round)
	default:
		return ballots.Prevotes(step.at.round)
	}
}

// votedAfter reports whether a peer has sent a vote of its own for a later step of the same height.
func (s *seenVotes) votedAfter(peer int, step votingStep) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	highest := s.highest[peer]
	last := signrecord.VoteStep(highest.prevote).Max(signrecord.VoteStep(highest.precommit))
	return last.Height == step.at.height && last.After(step.inOrder())
}

// overtaken reports whether a height must be decided, because over a third of the power has voted at a later one.
// That includes an honest validator, which votes at a height only when it has the block before.
func (s *seenVotes) overtaken(height int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.powers.OverAThirdWithoutSelf(func(peer int) bool { return s.highest[peer].lastHeight() > height })
}

// gaveUp reports whether a validator's own prevotes show that it expects no block at p: it has prevoted nil in that
// round, or has prevoted in a later one.
func (s *seenVotes) gaveUp(validator int, p position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.highest[validator].gaveUp(p)
}

// hasGivenUp is gaveUp for this validator.
func (s *seenVotes) hasGivenUp(p position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sent.gaveUp(p)
}

func (h *highestSigned) gaveUp(p position) bool {
	vote := h.prevote
	if vote.GetHeight() != p.height {
		return false
	}
	if vote.Round == p.round {
		return len(vote.BlockID.Hash) == 0
	}
	return vote.Round > p.round
}

// prevotedForABlock reports whether a validator's last prevote for a block is of the round at p.
func (s *seenVotes) prevotedForABlock(validator int, p position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.highest[validator].lastAye == p
}

// voters says of each validator whether it has prevoted for a block at one of the two heights before that one. Once
// this validator has done so at that height itself, only those count who have done as much. The same goes after a
// height that took several rounds, since liars may vote only while their votes are not needed.
func (s *seenVotes) voters(self int, height int64) []bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := position{height: height - 2}
	own := s.sent.lastAye
	followsFailedRound := own.round > 0 && own.after(since)
	if own.height == height || followsFailedRound {
		since = own
	}
	voters := make([]bool, len(s.highest))
	for v, highest := range s.highest {
		voters[v] = v == self || !since.after(highest.lastAye)
	}
	return voters
}

// A peer is mute once muteHeights whole heights, and muteTime, have passed without a vote of its for a block.
const (
	muteHeights = 2
	muteTime    = time.Second
)

// isMute reports whether a peer is mute at a height, though this validator has been there to hear it.
func (s *seenVotes) isMute(peer int, height int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	highest := &s.highest[peer]
	return s.couldHear(height) && highest.backedHeight < height-muteHeights && time.Since(highest.backedAt) >= muteTime
}

// couldHear reports whether this validator has taken part in the heights just before one. It needs s.mu.
func (s *seenVotes) couldHear(height int64) bool {
	return s.first != 0 && s.first < height-muteHeights && s.sent.backedHeight >= height-1
}

// quorumIn returns votes of one kind that a quorum has cast at p, if there are such. It needs s.mu.
func (s *seenVotes) quorumIn(p position) *types.VoteSet {
	if s.height != p.height || s.ballots == nil {
		return nil
	}
	for _, votes := range []*types.VoteSet{s.ballots.Precommits(p.round), s.ballots.Prevotes(p.round)} {
		if votes.HasTwoThirdsAny() {
			return votes
		}
	}
	return nil
}

// quorumBeyond returns the votes of the first round after p in which a quorum has voted.
func (s *seenVotes) quorumBeyond(p position) (cast []*types.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.ballots != nil && p.round >= 0 && p.round < s.ballots.Round() {
		p.round++
		if votes := s.quorumIn(p); votes != nil {
			for i := range int32(votes.Size()) { // List takes no lock
				cast = append(cast, votes.GetByIndex(i))
			}
			return slices.DeleteFunc(cast, func(v *types.Vote) bool { return v == nil })
		}
	}
	return nil
}

// roundOf is the position of a vote or proposal, and zero for a nil one.
func roundOf(signed interface {
	GetHeight() int64
	GetRound() int32
}) position {
	return position{signed.GetHeight(), signed.GetRound()}
}

// handBack fills an answer with what a validator signed: its highest message of each kind, and its last precommit
// for a block, which is its lock.
func (s *seenVotes) handBack(validator int, a *answer) {
	s.mu.Lock()
	height := s.height
	ballots := s.ballots
	highest := s.highest[validator]
	s.mu.Unlock()

	address := s.addresses[validator]
	var prevote, precommit, lock *cmtproto.Vote
	for round := int32(0); ballots != nil && round <= ballots.Round(); round++ {
		if vote := ballots.Prevotes(round).GetByAddress(address); vote != nil {
			prevote = vote.ToProto()
		}
		if vote := ballots.Precommits(round).GetByAddress(address); vote != nil {
			precommit = vote.ToProto()
			if !vote.BlockID.IsZero() {
				lock = precommit
			}
		}
	}
	a.Open = height
	a.Proposal = highest.proposal
	a.Votes = slices.DeleteFunc([]*cmtproto.Vote{prevote, precommit, lock, highest.prevote, highest.precommit},
		func(v *cmtproto.Vote) bool { return v == nil })
}

// showLock returns a lock with the prevotes behind it, as an answer has them, or nil if it is not of that height.
func (s *seenVotes) showLock(lock *cmtproto.Vote, height int64) *cmtproto.Commit {
	if lock == nil || lock.Height != height {
		return nil
	}
	return polkaFor(lock, s.counted(height))
}

// polkaFor is the prevotes behind a precommit in the form of a commit, as far as they are among ballots, which may be nil.
func polkaFor(lock *cmtproto.Vote, ballots *cstypes.HeightVoteSet) *cmtproto.Commit {
	shown := &cmtproto.Commit{Height: lock.Height, Round: lock.Round, BlockID: lock.BlockID}
	if ballots == nil {
		return shown
	}
	prevotes := ballots.Prevotes(lock.Round)
	for i := range int32(prevotes.Size()) {
		signature := types.NewCommitSigAbsent()
		if vote := prevotes.GetByIndex(i); vote != nil && bytes.Equal(vote.BlockID.Hash, lock.BlockID.Hash) {
			signature = vote.CommitSig()
		}
		shown.Signatures = append(shown.Signatures, *signature.ToProto())
	}
	return shown
}

// polka looks up the hash for which a quorum prevoted in a round of a height.
func (s *seenVotes) polka(height int64) signguard.Polka {
	return func(round int32) ([]byte, bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.height != height {
			return nil, false
		}
		id, ok := s.ballots.Prevotes(round).TwoThirdsMajority()
		return id.Hash, ok
	}
}
