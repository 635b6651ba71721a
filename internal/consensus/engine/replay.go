package engine

// This file starts CometBFT from its write-ahead log, whatever that holds.

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/wal"
)

// ErrLogSetAside is wrapped by a failure after which the engine should simply be
// started again: its write-ahead log could not be replayed, and has been set aside.
var ErrLogSetAside = errors.New("the write-ahead log has been set aside")

// prepareLog readies the log for its replay, and tells the guard against double
// signing what the disk shows this validator to have signed. The guard then keeps
// the lock even if the replay does not recover it.
func (e *Engine) prepareLog(height int64) error {
	e.log = &wal.Log{
		Path:     e.cfg.consensus().WalFile(),
		Height:   height,
		Key:      cmted25519.PubKey(e.cfg.Validators[e.self].PubKey),
		Rules:    e.rules(),
		Logger:   e.cfg.Logger,
		Recorded: e.signer.recorded().Votes(),
	}
	all, salvaged, err := e.log.Prepare()
	if err != nil {
		return fmt.Errorf("write-ahead log: %w", err)
	}
	if len(e.cfg.Peers) == 0 && all.Lock != nil && all.Block == nil {
		return fmt.Errorf("%w: the write-ahead log has lost a block that was voted for, and no peer has it", ErrDamaged)
	}
	e.poll.recall(all.Votes())
	restoreLock(e.state, salvaged)
	for _, vote := range e.log.SecondVotes() {
		comet.CountSecondVotes(e.state, vote)
	}
	return nil
}

// restoreLock gives CometBFT, before it starts, the block that it was locked on.
// Safety does not need that, as the guard keeps the lock. But if nobody held the
// block, nobody could propose it again, and those locked on it could vote for no other.
func restoreLock(state *consensus.State, past wal.Past) {
	if past.Block == nil {
		return
	}
	comet.RestoreLock(state, past.Lock.Round, past.Block.Block, past.Block.Parts)
}

// begin replays the log and starts consensus, or fails the engine.
func (e *Engine) begin(state sm.State) bool {
	if err := e.log.BeginReplay(); err != nil {
		e.cfg.Logger.Warn("counting the replays of the write-ahead log", "err", err)
	}
	err := comet.Catch(func() error {
		if err := e.openLog(); err != nil {
			return err
		}
		e.reactor.SwitchToConsensus(state, false)
		return nil
	})
	if err != nil {
		comet.Abandon(e.state)
		e.fail(e.afterFailedReplay(err))
		return false
	}
	if err := e.log.EndReplay(); err != nil {
		e.cfg.Logger.Warn("counting the replays of the write-ahead log", "err", err)
	}
	e.running.Store(true)
	e.schedule.reach(e.schedule.position()) // This releases the messages that came during the replay.
	return true
}

// openLog gives CometBFT a log that is synced only where a restart needs it to be.
//
// The record of signatures keeps the validator safe, and the log only lets the chain go on. For that it must hold the
// block and the prevotes behind a lock, so it is synced before a precommit. After a failed round it is synced whenever
// CometBFT asks, since the record has only the last votes, and a round may need the earlier ones.
func (e *Engine) openLog() error {
	files, err := e.state.OpenWAL(e.log.Path)
	if err != nil {
		return err
	}
	roundHasFailed := func() bool { return comet.RoundState(e.state).Round > 0 }
	e.logWriter = wal.NewWriter(files.(*consensus.BaseWAL), roundHasFailed, e.fail)
	e.wholeBlocks.UseLog(e.logWriter)
	return nil
}

// syncLogFor is called from the consensus goroutine before a vote is signed. A prevote does not wait for the disk.
func (e *Engine) syncLogFor(vote *cmtproto.Vote) error {
	if vote.Type == cmtproto.PrecommitType {
		return e.logWriter.Sync()
	}
	return nil
}

// writeBehind is called from the consensus goroutine once a vote has been sent or withheld. While the votes travel,
// their block goes to where the next step needs it: the log for a precommit, and the store for the app.
func (e *Engine) writeBehind(vote *cmtproto.Vote) {
	round := comet.RoundState(e.state)
	if vote.Type == cmtproto.PrevoteType {
		e.logWriter.SyncSoon()
	} else if round.LockedBlock.HashesTo(vote.BlockID.Hash) {
		e.stores.WriteAhead(vote.Height, round.LockedBlockParts)
	}
}

// afterFailedReplay sets the log aside if it may be the cause, and returns the error to report.
func (e *Engine) afterFailedReplay(cause error) error {
	select {
	case <-e.dead:
		return cause // The app or the disk has reported a failure of its own.
	default:
	}
	if e.log.Empty() || e.ctx.Err() != nil {
		return cause
	}
	reason, _, _ := strings.Cut(cause.Error(), "\n") // CometBFT may add all of its state.
	if err := e.log.SetAside(errors.New(reason)); err != nil {
		return fmt.Errorf("setting aside the write-ahead log, whose replay failed with %q: %w", reason, err)
	}
	return fmt.Errorf("%w: %s", ErrLogSetAside, reason)
}
