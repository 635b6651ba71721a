package engine

import (
	"context"
	"errors"
	"fmt"

	sm "github.com/cometbft/cometbft/state"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A jump takes a validator past blocks that it has not applied, in three steps:
//
//  1. PrepareJump stores the block to land on, while the engine runs.
//  2. With the engine stopped, the app durably adopts its state after that block.
//  3. Start finds the two in agreement, and moves the engine's own stores.
//
// The second step is the one that counts, so a crash anywhere leaves the
// validator wholly before the jump or wholly after it.

// Behind is how many decided blocks are known to be missing here. stranded says
// that no peer has lately been of use for the first of them.
func (e *Engine) Behind() (blocks uint64, stranded bool) {
	open := e.schedule.position().height
	proven, _ := e.poll.survey(open)
	return uint64(max(proven-open+1, 0)), proven >= open && e.fetcher.starved(open)
}

// NextBlockIsGone reports whether every peer says that it cannot serve the block that this validator needs next.
func (e *Engine) NextBlockIsGone() bool { return e.poll.gone() }

// PrepareJump fetches and stores the decided block of a height that is ahead.
func (e *Engine) PrepareJump(ctx context.Context, height uint64) error {
	b, err := e.awaitAhead(ctx, int64(height))
	if err != nil {
		return err
	}
	return e.stores.SaveLanding(b.sent.Append(nil))
}

// BlockAhead fetches the decided block of a height that is ahead. It returns the
// block's transactions, and the app's root before them.
func (e *Engine) BlockAhead(ctx context.Context, height uint64) (txs [][]byte, rootBefore []byte, err error) {
	b, err := e.awaitAhead(ctx, int64(height))
	if err != nil {
		return nil, nil, err
	}
	rootBefore, _ = splitAppHash(b.AppHash)
	return b.Txs.ToSliceOfBytes(), rootBefore, nil
}

// awaitAhead refuses the open height too: once that block is here it is applied, so there is nothing to jump over.
func (e *Engine) awaitAhead(ctx context.Context, height int64) (*proved, error) {
	for {
		if e.schedule.position().height >= height {
			return nil, fmt.Errorf("the blocks before %d have been applied meanwhile", height)
		}
		if e.ctx.Err() != nil {
			return nil, errors.New("the engine has stopped")
		}
		if b := e.fetcher.fetchAhead(height); b != nil {
			return b, nil
		}
		if err := watch.Sleep(ctx, minAskGap); err != nil {
			return nil, err
		}
	}
}

// land completes a jump if the app has made it, and otherwise forgets it.
func (e *Engine) land(first sm.State, app App) error {
	stored, err := e.stores.Landing()
	if err != nil || stored == nil {
		return err
	}
	sent, err := wire.Decode[sentBlock](stored)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	b, err := e.prove(sent)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	before, err := e.stores.LoadState(first)
	if err != nil {
		return err
	}
	// The app may also have reached that height block by block, and the stores may then hold later ones.
	height, root := app.Last()
	if int64(height) == b.Height && before.LastBlockHeight < b.Height {
		appHash, _, err := e.appHashAfter(&b.Header, len(b.Txs), root)
		if err != nil {
			return err
		}
		state := e.commits.reseat(comet.StateAfter(first, b.decided(), appHash))
		if err := e.stores.RestartAt(b.decided(), state); err != nil {
			return err
		}
	}
	return e.stores.ForgetLanding()
}

// Verify is Commits.Verify, for this engine's chain.
func (e *Engine) Verify(commit []byte) (d Decided, txsRoot []byte, err error) {
	return e.commits.Verify(commit)
}
