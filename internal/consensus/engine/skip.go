package engine

// Tendermint leaves a failed round after two steps of votes. But once a quorum has prevoted nil, no block can be locked
// or decided in it, and the precommits can say nothing new. So a validator sends its own, and does not wait for the rest.
// That saves one crossing of the network for each proposer that is down or silent. It is only a timeout, and so is safe.

import cstypes "github.com/cometbft/cometbft/consensus/types"

// skipIfVoid is called from the consensus goroutine between messages.
func (e *Engine) skipIfVoid(round *cstypes.RoundState) {
	at, x := position{round.Height, round.Round}, e.exit.Load()
	if round.Step != cstypes.RoundStepPrecommit || x == nil || x.at != at || e.skipped == at {
		return
	}
	if id, agreed := round.Votes.Prevotes(at.round).TwoThirdsMajority(); agreed && id.IsZero() {
		e.skipped = at
		x.leave()
	}
}
