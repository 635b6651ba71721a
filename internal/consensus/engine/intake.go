package engine

// This file connects package intake, through which every vote, proposal and part
// of a peer's must pass, to CometBFT.

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (e *Engine) rules() intake.Rules {
	return e.rulesOf(&bench{from: e.from, validators: e.validators})
}

func (e *Engine) rulesOf(b *bench) intake.Rules {
	rules := intake.Rules{ChainID: e.cfg.ChainID, Validators: b.validators, MaxBlockBytes: e.cfg.wireBlockBytes(), HashOf: e.cfg.HashOf}
	if b.from > 1 {
		rules.From, rules.Predecessors = b.from, e.commits.at(b.from-1).validators
		rules.RetiredSeats = len(e.cfg.Charters().TermsAt(unit.Height(b.from)).Validators) - b.validators.Size()
	}
	return rules
}

func (e *Engine) newBlockIntake() *intake.Blocks {
	return intake.NewBlocks(e.rules(), intake.Outlets{
		Proposal: func(proposal *types.Proposal, txs [][]byte, evidence types.EvidenceList) {
			milestone.Arrived.Passed(proposal.Height, proposal.Round)
			e.offered.Store(&position{proposal.Height, proposal.Round})
			e.offer(proposal, txs, evidence)
		},
		Block: e.wholeBlocks.Queue,
		Refused: func(proposal *types.Proposal, encoded []byte, why error) {
			e.cfg.Logger.Warn("refusing a proposed block", "height", proposal.Height, "round", proposal.Round, "err", why)
			e.blame(proposal.ToProto(), encoded, why)
		},
		// CometBFT has no block checked that comes after its nil prevote. A liar could so stay uncaught by sending
		// its block late, or behind its own nil prevote.
		Failed: func(proposal *types.Proposal, txs [][]byte, parts *types.PartSet) {
			if why := e.cfg.CheckForm(txs); why != nil {
				e.blame(proposal.ToProto(), intake.Join(parts), why)
			}
		},
	})
}

// takeIn handles a peer's vote, proposal or part of the open height. It returns an
// error if no honest peer would have sent it.
func (e *Engine) takeIn(envelope p2p.Envelope) error {
	decoded, err := consensus.MsgFromProto(envelope.Message) // This also checks that it is well formed.
	if err != nil || e.isOutlived() {
		return err
	}
	switch m := decoded.(type) {
	case *consensus.ProposalMessage:
		proposer := e.schedule.proposer(position{m.Proposal.Height, m.Proposal.Round})
		if proposer >= 0 {
			e.blocks.AddProposal(m.Proposal, cmted25519.PubKey(e.cfg.Validators[proposer].PubKey))
		}
	case *consensus.BlockPartMessage:
		e.blocks.AddPart(m.Height, m.Part)
	case *consensus.VoteMessage:
		return e.takeInVote(m.Vote, envelope.Src.ID())
	}
	return nil
}

func (e *Engine) takeInVote(vote *types.Vote, from p2p.ID) error {
	lastNearRound := e.schedule.position().round + 1 + e.schedule.spareRounds
	admitted, err := e.votes.Admit(intake.Arrival{
		Vote:          vote,
		From:          e.addresses[e.indexes[from]],
		LastNearRound: lastNearRound,
		Counted:       e.seen.counted(vote.Height),
	})
	if admitted {
		e.queueVotes(e.laterVotes.Add(vote))
	}
	return err
}

func (e *Engine) queueVotes(votes []*types.Vote) {
	for _, vote := range votes {
		comet.QueueVote(e.state, vote)
	}
}

// noteCollecting tells the intake which parts CometBFT lacks. It reads the round's
// state without the lock, so it is only for the consensus goroutine.
func (e *Engine) noteCollecting() {
	round := comet.RoundState(e.state)
	e.blocks.Collecting(round.Height, round.ProposalBlockParts)
}

// errAuthorUnknown refuses a block without blaming anyone: the votes that would
// vouch for it may merely not have come.
var errAuthorUnknown = errors.New("too few votes have been seen for a block that is proposed again")

// checkAuthor checks that the round's block was made by the validator that its header
// names, which CometBFT does not. Like noteCollecting, it is only for the consensus goroutine.
//
// A new block must name the round's proposer. One that is proposed again keeps the name
// of its maker, and then an honest validator must have prevoted for it, having made this
// same check. The proposal's POLRound shows no such thing: CometBFT is content if that
// round had a quorum for anything, even nil.
func (e *Engine) checkAuthor(hash []byte, named types.Address) error {
	state := comet.RoundState(e.state)
	proposed := state.Proposal != nil && bytes.Equal(hash, state.Proposal.BlockID.Hash)
	if proposed && bytes.Equal(named, state.Validators.GetProposer().Address) {
		return nil
	}
	if e.rules().Endorsed(hash, state.Votes, state.Round) {
		return nil
	}
	if !proposed {
		return errAuthorUnknown
	}
	cited := state.Proposal.POLRound
	if cited >= 0 && !state.Votes.Prevotes(cited).HasTwoThirdsMajority() {
		return errAuthorUnknown
	}
	return fmt.Errorf("its header names validator %d, which did not propose it", e.roster.index(named))
}
