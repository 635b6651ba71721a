package engine

// This file deletes the blocks that are older than Config.KeepBlocks, or that the app has gathered.

import (
	"context"
	"errors"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
)

const pruneEvery = 16

// prune deletes old blocks from before a jump, if a pruning is due. It returns
// the block below which CometBFT is to delete the others now, or 0.
func (e *Engine) prune() (retainHeight int64, err error) {
	top := e.stores.Blocks.Height()
	if e.cfg.KeepBlocks == 0 && e.cfg.Gathered == nil || e.replaying() || top%pruneEvery != 0 {
		return 0, nil
	}
	oldestKept := max(top-int64(e.cfg.KeepBlocks)+1, 0)
	if e.cfg.Gathered != nil {
		oldestKept = min(int64(e.cfg.Gathered()), top)
	}
	return e.stores.BeginPruning(oldestKept)
}

// Prune deletes now the blocks that cfg.KeepBlocks does not cover, and gives their room back to the disk until there is
// enough. It keeps the block that the app has reached, and all later ones. No engine may be running on cfg.Dir.
func Prune(ctx context.Context, cfg Config, applied uint64, isEnough func() bool) error {
	if cfg.KeepBlocks == 0 {
		return nil
	}
	s, err := storage.Open(cfg.Dir, cfg.Logger, func(error) {})
	if err != nil {
		return err
	}
	oldestKept := min(s.Blocks.Height()-int64(cfg.KeepBlocks)+1, int64(applied))
	return errors.Join(s.PruneNow(ctx, oldestKept, isEnough), s.Close())
}
