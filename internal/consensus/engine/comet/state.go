package comet

import (
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// FirstState returns CometBFT's state before any block. Validators of equal power will propose in the order that
// place gives them, from 0 up.
//
// CometBFT starts all proposer priorities at zero, and breaks ties by address. Here they start a step apart, so
// equal validators never tie. No hash or vote covers the priorities.
func FirstState(genesis *types.GenesisDoc, place func(types.Address) int) (sm.State, error) {
	state, err := sm.MakeGenesisState(genesis)
	if err != nil {
		return state, err
	}
	for _, v := range state.Validators.Validators {
		v.ProposerPriority = -int64(place(v.Address))
	}
	state.Validators.IncrementProposerPriority(1)
	state.NextValidators = state.Validators.CopyIncrementProposerPriority(1)
	return state, nil
}

// StateAfter returns CometBFT's state after a block, without the blocks before it. While the founders
// sit, all of it follows from the first state, that block and the app's root. The next block's header
// repeats that root, so a wrong one stops the engine.
func StateAfter(first sm.State, d Decided, root []byte) sm.State {
	return StateAfterHeader(first, types.SignedHeader{Header: &d.Block.Header, Commit: d.Commit}, len(d.Block.Txs), root)
}

// StateAfterHeader is StateAfter for a block of which only the header, the commit and the number of txs are known.
func StateAfterHeader(first sm.State, signed types.SignedHeader, txs int, root []byte) sm.State {
	height := signed.Height
	state := first.Copy()
	state.LastBlockHeight = height
	state.LastBlockID = signed.Commit.BlockID
	state.LastBlockTime = signed.Time
	state.LastValidators = rotated(state.Validators, height-1)
	state.Validators = state.LastValidators.CopyIncrementProposerPriority(1)
	state.NextValidators = state.Validators.CopyIncrementProposerPriority(1)
	state.LastResultsHash = sm.TxResultsHash(BlankResults(txs))
	state.AppHash = root
	// The state store looks up validators and parameters at these heights, so they must be ones that it has.
	state.LastHeightValidatorsChanged = height + 2
	state.LastHeightConsensusParamsChanged = height + 1
	return state
}

// BlankResults are the results that the app must give for a block's transactions, for StateAfter to be right.
func BlankResults(txs int) []*abci.ExecTxResult {
	results := make([]*abci.ExecTxResult, txs)
	for i := range results {
		results[i] = &abci.ExecTxResult{}
	}
	return results
}

// rotated returns a set after that many turns. The rotation comes to repeat, with equal powers after one turn each,
// and a genesis whose rotation is long is refused. So the cost does not grow with the chain. The repeat is looked for
// against a mark that moves up at each power of two, which is Brent's method.
func rotated(first *types.ValidatorSet, turns int64) *types.ValidatorSet {
	samePriority := func(a, b *types.Validator) bool { return a.ProposerPriority == b.ProposerPriority }
	set := first.Copy()
	mark := first
	var markedAt int64
	for done := int64(1); done <= turns; done++ {
		set.IncrementProposerPriority(1)
		if slices.EqualFunc(set.Validators, mark.Validators, samePriority) {
			period := done - markedAt
			turns = done + (turns-done)%period
		} else if done >= 2*markedAt {
			mark = set.Copy()
			markedAt = done
		}
	}
	return set
}

// SharedSet copies a validator set, and fills the caches that would otherwise make concurrent reads race.
func SharedSet(set *types.ValidatorSet) *types.ValidatorSet {
	set = set.Copy()
	set.TotalVotingPower()
	set.GetProposer()
	return set
}
