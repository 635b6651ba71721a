package storage

import (
	"bytes"

	dbm "github.com/cometbft/cometbft-db"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// oneCommit is a block store's database that keeps one commit for each block. CometBFT would keep two: the one that this
// validator saw, and a copy of the one in the next block. Either proves the block, and in a quiet block they are most of the bytes.
type oneCommit struct{ dbm.DB }

func (db oneCommit) Get(key []byte) ([]byte, error) {
	value, err := db.DB.Get(key)
	if height, isCopy := bytes.CutPrefix(key, []byte(comet.CopiedCommitPrefix)); isCopy && value == nil && err == nil {
		return db.DB.Get(append([]byte(comet.SeenCommitPrefix), height...))
	}
	return value, err
}

func (db oneCommit) NewBatch() dbm.Batch { return oneCommitBatch{db.DB.NewBatch()} }

type oneCommitBatch struct{ dbm.Batch }

func (b oneCommitBatch) Set(key, value []byte) error {
	if bytes.HasPrefix(key, []byte(comet.CopiedCommitPrefix)) {
		return nil
	}
	return b.Batch.Set(key, value)
}
