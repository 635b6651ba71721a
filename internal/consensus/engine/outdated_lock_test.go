package engine

import (
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// To release a lock in any other case than these could fork the chain.
func TestOnlyALaterPolkaForSomethingElseOutdatesALock(t *testing.T) {
	const lockedRound, openRound = 2, 4
	validators, signers := types.RandValidatorSet(4, 1)
	block := types.MakeBlock(1, nil, &types.Commit{}, nil)
	block.ValidatorsHash = validators.Hash()
	parts := types.PartSetHeader{Total: 1, Hash: block.Hash()}
	same := types.BlockID{Hash: block.Hash(), PartSetHeader: parts}
	other := types.BlockID{Hash: validators.Hash(), PartSetHeader: parts}

	for _, c := range []struct {
		name     string
		round    int32
		id       types.BlockID
		voters   int
		outdated bool
	}{
		{"another block", 3, other, 3, true},
		{"nil", 3, types.BlockID{}, 3, true},
		{"in the open round", openRound, other, 3, true},
		{"the same block", 3, same, 3, false},
		{"too few", 3, other, 2, false},
		{"in the lock's round", lockedRound, other, 3, false},
		{"before the lock", 1, other, 3, false},
		{"after the open round", 5, other, 3, false},
	} {
		votes := cstypes.NewHeightVoteSet("test", 1, validators)
		votes.SetRound(openRound + 1)
		for i, signer := range signers[:c.voters] {
			vote := types.MakeVoteNoError(t, signer, "test", int32(i), 1, c.round, cmtproto.PrevoteType, c.id, block.Time)
			if _, err := votes.AddVote(vote, "peer", false); err != nil {
				t.Fatal(err)
			}
		}
		state := &cstypes.RoundState{Round: openRound, LockedRound: lockedRound, LockedBlock: block, Votes: votes}
		if got := lockIsOutdated(state); got != c.outdated {
			t.Errorf("%s: outdated is %v", c.name, got)
		}
	}
}
