package engine

import (
	"fmt"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/conduct"
	"github.com/halyard-exchange/halyard/internal/skip"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Monitor hears how validators behave, and reports what they say of each other. A wrong answer costs only time.
// Its methods are called from several goroutines and must not block.
type Monitor interface {
	// Tally counts the opinions about a proposer, given who has left its round.
	Tally(proposer int, left func(validator int) bool) skip.Tally
	// Awaiting is called repeatedly while another validator's block is awaited.
	Awaiting(proposer int, height uint64, waited time.Duration)
	// NextUp says that the rounds before this validator's own are being skipped.
	NextUp()
	// OwnTurnSkipped says that this validator's own turn is skipped, though it could propose.
	OwnTurnSkipped()
	// Overdue says that the whole wait ran out.
	Overdue(proposer int)
	// Caught delivers a proven lie.
	Caught(conduct.Lie)
}

// trusting is the Monitor of a Config that has none.
type trusting struct{}

func (trusting) Tally(int, func(int) bool) skip.Tally { return skip.Tally{} }
func (trusting) Awaiting(int, uint64, time.Duration)  {}
func (trusting) OwnTurnSkipped()                      {}
func (trusting) NextUp()                              {}
func (trusting) Overdue(int)                          {}
func (trusting) Caught(conduct.Lie)                   {}

// reportInvalid blames the round's proposer, whose signature CometBFT has
// checked, for a block that the app rejects, and gives up the round. An honest proposer only ever
// repeats a block that a quorum has voted for.
func (e *Engine) reportInvalid(why error) {
	proposal, block := e.proposed()
	proposer := e.schedule.proposer(position{proposal.GetHeight(), proposal.GetRound()})
	if proposer < 0 {
		return
	}
	defer e.giveUp(roundOf(proposal)) // last, so that the next proposer knows why
	signed, _ := proposal.Marshal()   // cannot fail: both were decoded from these forms
	encoded, _ := block.Marshal()
	e.cfg.Monitor.Caught(conduct.Lie{
		Validator: unit.Validator(proposer), Kind: conduct.InvalidProposal, Time: unit.TimeOf(time.Now()),
		Detail: fmt.Sprintf("height %d, round %d: %v", proposal.Height, proposal.Round, why), Proof: [][]byte{signed, encoded},
	})
}

// reportDoubleVotes passes on the evidence that CometBFT has gathered, verified
// and committed in the block of that height.
func (e *Engine) reportDoubleVotes(height int64) {
	for _, evidence := range e.stores.blocks.LoadBlock(height).Evidence.Evidence {
		if double, ok := evidence.(*types.DuplicateVoteEvidence); ok {
			vote := double.VoteA
			e.cfg.Monitor.Caught(conduct.Lie{
				Validator: unit.Validator(e.roster.index(vote.ValidatorAddress)), Kind: conduct.DoubleVote, Time: unit.TimeOf(double.Timestamp),
				Detail: fmt.Sprintf("height %d, round %d", vote.Height, vote.Round), Proof: [][]byte{double.Bytes()},
			})
		}
	}
}
