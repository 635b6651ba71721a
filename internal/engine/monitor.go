package engine

import (
	"fmt"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/conduct"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Monitor hears how validators behave, and says which are not worth waiting
// for. A wrong answer costs only time. Its methods are called from several
// goroutines and must not block.
type Monitor interface {
	// PassOver reports whether a validator's block is not worth waiting for.
	PassOver(proposer int) bool
	// Deserted reports whether to stop waiting for one, given who has left its round.
	Deserted(proposer int, left func(validator int) bool) bool
	// Awaiting is called repeatedly while another validator's block is awaited.
	Awaiting(proposer int, height uint64, waited time.Duration)
	// NextUp says that the rounds before this validator's own are being passed over.
	NextUp()
	// PassedOver says that this validator's own turn is, though it could propose.
	PassedOver()
	// Overdue says that the whole wait ran out.
	Overdue(proposer int)
	// Caught delivers a proven lie.
	Caught(conduct.Lie)
}

// trusting is the Monitor of a Config that has none.
type trusting struct{}

func (trusting) PassOver(int) bool                   { return false }
func (trusting) Deserted(int, func(int) bool) bool   { return false }
func (trusting) Awaiting(int, uint64, time.Duration) {}
func (trusting) PassedOver()                         {}
func (trusting) NextUp()                             {}
func (trusting) Overdue(int)                         {}
func (trusting) Caught(conduct.Lie)                  {}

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
