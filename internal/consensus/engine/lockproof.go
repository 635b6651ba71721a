package engine

// This file keeps the prevotes behind a lock beside the record of signatures, which outlives the write-ahead log.
//
// A locked validator prevotes for no other block. By the time that its block is proposed again, the others may have
// made promises that the block breaks, and only those prevotes waive them (fairness.go). If the prevotes were lost,
// a chain that needs this validator's vote would halt for good.

import (
	"bytes"
	"fmt"
	"sync"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

const lockProofSuffix = ".prevotes"

// A lockProof is the polka of the newest lock that this validator has taken. It is safe for concurrent use.
type lockProof struct {
	file votesFile

	mu    sync.Mutex
	polka *cmtproto.Commit // nil if there is none
}

func openLockProof(record string) *lockProof {
	file := votesFile(record + lockProofSuffix)
	return &lockProof{file: file, polka: file.read()}
}

// keep returns once a polka is on disk, unless a later one of its height is.
func (p *lockProof) keep(polka *cmtproto.Commit) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	write := p.file.overwrite
	if p.polka.GetHeight() == polka.Height {
		if p.polka.Round > polka.Round || p.polka.Round == polka.Round && bytes.Equal(p.polka.BlockID.Hash, polka.BlockID.Hash) {
			return nil
		}
		write = p.file.replace // The record has the earlier lock until the new one is signed.
	}
	if err := write(polka); err != nil {
		return fmt.Errorf("saving the prevotes behind a lock: %w", err)
	}
	p.polka = polka
	return nil
}

// at returns the polka if it is of that height, and else nil.
func (p *lockProof) at(height int64) *cmtproto.Commit {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.polka.GetHeight() != height {
		return nil
	}
	return p.polka
}

// keepProofOf is called from the consensus goroutine before a vote is signed. It saves the polka if the vote takes a lock.
// A precommit that a replay of the log repeats may be below the recorded lock, whose polka must stay.
func (e *Engine) keepProofOf(vote *cmtproto.Vote) (wait func() error) {
	takesLock := vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0
	if !takesLock || vote.Height < e.signer.recorded().Lock.GetHeight() {
		return func() error { return nil }
	}
	polka := polkaFor(vote, comet.RoundState(e.state).Votes)
	saved := make(chan error, 1)
	go func() { saved <- e.keepProof(polka) }()
	return func() error { return <-saved }
}

func (e *Engine) keepProof(polka *cmtproto.Commit) error {
	if err := e.proof.keep(polka); err != nil {
		return e.abort(err)
	}
	return nil
}

// showLostProof is called as a round begins. It sends every peer the saved polka, if CometBFT has forgotten that.
func (e *Engine) showLostProof() {
	state := comet.RoundState(e.state)
	if polka := e.proof.at(state.Height); polka != nil && !state.Votes.Prevotes(polka.Round).HasTwoThirdsMajority() {
		e.locks.forwardShownPolka(polka)
	}
}
