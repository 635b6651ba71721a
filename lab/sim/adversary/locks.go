package main

// This file holds honest validators to Tendermint's locking rule. A forgotten lock seldom ends in a fork, which takes
// several more steps of the liars, so the judge looks for the first step.

import cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

// A lock is an honest validator's last precommit for a block.
type lock struct {
	height int64
	round  int32
	id     cmtproto.BlockID
	passed bool // the validator has since prevoted in a later round
}

// followLock sees a vote that an honest validator has signed.
func (j *judge) followLock(m *machine, vote *cmtproto.Vote) {
	held := j.locks[m]
	isLater := vote.Height > held.height || vote.Height == held.height && vote.Round > held.round
	switch {
	case !isLater:
	case vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0:
		j.locks[m] = lock{height: vote.Height, round: vote.Round, id: vote.BlockID}
	case vote.Type == cmtproto.PrevoteType && vote.Height == held.height:
		held.passed = true
		j.locks[m] = held
		keeps := sameBlock(vote.BlockID, held.id) || j.mayBeReleased(held, vote.Round)
		if !keeps && !m.mayHaveForgotten(vote.Height) {
			j.fail("%v forgot its lock of height %d, round %d, and prevoted otherwise in round %d", m, held.height, held.round, vote.Round)
		}
	}
}

// mayBeReleased reports whether a quorum can have prevoted against a lock, in a later round up to the one given.
// The liars are taken to have signed whatever would complete one.
func (j *judge) mayBeReleased(held lock, upTo int32) bool {
	for round := held.round + 1; round <= upTo; round++ {
		against := map[string]int64{} // power, by block
		for _, m := range j.honest() {
			id, voted := j.signatures[signingStep{m, held.height, round, cmtproto.PrevoteType}]
			if voted && !sameBlock(id, held.id) {
				against[string(id.Hash)] += m.power
			}
		}
		for _, power := range against {
			if power+powerOf(j.liars()) >= j.genesis.Validators.Quorum() {
				return true
			}
		}
	}
	return false
}

// isLocked reports whether a validator has precommitted a block that no honest validator has committed.
func (j *judge) isLocked(m *machine) bool { return j.locks[m].height > int64(j.Height()) }

// hasVotedPastItsLock reports whether such a validator's last signature is no longer its lock.
func (j *judge) hasVotedPastItsLock(m *machine) bool { return j.isLocked(m) && j.locks[m].passed }
