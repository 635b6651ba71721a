package engine

// This file brings the stores and the app into agreement at a start.

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
)

// replay loads the stored state and applies the blocks that the app lacks.
func (e *Engine) replay(conns proxy.AppConns, app App) (sm.State, error) {
	genesis, err := e.cfg.genesis()
	if err != nil {
		return sm.State{}, err
	}
	first, err := e.cfg.firstState(genesis)
	if err != nil {
		return sm.State{}, err
	}
	state, err := e.loadState(first, app)
	if err != nil {
		return sm.State{}, fmt.Errorf("%s: %w", e.cfg.Dir, err)
	}
	handshake := consensus.NewHandshaker(e.stores.State, state, e.stores.Blocks, genesis)
	handshake.SetLogger(e.logger())
	if err := handshake.HandshakeWithContext(e.ctx, conns); err != nil {
		return sm.State{}, err
	}
	return e.stores.State.Load()
}

// loadState checks the stores against genesis and the app, completing any jump or restore.
func (e *Engine) loadState(first sm.State, app App) (sm.State, error) {
	state, err := e.stores.LoadState(first)
	if err != nil {
		return state, err
	}
	if !e.knowsValidatorsOf(state, app) {
		return state, errors.New("it holds a chain with other validators")
	}
	if err := e.land(first, app); err != nil {
		return state, err
	}
	if state, err = e.stores.LoadState(first); err != nil {
		return state, err
	}
	if state, err = e.restore(first, state, app); err != nil {
		return state, err
	}
	applied, root := app.Last()
	if block := e.stores.LacksResultOf(state, int64(applied)); block != nil {
		appHash, _, err := e.appHashAfter(&block.Header, block.NumTxs, root)
		if err != nil {
			return state, err
		}
		if err := e.stores.State.SaveFinalizeBlockResponse(block.Header.Height, e.resultOf(block.Header.Height, block.NumTxs, appHash)); err != nil {
			return state, err
		}
	}
	return state, e.stores.Agree(state, int64(applied))
}

// knowsValidatorsOf looks no further than the block after the app's last, since the app has yet to read any later decree.
func (e *Engine) knowsValidatorsOf(state sm.State, app App) bool {
	applied, _ := app.Last()
	height, stored := state.LastBlockHeight+1, state.Validators.Hash()
	if int64(applied) < state.LastBlockHeight {
		next := e.stores.Blocks.LoadBlockMeta(int64(applied) + 1)
		if next == nil {
			return true // The stores are found to be damaged instead.
		}
		height, stored = next.Header.Height, next.Header.ValidatorsHash
	}
	return bytes.Equal(stored, e.commits.at(height).validators.Hash())
}
