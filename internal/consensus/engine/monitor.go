package engine

import (
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/skip"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Monitor hears how validators behave, and reports what they say of each other. A wrong answer costs only time.
// Its methods are called from several goroutines and must not block.
type Monitor interface {
	// Tally counts the opinions about a proposer, given who has left its round.
	Tally(proposer int, left func(validator int) bool) skip.Tally
	// Awaiting is called repeatedly while another validator's block is awaited. It returns how much longer that
	// block is worth waiting for. The engine never waits beyond its propose timeout and the overtime.
	Awaiting(proposer int, height uint64, waited time.Duration) (left time.Duration)
	// Overtime is how much to add to the propose timeout, because the proposer's block is slow to make.
	Overtime(proposer int, height uint64) time.Duration
	// VoteGrace is how long after a round's deadline to wait for more votes, when those that have come disagree.
	VoteGrace() time.Duration
	// NextUp says that this validator has stopped waiting for the rounds before its own.
	NextUp()
	// OwnTurnSkipped says that this validator's own turn is skipped, though it could propose.
	OwnTurnSkipped()
	// Overdue says that the wait ran out.
	Overdue(proposer int)
	// Caught delivers a proven lie.
	Caught(conduct.Lie)
}

// trusting is the Monitor of a Config that has none.
type trusting struct{}

func (trusting) Tally(int, func(int) bool) skip.Tally              { return skip.Tally{} }
func (trusting) Awaiting(int, uint64, time.Duration) time.Duration { return 24 * time.Hour }
func (trusting) Overtime(int, uint64) time.Duration                { return 0 }
func (trusting) VoteGrace() time.Duration                          { return 200 * time.Millisecond }
func (trusting) OwnTurnSkipped()                                   {}
func (trusting) NextUp()                                           {}
func (trusting) Overdue(int)                                       {}
func (trusting) Caught(conduct.Lie)                                {}

// reportInvalid blames the round's proposer, whose signature CometBFT has checked,
// for a block that the app rejects, and gives up the round. An honest proposer only
// ever repeats a block that a quorum has voted for.
func (e *Engine) reportInvalid(why error) {
	proposal, block := e.proposed()
	if proposal == nil {
		return
	}
	encoded, _ := block.Marshal() // It cannot fail, as the block was decoded from this form.
	e.blame(proposal, encoded, why)
	e.giveUp(roundOf(proposal)) // This comes last, so that the next proposer knows why.
}

// blame reports the validator that signed a proposal for an invalid block.
func (e *Engine) blame(proposal *cmtproto.Proposal, block []byte, why error) {
	proposer := e.schedule.proposer(roundOf(proposal))
	if proposer < 0 {
		return
	}
	signed, _ := proposal.Marshal() // It cannot fail, as the proposal was decoded from this form.
	e.cfg.Monitor.Caught(conduct.Lie{
		Validator: unit.Validator(proposer),
		Kind:      conduct.InvalidProposal,
		Time:      unit.TimeOf(time.Now()),
		Detail:    fmt.Sprintf("height %d, round %d: %v", proposal.Height, proposal.Round, why),
		Proof:     [][]byte{signed, block},
	})
}

// reportDoubleVote passes on a proof that a block has committed. The lie is dated
// by that block, because the date in the proof is whatever its proposer wrote.
func (e *Engine) reportDoubleVote(proof *types.DuplicateVoteEvidence, committed time.Time) {
	vote := proof.VoteA
	e.cfg.Monitor.Caught(conduct.Lie{
		Validator: unit.Validator(e.roster.index(vote.ValidatorAddress)),
		Kind:      conduct.DoubleVote,
		Time:      unit.TimeOf(committed),
		Detail:    fmt.Sprintf("height %d, round %d", vote.Height, vote.Round),
		Proof:     [][]byte{proof.Bytes()},
	})
}
