package engine

import (
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Monitor hears how the turns go, and says what the app is doing. A wrong answer costs only time.
// Its methods are called from several goroutines and must not block.
type Monitor interface {
	// Activity is called repeatedly while a proposer's block is awaited. It decides whether the clock runs.
	Activity(proposer int) rota.Activity
	// MatchTime is how long the app has spent so far on a proposer's first cut for a height.
	MatchTime(proposer int, height uint64) time.Duration
	// Expect names the turn whose block is awaited from now on. Heights that have no rota are left out.
	Expect(Turn)
	// Declines reports whether this validator would rather leave its turn to the next proposer.
	Declines() bool
	// NextUp says that this validator has given up the round before its own.
	NextUp()
	// Polka says that this validator has precommitted a block at that height, so one more step should decide it.
	Polka(height uint64)
	// Caught delivers a proven lie.
	Caught(conduct.Lie)
}

// A Turn is one round of a height, with that height's rota.
type Turn struct {
	Rota   *rota.Rota
	Height uint64
	Round  int32
	// Timeout is how long a proposer that names no cut is waited for.
	Timeout time.Duration
	// Excused counts the height's earlier rounds whose proposers were down, mute or declined. No cut was to blame for those.
	Excused int
	// Voters says of each validator whether it has prevoted for a block lately.
	Voters []bool
}

// trusting is the Monitor of a Config that has none.
type trusting struct{}

func (trusting) Activity(int) rota.Activity          { return rota.Idle }
func (trusting) MatchTime(int, uint64) time.Duration { return 0 }
func (trusting) Expect(Turn)                         {}
func (trusting) Declines() bool                      { return false }
func (trusting) NextUp()                             {}
func (trusting) Polka(uint64)                        {}
func (trusting) Caught(conduct.Lie)                  {}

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
	e.blocks.Rejected(proposal.Height, proposal.Round)
	e.expectNextRound(roundOf(proposal)) // This comes last, so that the next proposer knows why.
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
