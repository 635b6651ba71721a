package engine

// This file keeps the newest commit beside the record of signatures. A validator that loses its blocks cannot vote again
// below its last signature. If it had the only commit of that height, it gives the peers those precommits instead.
//
// The file is synced before the app gets the block, and so before any signature at the next height. A power cut can tear
// it only while a later commit replaces it, and then a quorum has the earlier block.

import (
	"sync"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

const lastCommitSuffix = ".commit"

// blocksAndCommit is a block store that keeps each block's commit while it stores the block, so that the app waits for
// the two syncs together. Neither needs the other: a commit without its block is what a lost disk leaves too.
type blocksAndCommit struct {
	sm.BlockStore
	engine *Engine
}

func (b blocksAndCommit) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(func() { b.engine.keepCommit(commit) })
	b.BlockStore.SaveBlock(block, parts, commit)
}

// keepCommit passes over the blocks that the validator fetches again, since the file already has a later one.
func (e *Engine) keepCommit(commit *types.Commit) {
	if commit.Height < e.signer.recorded().Last().Height || commit.Height == e.keptTo.Load() {
		return
	}
	if err := votesFile(e.cfg.Record + lastCommitSuffix).overwrite(commit.ToProto()); err != nil {
		e.cfg.Logger.Debug("keeping the newest commit", "err", err)
		return
	}
	e.keptTo.Store(commit.Height)
}

// lostPrecommits returns those of the commit at a height, if this validator has signed above that block and then lost it.
func (e *Engine) lostPrecommits(height int64) (votes []*types.Vote) {
	if height <= e.stores.Blocks.Height() || height >= e.signer.recorded().Last().Height {
		return nil
	}
	commit := e.keptCommit()
	if commit == nil || commit.Height != height {
		return nil
	}
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			votes = append(votes, commit.GetVote(int32(i)))
		}
	}
	return votes
}

// keptCommit returns nil if the file is missing or torn.
func (e *Engine) keptCommit() *types.Commit {
	commit, _ := types.CommitFromProto(votesFile(e.cfg.Record + lastCommitSuffix).read()) // It was whole when it was kept.
	return commit
}
