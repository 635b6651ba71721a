package engine

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

var errSittingOut = errors.New("this validator is sitting out")

// A signer never signs two things for one step, even across a loss of power. Its record sees to that.
// If the record itself is lost or old, the sign guard takes its place.
type signer struct {
	signerNeeds
	chainID string
	key     cmted25519.PubKey
	private ed25519.PrivateKey // not used if there is a remote signer

	voted    atomic.Pointer[position] // where CometBFT last asked for a vote
	declined atomic.Pointer[position] // the last turn to propose that we let go
	mu       sync.Mutex               // for record and missed
	record   *signrecord.File

	precommitted atomic.Int64 // the highest height at which it has precommitted a block in this run

	prevoteTook, precommitTook atomic.Int64 // the last of each, as a time.Duration

	remote  RemoteSigner    // nil if the key is here
	missed  []cmtproto.Vote // the last that remote was asked for and did not sign
	refused atomic.Bool     // remote would not sign the last vote
}

// signerNeeds is all that the signer uses of the rest of the engine.
type signerNeeds struct {
	// admitVote and mayPropose ask the sign guard.
	admitVote  func(*cmtproto.Vote) bool
	mayPropose func(position) bool
	// beforeVote is called whenever CometBFT asks for a vote, and afterVote if that vote was signed.
	beforeVote func(*cmtproto.Vote) error
	afterVote  func(*cmtproto.Vote)
	// afterProposal is called once a proposal has been signed, and is on record.
	afterProposal func(*cmtproto.Proposal)
	// withheld is called in place of afterVote if the guard did not admit the vote.
	withheld func(*cmtproto.Vote)
	// remember tells the sign guard what the remote signer has on record.
	remember func(signrecord.Record)
	// cast sends a vote that was signed later than CometBFT asked for it.
	cast func(cmtproto.Vote)
	// fail stops the engine.
	fail func(error)
}

// openSigner reads the record of signatures.
func openSigner(cfg Config, self int, needs signerNeeds) (*signer, error) {
	record, err := signrecord.Open(cfg.Record, cfg.ChainID)
	if err != nil {
		return nil, err
	}
	if err := record.UseWith(cfg.seating().at(1)[self].PubKey, signrecord.Node); err != nil {
		return nil, err
	}
	if err := record.UseSecondMark(cfg.SecondMark); err != nil {
		return nil, fmt.Errorf("the second mark: %w", err)
	}
	if record.Unmarkable != nil {
		cfg.Logger.Warn("every restart will count as a reboot: set "+signrecord.RuntimeDirVariable+" to a private folder in memory",
			"why", record.Unmarkable)
	}
	if record.Loss != nil {
		cfg.Logger.Warn("the record of signatures cannot be relied on: learning from the peers what this validator may sign",
			"file", cfg.Record, "why", record.Loss)
	}
	return newSigner(cfg, self, record, needs), nil
}

func newSigner(cfg Config, self int, record *signrecord.File, needs signerNeeds) *signer {
	return &signer{
		signerNeeds: needs,
		chainID:     cfg.ChainID,
		key:         cmted25519.PubKey(cfg.seating().at(1)[self].PubKey),
		private:     cfg.ConsensusKey,
		record:      record,
		remote:      cfg.Remote,
	}
}

// GetPubKey is asked at every height, and does not need the remote signer.
func (s *signer) GetPubKey() (crypto.PubKey, error) {
	return s.key, nil
}

// SignVote also sends the vote. The lock that it implies is on record by then.
func (s *signer) SignVote(chainID string, vote *cmtproto.Vote) error {
	s.voted.Store(&position{vote.Height, vote.Round})
	notePolka(vote)
	began := time.Now()
	if err := s.beforeVote(vote); err != nil {
		return err
	}
	admitted := s.admitVote(vote)
	if !admitted {
		s.withheld(vote)
		return errSittingOut
	}
	if err := s.sign(vote); err != nil {
		return err
	}
	if took := int64(time.Since(began)); vote.Type == cmtproto.PrevoteType {
		s.prevoteTook.Store(took)
	} else {
		s.precommitTook.Store(took)
	}
	s.afterVote(vote)
	noteVote(vote)
	return nil
}

// signingTime is how long the last prevote and the last precommit took, with their syncs.
func (s *signer) signingTime() time.Duration {
	return time.Duration(s.prevoteTook.Load() + s.precommitTook.Load())
}

func (s *signer) sign(vote *cmtproto.Vote) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notePrecommit(vote)
	if s.remote != nil {
		return s.stopIfUnsaved(s.signVoteRemotely(vote))
	}
	return s.stopIfUnsaved(s.record.SignVote(vote, func() error {
		vote.Signature = ed25519.Sign(s.private, types.VoteSignBytes(s.chainID, vote))
		return nil
	}))
}

// signAndCast signs a vote that CometBFT asked for earlier, unless a later step has been signed meanwhile.
func (s *signer) signAndCast(vote cmtproto.Vote) {
	if err := s.sign(&vote); err == nil {
		s.cast(vote)
	}
}

// recorded returns what is on record.
func (s *signer) recorded() signrecord.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record.Record()
}

// learn writes into the record what the sign guard has learnt from the peers.
func (s *signer) learn(learnt signrecord.Record) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopIfUnsaved(s.record.Learn(learnt))
}

// last is the position of the last signature on record.
func (s *signer) last() position {
	last := s.recorded().Last()
	return position{last.Height, last.Round}
}

func (s *signer) declinedAt(p position) bool {
	declined := s.declined.Load()
	return declined != nil && *declined == p
}

// votedAt reports whether consensus has stopped waiting for the proposal at p.
func (s *signer) votedAt(p position) bool {
	voted := s.voted.Load()
	return voted != nil && !p.after(*voted)
}

// SignProposal also sends the proposal.
func (s *signer) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if at := roundOf(proposal); !s.mayPropose(at) || s.declinedAt(at) {
		return errSittingOut
	}
	if err := s.signProposal(chainID, proposal); err != nil {
		return err
	}
	s.afterProposal(proposal)
	return nil
}

func (s *signer) signProposal(chainID string, proposal *cmtproto.Proposal) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopIfUnsaved(s.record.SignProposal(proposal, func() error {
		if s.remote != nil {
			return s.remote.SignProposal(proposal)
		}
		proposal.Signature = ed25519.Sign(s.private, types.ProposalSignBytes(chainID, proposal))
		return nil
	}))
}

// stopIfUnsaved stops the engine if err shows that the record could not be written. It returns err.
func (s *signer) stopIfUnsaved(err error) error {
	if errors.Is(err, signrecord.ErrNotSaved) {
		s.fail(err)
	}
	return err
}
