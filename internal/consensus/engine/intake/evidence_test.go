package intake

import (
	"testing"
	"time"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

func stateAt(height int64) sm.State {
	return sm.State{LastBlockHeight: height, LastBlockTime: testTime}
}

func pendingIn(pool *Evidence) []types.Evidence {
	proofs, _ := pool.PendingEvidence(MaxEvidenceBytes)
	return proofs
}

func TestOneProofIsKeptForEachValidatorUntilItIsCommittedOrOld(t *testing.T) {
	c := newChain(7)
	pool := NewEvidence(c.Rules, stateAt(testHeight-1), func(*types.DuplicateVoteEvidence, time.Time) {})
	for round := range int32(20) {
		for liar := range 2 {
			pool.ReportConflictingVotes(c.prevote(liar, testHeight, round, "a"), c.prevote(liar, testHeight, round, "b"))
		}
	}
	expect(t, "pending", len(pendingIn(pool)), 2)
	if _, err := c.Check(testHeight, split(encode(c.block(testHeight, nil, pendingIn(pool)...)))); err != nil {
		t.Errorf("a block with the pending proofs: %v", err)
	}

	pool.Update(stateAt(testHeight), types.EvidenceList{c.doubleVote(0, testHeight)})
	expect(t, "pending after any proof against one is committed", len(pendingIn(pool)), 1)
	pool.Update(stateAt(testHeight+maxEvidenceAge-1), nil)
	expect(t, "pending in the last block that may carry it", len(pendingIn(pool)), 1)
	pool.Update(stateAt(testHeight+maxEvidenceAge), nil)
	expect(t, "pending after that", len(pendingIn(pool)), 0)
}

func TestPendingProofsFitTheirRoom(t *testing.T) {
	c := newChain(200)
	pool := NewEvidence(c.Rules, stateAt(testHeight-1), nil)
	for liar := range 200 {
		proof := c.doubleVote(liar, testHeight)
		pool.ReportConflictingVotes(proof.VoteA, proof.VoteB)
	}
	proofs, size := pool.PendingEvidence(MaxEvidenceBytes)
	block := c.block(testHeight, nil, proofs...)
	expect(t, "size", size, block.Evidence.ByteSize())
	if _, err := c.Check(testHeight, split(encode(block))); err != nil || len(proofs) == 200 {
		t.Errorf("a block with %d proofs: %v", len(proofs), err)
	}
}

func TestADoubleVoteIsReportedOnceAndDatedByItsBlock(t *testing.T) {
	c := newChain(4)
	var dates []time.Time
	pool := NewEvidence(c.Rules, stateAt(testHeight-1), func(_ *types.DuplicateVoteEvidence, when time.Time) {
		dates = append(dates, when)
	})
	proof := c.doubleVote(1, testHeight)
	proof.Timestamp = testTime.Add(-time.Hour)
	pool.Update(stateAt(testHeight), types.EvidenceList{proof})
	proof.VoteA.ValidatorIndex = 99 // No signature covers it.
	pool.Update(stateAt(testHeight+1), types.EvidenceList{proof})
	if len(dates) != 1 || !dates[0].Equal(testTime) {
		t.Errorf("reported at %v, want once at %v", dates, testTime)
	}
}
