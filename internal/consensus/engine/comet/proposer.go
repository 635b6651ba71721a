package comet

// CometBFT learns who proposes only from the Proposer field of a validator set. No hash or vote covers that field.

import (
	"github.com/cometbft/cometbft/consensus"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// SetProposer names the proposer of the round that has just begun. It is for the hook that sees a round's propose
// timeout, which CometBFT sets before it proposes, and before it takes a proposal in any round but the first.
func SetProposer(state *consensus.State, proposer types.Address) {
	state.Validators = state.Validators.Copy()
	SetFirstProposer(state.Validators, proposer)
}

// SetFirstProposer names the proposer of round 0, in a set that consensus has not yet been given.
func SetFirstProposer(set *types.ValidatorSet, proposer types.Address) {
	if _, member := set.GetByAddress(proposer); member != nil { // The rota may name one that is about to retire.
		set.Proposer = member
	}
}

// WithFirstProposers wraps the store of a block executor. CometBFT saves each state before it begins the next height
// with it, so a proposal that comes before that height's first timeout is checked against the right key.
func WithFirstProposers(store sm.Store, proposer func(height int64) types.Address) sm.Store {
	return proposerStore{store, proposer}
}

type proposerStore struct {
	sm.Store
	proposer func(height int64) types.Address
}

func (s proposerStore) Save(state sm.State) error {
	SetFirstProposer(state.Validators, s.proposer(state.LastBlockHeight+1))
	return s.Store.Save(state)
}
