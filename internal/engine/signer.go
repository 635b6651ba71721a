package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

const lastSignatureFile = "last-signature.json"

// A signer never signs two things for one step, even across a loss of power.
// CometBFT's FilePV has the rule, but it renames its record into place without
// syncing the folder, so the record could be lost after the signature had left.
type signer struct {
	*privval.FilePV
	engine *Engine
	voted  atomic.Pointer[position] // where CometBFT last asked for a vote
}

func openSigner(e *Engine) (*signer, error) {
	path := filepath.Join(e.cfg.Dir, lastSignatureFile)
	s := &signer{FilePV: privval.NewFilePV(cmted25519.PrivKey(e.cfg.Key), "", path), engine: e}
	record, err := os.ReadFile(path)
	switch {
	case err == nil:
		if err := cmtjson.Unmarshal(record, &s.LastSignState); err != nil {
			return nil, fmt.Errorf("%s is damaged: %w", path, err)
		}
		return s, nil
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case e.stores.blocks.Height() > 0:
		return nil, fmt.Errorf("%s is missing: without it this validator could sign twice", path)
	}
	s.LastSignState.Save()
	return s, errors.Join(syncDir(e.cfg.Dir), syncDir(filepath.Dir(e.cfg.Dir)))
}

// SignVote also sends the vote. CometBFT has synced its log before it asks, so
// after a crash it will recover the lock that this vote implies.
func (s *signer) SignVote(chainID string, vote *cmtproto.Vote) error {
	s.voted.Store(&position{vote.Height, vote.Round})
	s.engine.sendOwnBlock()
	if err := s.durably(s.FilePV.SignVote(chainID, vote)); err != nil {
		return err
	}
	if direct := s.engine.direct; direct != nil {
		direct.sendVote(*vote)
	}
	return nil
}

// votedAt reports whether consensus has stopped waiting for the proposal at p.
func (s *signer) votedAt(p position) bool {
	voted := s.voted.Load()
	return voted != nil && !p.after(*voted)
}

func (s *signer) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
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
