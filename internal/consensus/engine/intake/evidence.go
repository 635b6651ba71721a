package intake

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cometbft/cometbft/evidence"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// maxEvidenceAge is how many blocks after a double vote its proof can be committed.
// It is longer than any run of turns that the liars among 300 validators can have.
const maxEvidenceAge = 100

// checkEvidence allows one recent double vote for each validator. CometBFT would
// also look up the block of its height, and so a validator that lacks old blocks
// would reject what the others commit.
func (r Rules) checkEvidence(block *types.Block) error {
	if _, isOpening := OpeningDate(block.Evidence.Evidence); isOpening && len(block.Txs) == 0 {
		return nil
	}
	var restarted time.Time
	if timelines := timeline.Of(&block.Header); timelines.Count > 0 {
		restarted = timelines.Last().Began.Clock()
	}
	accused := map[string]bool{}
	for _, item := range block.Evidence.Evidence {
		proof, ok := item.(*types.DuplicateVoteEvidence)
		if !ok {
			return errors.New("it proves something other than a double vote")
		}
		address := string(proof.VoteA.ValidatorAddress)
		switch {
		case accused[address]:
			return errors.New("it accuses one validator twice")
		case !isRecent(proof, block.Height) || proof.Height() < r.From:
			return fmt.Errorf("a double vote at height %d is not recent", proof.Height())
		case SpansRestart(proof, restarted):
			return errors.New("one of its votes is from before the last restart")
		case proof.Timestamp.After(block.Time):
			return errors.New("it is dated after the block")
		}
		accused[address] = true
		if err := evidence.VerifyDuplicateVote(proof, r.ChainID, r.Validators); err != nil {
			return err
		}
	}
	return nil
}

// isRecent reports whether a proof may go into the block of a height.
func isRecent(proof *types.DuplicateVoteEvidence, height int64) bool {
	return proof.Height() <= height && proof.Height() >= height-maxEvidenceAge
}

// Evidence takes the place of CometBFT's evidence pool, which stores every double
// vote. No proof removes a validator, so there would be no end to them.
//
// One proof says all there is to say about a validator. So Evidence keeps one for
// each, in memory, until a block carries one or it is too old. A restart loses
// it, which costs only that this validator does not propose it.
type Evidence struct {
	validators *types.ValidatorSet
	caught     func(proof *types.DuplicateVoteEvidence, committed time.Time)

	mu        sync.Mutex
	blockTime time.Time                      // of the last block
	pending   []*types.DuplicateVoteEvidence // by CometBFT's index of the validator
	convicted []int64                        // by that index: the height of its last committed double vote
}

// NewEvidence returns an empty pool for the chain after state. It calls caught
// with each committed proof that is newer than the last against that validator,
// and the time of the block, which no proposer can choose.
func NewEvidence(rules Rules, state sm.State, caught func(*types.DuplicateVoteEvidence, time.Time)) *Evidence {
	return &Evidence{
		validators: rules.Validators,
		caught:     caught,
		blockTime:  state.LastBlockTime,
		pending:    make([]*types.DuplicateVoteEvidence, rules.Validators.Size()),
		convicted:  make([]int64, rules.Validators.Size()),
	}
}

// ReportConflictingVotes takes two votes whose signatures CometBFT has checked.
func (e *Evidence) ReportConflictingVotes(a, b *types.Vote) {
	e.mu.Lock()
	defer e.mu.Unlock()
	accused := a.ValidatorIndex
	if e.pending[accused] != nil || a.Height <= e.convicted[accused] {
		return
	}
	proof, err := types.NewDuplicateVoteEvidence(a, b, e.blockTime, e.validators)
	if err == nil {
		e.pending[accused] = proof
	}
}

// PendingEvidence returns the proofs for this validator's next block, and their encoded size.
func (e *Evidence) PendingEvidence(maxBytes int64) (proofs []types.Evidence, size int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, proof := range e.pending {
		if proof == nil {
			continue
		}
		alone := types.EvidenceData{Evidence: types.EvidenceList{proof}}
		if size+alone.ByteSize() > maxBytes {
			break
		}
		size += alone.ByteSize()
		proofs = append(proofs, proof)
	}
	return proofs, size
}

// Update takes the state after a block, and the block's proofs.
func (e *Evidence) Update(state sm.State, committed types.EvidenceList) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.blockTime = state.LastBlockTime
	if _, isOpening := OpeningDate(committed); isOpening {
		committed = nil
		clear(e.pending) // They may be of an honest validator's votes before and after the restart.
	}
	for _, item := range committed {
		proof := item.(*types.DuplicateVoteEvidence) // The rules allow no other kind.
		// No signature covers the index in a vote, so the proposer may have changed it.
		accused, _ := e.validators.GetByAddress(proof.VoteA.ValidatorAddress)
		if proof.Height() > e.convicted[accused] {
			e.convicted[accused] = proof.Height()
			e.caught(proof, state.LastBlockTime)
		}
	}
	for accused, proof := range e.pending {
		if proof == nil {
			continue
		}
		if proof.Height() <= e.convicted[accused] || !isRecent(proof, state.LastBlockHeight+1) {
			e.pending[accused] = nil
		}
	}
}

// CheckEvidence has nothing left to check: a block reaches CometBFT only through the rules.
func (e *Evidence) CheckEvidence(types.EvidenceList) error { return nil }

// AddEvidence is for CometBFT's gossip of evidence, which is not run.
func (e *Evidence) AddEvidence(types.Evidence) error { return errors.ErrUnsupported }
