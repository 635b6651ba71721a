package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const lastSignatureFile = "last-signature.json"

var errSittingOut = errors.New("this validator is sitting out")

// A signer never signs two things for one step, even across a loss of power.
// CometBFT's FilePV has the rule, but it renames its record into place without
// syncing the folder, so the record could be lost after the signature had left.
// If the record itself is lost or old, the fence takes its place.
type signer struct {
	*privval.FilePV
	engine   *Engine
	voted    atomic.Pointer[position] // where CometBFT last asked for a vote
	declined atomic.Pointer[position] // the last turn to propose that we let go
	mu       sync.Mutex               // for FilePV and missed

	remote RemoteSigner    // if set, FilePV only keeps the record, and its key is never used
	missed []cmtproto.Vote // the last that were asked for while remote was away
}

func openSigner(e *Engine) (*signer, error) {
	path := filepath.Join(e.cfg.Dir, lastSignatureFile)
	s := &signer{FilePV: privval.NewFilePV(cmted25519.PrivKey(e.cfg.ConsensusKey), "", path), engine: e, remote: e.cfg.Remote}
	record, err := os.ReadFile(path)
	switch {
	case err == nil:
		if err := cmtjson.Unmarshal(record, &s.LastSignState); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
		}
		return s, nil
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case e.stores.blocks.Height() > 0:
		return nil, fmt.Errorf("%w: %s is missing: without it this validator could sign twice", ErrDamaged, path)
	}
	s.LastSignState.Save()
	return s, errors.Join(syncDir(e.cfg.Dir), syncDir(filepath.Dir(e.cfg.Dir)))
}

// GetPubKey is asked at every height, and does not need the remote signer.
func (s *signer) GetPubKey() (crypto.PubKey, error) {
	return cmted25519.PubKey(s.engine.cfg.Validators[s.engine.self].PubKey), nil
}

// SignVote also sends the vote. CometBFT has synced its log before it asks, so
// after a crash it will recover the lock that this vote implies.
func (s *signer) SignVote(chainID string, vote *cmtproto.Vote) error {
	s.voted.Store(&position{vote.Height, vote.Round})
	s.engine.sendOwnBlock()
	if !s.engine.roll.permits(vote) {
		return errSittingOut
	}
	if err := s.sign(vote); err != nil {
		return err
	}
	s.engine.direct.sendVote(*vote)
	s.engine.voted(vote)
	return nil
}

func (s *signer) sign(vote *cmtproto.Vote) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.remote != nil {
		return s.durably(s.signVoteRemotely(vote))
	}
	return s.durably(s.FilePV.SignVote(s.engine.cfg.ChainID, vote))
}

// cast sends a vote of ours that CometBFT did not get from SignVote, to the
// peers and to CometBFT, which logs it as it would any of its own.
func (s *signer) cast(signed cmtproto.Vote) {
	e := s.engine
	// A peer that handed the vote back could have changed what is not signed.
	index, _ := e.validators.GetByAddress(e.addresses[e.self])
	signed.ValidatorAddress, signed.ValidatorIndex = e.addresses[e.self], index
	signed.Extension, signed.ExtensionSignature = nil, nil
	vote, err := types.VoteFromProto(&signed)
	if err != nil {
		return
	}
	e.direct.sendVote(signed)
	_, _ = e.state.AddVote(vote, "") // only queues it
}

// last is the position of the last signature on record.
func (s *signer) last() position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return position{s.LastSignState.Height, s.LastSignState.Round}
}

// aheadOfLog reports, just after the log has been replayed, whether the record
// has a vote of the open height that the replay did not lead up to.
func (s *signer) aheadOfLog(open int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.LastSignState
	return last.Height >= open && last.Step > proposeStep && !s.votedAt(position{last.Height, last.Round})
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

func (s *signer) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if may, _ := s.engine.roll.mayPropose(roundOf(proposal)); !may || s.declinedAt(roundOf(proposal)) {
		return errSittingOut
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.remote != nil {
		return s.durably(s.signProposalRemotely(proposal))
	}
	return s.durably(s.FilePV.SignProposal(chainID, proposal))
}

// durably completes a signature whose outcome so far is refusal.
func (s *signer) durably(refusal error) error {
	if refusal != nil {
		return refusal
	}
	if err := syncDir(s.engine.cfg.Dir); err != nil {
		return s.engine.abort(fmt.Errorf("recording a signature: %w", err))
	}
	return nil
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
