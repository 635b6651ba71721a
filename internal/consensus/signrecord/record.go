// Package signrecord keeps the record of what a consensus key has signed. A validator has one beside its keys, and so
// has a remote signer.
//
// The record holds the last message of each kind, and the lock, which is the last precommit for a block. That is all
// that Tendermint's safety needs a validator to remember. It is synced before any signature leaves.
//
// A record is worth only as much as the certainty that it is the newest. So it is made with the key, when nothing can
// have been signed, and each version names the very file that it was written to. A copy is another file. A record
// that is missing, damaged or a copy says that the key may have signed anything, until its owner has learnt better
// (package signguard). A snapshot of a volume preserves the file itself, so the machine's memory must name the version
// too (mark.go). A record is therefore in doubt after a reboot as well, unless a second device names it (secondmark.go).
//
// Two files lie beside the record: the newest commit (.commit), with which peers can decide a block that this validator
// has lost, and the prevotes behind its lock (.prevotes). On a file system that has neither times of birth nor file
// handles, a restored copy could pass for its original.
package signrecord

import (
	"cmp"
	"math"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Unknown is the ForgotTo of a key that may have signed at any height.
const Unknown = math.MaxInt64

// A Record is what a key is known to have signed. The zero Record is that of a new key.
// Its messages are the last of their kinds, may be nil, and are never changed.
type Record struct {
	Proposal  *cmtproto.Proposal
	Prevote   *cmtproto.Vote
	Precommit *cmtproto.Vote
	Lock      *cmtproto.Vote // the last precommit that was for a block, and not for nil

	// LearntLock is a later lock than Lock, which the key may have had in what it forgot. It need not be signed.
	LearntLock *cmtproto.Vote

	// ForgotTo is the highest height at which the key may have signed something that this record does not show.
	ForgotTo int64
	// Rebooted says that the only ground for ForgotTo is a reboot: nothing has shown the record to be old.
	Rebooted bool
	// GoAhead is zero unless the operator has given one in this doubt.
	GoAhead GoAhead
}

// A GoAhead is an operator's word that the chain goes on from one block. It names that block by its hash, which also fixes
// its timeline, because the record outlives the data: the word must not pass to whatever block is the newest after a loss.
type GoAhead struct {
	IsGiven bool
	Height  int64
	Hash    unit.Hash // zero for the genesis
	// GivenUpTo, unless it is 0, says that other blocks were decided up to that height, and are given up.
	GivenUpTo int64
}

// doubted returns what is left of a record after that loss.
func (r Record) doubted(loss error) Record {
	wasWhole := r.ForgotTo == 0 || r.ForgotTo < r.Last().Height
	r.Rebooted = isLikeReboot(loss) && (wasWhole || r.Rebooted)
	r.ForgotTo, r.GoAhead = Unknown, GoAhead{}
	return r
}

// isLikeReboot reports whether a loss is only a want of proof that the record is the newest.
func isLikeReboot(loss error) bool {
	return loss == errRebooted || loss == errUnvouched || loss == errMayHaveMoved
}

// Votes lists the signed votes that are not nil.
func (r Record) Votes() (votes []*cmtproto.Vote) {
	for _, vote := range []*cmtproto.Vote{r.Lock, r.Prevote, r.Precommit} {
		if vote != nil {
			votes = append(votes, vote)
		}
	}
	return votes
}

// Last returns the step of the last signature, or the zero Step if there is none.
func (r Record) Last() Step {
	return proposalStep(r.Proposal).Max(VoteStep(r.Prevote)).Max(VoteStep(r.Precommit))
}

// withVote returns the record with a vote added, where it is the last of its kind.
func (r Record) withVote(vote cmtproto.Vote) Record {
	if vote.Type == cmtproto.PrevoteType {
		r.Prevote = later(r.Prevote, &vote)
		return r
	}
	r.Precommit = later(r.Precommit, &vote)
	if len(vote.BlockID.Hash) > 0 {
		r.Lock = later(r.Lock, &vote)
	}
	return r
}

// with returns the record with the messages of another added, where they are the last of their kinds.
func (r Record) with(other Record) Record {
	for _, vote := range other.Votes() {
		r = r.withVote(*vote)
	}
	if proposalStep(other.Proposal).After(proposalStep(r.Proposal)) {
		r.Proposal = other.Proposal
	}
	if VoteStep(other.LearntLock).After(VoteStep(r.Lock)) {
		r.LearntLock = later(r.LearntLock, other.LearntLock)
	}
	return r
}

func later(kept, vote *cmtproto.Vote) *cmtproto.Vote {
	if VoteStep(vote).After(VoteStep(kept)) {
		return vote
	}
	return kept
}

// A Step is a place at which a key signs at most one message. A key signs steps only in their order.
type Step struct {
	Height int64
	Round  int32
	phase  int
}

// The phases of a round, in order.
const (
	proposing = 1 + iota
	prevoting
	precommitting
)

// VoteStep returns the step of a vote, or the zero Step for nil.
func VoteStep(vote *cmtproto.Vote) Step {
	switch {
	case vote == nil:
		return Step{}
	case vote.Type == cmtproto.PrevoteType:
		return Step{vote.Height, vote.Round, prevoting}
	}
	return Step{vote.Height, vote.Round, precommitting}
}

func proposalStep(proposal *cmtproto.Proposal) Step {
	if proposal == nil {
		return Step{}
	}
	return Step{proposal.Height, proposal.Round, proposing}
}

// After reports whether s comes later than other.
func (s Step) After(other Step) bool {
	return cmp.Or(cmp.Compare(s.Height, other.Height), cmp.Compare(s.Round, other.Round), cmp.Compare(s.phase, other.phase)) > 0
}

// Max returns the later of two steps.
func (s Step) Max(other Step) Step {
	if other.After(s) {
		return other
	}
	return s
}
