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
)

const lastSignatureFile = "last-signature.json"

var errSittingOut = errors.New("this validator is sitting out")

// A signer never signs two things for one step, even across a loss of power.
// CometBFT's FilePV has the rule, but it renames its record into place without
// syncing the folder, so the record could be lost after the signature had left.
// If the record itself is lost or old, the sign guard takes its place.
type signer struct {
	*privval.FilePV
	signerNeeds
	chainID string
	dir     string
	key     cmted25519.PubKey

	voted    atomic.Pointer[position] // where CometBFT last asked for a vote
	declined atomic.Pointer[position] // the last turn to propose that we let go
	mu       sync.Mutex               // for FilePV and missed

	remote RemoteSigner    // if set, FilePV only keeps the record, and its key is never used
	missed []cmtproto.Vote // the last that were asked for while remote was away
}

// signerNeeds is all that the signer uses of the rest of the engine.
type signerNeeds struct {
	// admitVote and mayPropose ask the sign guard.
	admitVote  func(*cmtproto.Vote) bool
	mayPropose func(position) bool
	// beforeVote is called whenever CometBFT asks for a vote, and afterVote if that vote was signed.
	beforeVote func()
	afterVote  func(*cmtproto.Vote)
	// withheld is called in place of afterVote if the guard did not admit the vote.
	withheld func(*cmtproto.Vote)
	// cast sends a vote that was signed later than CometBFT asked for it.
	cast func(cmtproto.Vote)
	// fail stops the engine.
	fail func(error)
}

// openSigner reads the record of the last signature, which must exist if the validator has any block.
func openSigner(cfg Config, self int, hasBlocks bool, needs signerNeeds) (*signer, error) {
	path := filepath.Join(cfg.Dir, lastSignatureFile)
	s := &signer{
		FilePV:      privval.NewFilePV(cmted25519.PrivKey(cfg.ConsensusKey), "", path),
		signerNeeds: needs,
		chainID:     cfg.ChainID,
		dir:         cfg.Dir,
		key:         cmted25519.PubKey(cfg.Validators[self].PubKey),
		remote:      cfg.Remote,
	}
	record, err := os.ReadFile(path)
	switch {
	case err == nil:
		if err := cmtjson.Unmarshal(record, &s.LastSignState); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
		}
		return s, nil
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case hasBlocks:
		return nil, fmt.Errorf("%w: %s is missing: without it this validator could sign twice", ErrDamaged, path)
	}
	s.LastSignState.Save()
	return s, errors.Join(syncDir(s.dir), syncDir(filepath.Dir(s.dir)))
}

// GetPubKey is asked at every height, and does not need the remote signer.
func (s *signer) GetPubKey() (crypto.PubKey, error) {
	return s.key, nil
}

// SignVote also sends the vote. CometBFT has synced its log before it asks, so
// after a crash it will recover the lock that this vote implies.
func (s *signer) SignVote(chainID string, vote *cmtproto.Vote) error {
	s.voted.Store(&position{vote.Height, vote.Round})
	s.beforeVote()
	admitted := s.admitVote(vote)
	if !admitted {
		s.withheld(vote)
		return errSittingOut
	}
	if err := s.sign(vote); err != nil {
		return err
	}
	s.afterVote(vote)
	return nil
}

func (s *signer) sign(vote *cmtproto.Vote) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.remote != nil {
		return s.durably(s.signVoteRemotely(vote))
	}
	return s.durably(s.FilePV.SignVote(s.chainID, vote))
}

// signAndCast signs a vote that CometBFT asked for earlier, unless a later step has been signed meanwhile.
func (s *signer) signAndCast(vote cmtproto.Vote) {
	if err := s.sign(&vote); err == nil {
		s.cast(vote)
	}
}

// last is the position of the last signature on record.
func (s *signer) last() position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return position{s.LastSignState.Height, s.LastSignState.Round}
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
	if at := roundOf(proposal); !s.mayPropose(at) || s.declinedAt(at) {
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
	if err := syncDir(s.dir); err != nil {
		err = fmt.Errorf("recording a signature: %w", err)
		s.fail(err)
		return err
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
