package engine

// This file starts the engine on an app that is ahead of the engine's stores. That happens if the app's data is an
// observer's, or was copied a moment later than the stores, or if the stores have been lost. The app's data may then
// be the last copy of its blocks, so it must not be taken for damaged.
//
// The engine goes on as after a jump, but it has only the commit of the block on which it lands. That is enough to
// propose and to vote on the next block, though not to give this one to a peer. What the validator may sign is
// still up to its record and the sign guard, as on any old disk.

import (
	"fmt"

	sm "github.com/cometbft/cometbft/state"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// restore moves the stores up to the app's last block if they are behind it, and returns the state that they then hold.
func (e *Engine) restore(first, stored sm.State, app App) (sm.State, error) {
	applied, root := app.Last()
	height := int64(applied)
	top := e.stores.Blocks.Height()
	storesAreBehind := top < height && stored.LastBlockHeight <= height
	if !storesAreBehind || e.cfg.ProveLast == nil {
		return stored, nil
	}
	commit, txs, err := e.cfg.ProveLast()
	if err != nil {
		return stored, fmt.Errorf("it has blocks only up to %d, and the ledger at %d is not proven: %w", top, height, err)
	}
	signed, err := e.commits.checkHeader(commit)
	if err != nil {
		return stored, fmt.Errorf("%w: the commit of block %d: %w", ErrDamaged, height, err)
	}
	if signed.Height != height {
		return stored, fmt.Errorf("%w: the ledger is at %d, but its commit is of block %d", ErrDamaged, height, signed.Height)
	}
	if err := e.cfg.LacksBlocks(); err != nil {
		return stored, err
	}
	appHash, _, err := e.appHashAfter(signed.Header, txs, root)
	if err != nil {
		return stored, err
	}
	state := e.commits.reseat(comet.StateAfterHeader(first, signed, txs, appHash))
	if err := e.stores.RestartAfter(signed.Commit, state); err != nil {
		return stored, err
	}
	e.cfg.Logger.Warn("the consensus data is older than the ledger: going on from the ledger, which its commit proves",
		"blocks_to", top, "ledger", height)
	return e.stores.LoadState(first)
}
