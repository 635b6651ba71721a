package engine

// This file keeps the newest commit beside the record of signatures. A validator that loses its blocks cannot vote again
// below its last signature. If it had the only commit of that height, it gives the peers those precommits instead.
//
// The file is synced before the app gets the block, and so before any signature at the next height. A power cut can tear
// it only while a later commit replaces it, and then a quorum has the earlier block.

import (
	"os"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const lastCommitSuffix = ".commit"

// keepCommit passes over the blocks that the validator fetches again, since the file already has a later one.
func (e *Engine) keepCommit(commit *types.Commit) {
	if commit.Height < e.signer.recorded().Last().Height {
		return
	}
	encoded, _ := commit.ToProto().Marshal() // It came from the store.
	sum := unit.Sum(encoded)
	path, contents := e.cfg.Record+lastCommitSuffix, wire.AppendBytes(sum[:], encoded)
	_, err := os.Stat(path)
	if err == nil {
		err = durable.Overwrite(path, contents, 0) // The end of a longer commit may stay, and is not read.
	} else {
		err = durable.WriteFile(path, contents, 0o600)
	}
	if err != nil {
		e.cfg.Logger.Debug("keeping the newest commit", "err", err)
	}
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
	saved, _ := os.ReadFile(e.cfg.Record + lastCommitSuffix)
	r := wire.NewReader(saved)
	var sum unit.Hash
	r.Fill(sum[:])
	var message cmtproto.Commit
	if encoded := r.Bytes(len(saved)); unit.Sum(encoded) != sum || message.Unmarshal(encoded) != nil {
		return nil
	}
	commit, _ := types.CommitFromProto(&message) // It was whole when it was kept.
	return commit
}
