package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// RoundState returns CometBFT's own record of the round, without taking its lock.
//
// It is only for callbacks that run on the goroutine which writes that record: ProcessProposal, SignVote and those
// TimeoutHooks that say so. Most of them are called with the lock held, so State.GetRoundState would deadlock.
func RoundState(state *consensus.State) *cstypes.RoundState {
	return &state.RoundState
}

// SetValidBlock has CometBFT propose a block, which had a polka in that round, in place of a new one. It is for the
// hook that sees a round's propose timeout: CometBFT sets that timeout before it decides what to propose.
// With no block and round -1, CometBFT makes a new block again.
func SetValidBlock(state *consensus.State, round int32, block *types.Block, parts *types.PartSet) {
	state.ValidRound = round
	state.ValidBlock = block
	state.ValidBlockParts = parts
}

// ReleaseLock unlocks CometBFT, as it does itself when it sees a later polka. It is for the same hook as SetValidBlock.
// The caller must have seen such a polka, or the chain could fork.
func ReleaseLock(state *consensus.State) {
	state.LockedRound = -1
	state.LockedBlock = nil
	state.LockedBlockParts = nil
}

// Failure looks at a line of CometBFT's error log. If the line says that the consensus goroutine has died, it
// returns the value that it panicked with. CometBFT reports that in no other way.
func Failure(msg string, keyvals []any) (panicked any, failed bool) {
	if msg != "CONSENSUS FAILURE!!!" || len(keyvals) < 2 {
		return nil, false
	}
	return keyvals[1], true
}

// WALFailure looks at a line of CometBFT's error log. If the line says that the disk has failed the write-ahead
// log, it returns the disk's error. After one failed write, CometBFT's buffer refuses every later one. It then
// signs no more votes, but goes on running.
func WALFailure(msg string, keyvals []any) error {
	if !slices.Contains(walComplaints, msg) {
		return nil
	}
	for _, value := range keyvals {
		// These lines also report a message that is too large, and a signer's refusal.
		if err, ofDisk := value.(*fs.PathError); ofDisk {
			return err
		}
	}
	return nil
}

// walComplaints are the lines with which CometBFT notes an error of the write-ahead log, and carries on.
var walComplaints = []string{"failed writing to WAL", "Periodic WAL flush failed", "failed signing vote"}

// QueueVote gives CometBFT another validator's vote, of any round. The caller must bound those rounds.
//
// CometBFT lets each peer open only two rounds beyond the next, and drops its votes for any more. A validator that
// skips proposers runs further ahead than that, so each round is presented as a peer of its own.
func QueueVote(state *consensus.State, vote *types.Vote) {
	_, _ = state.AddVote(vote, p2p.ID(fmt.Sprint("round ", vote.Round))) // It only queues, and cannot fail.
}

// QueueOwnVote gives CometBFT a vote of this validator's that it did not get from its signer. With no peer's name,
// the vote is synced to the log like any other of its own.
func QueueOwnVote(state *consensus.State, vote *types.Vote) {
	_, _ = state.AddVote(vote, "") // It only queues, and cannot fail.
}

// somePeer is the sender of a block. With no name, CometBFT would take the block for this validator's own.
const somePeer = p2p.ID("intake")

// QueueProposal gives CometBFT another validator's proposal. It gets a copy, because it writes to the proposal while
// repair may be reading it.
func QueueProposal(state *consensus.State, proposal *types.Proposal) {
	copied := *proposal
	_ = state.SetProposal(&copied, somePeer) // It only queues, and cannot fail.
}

// SilentEventBus returns a bus that has been stopped, on which publishing does nothing. CometBFT needs a bus, and a
// running one wakes a goroutine for each vote.
func SilentEventBus() (*types.EventBus, error) {
	bus := types.NewEventBus()
	return bus, errors.Join(bus.Start(), bus.Stop())
}

// A Decided is a block with the commit that decided it.
type Decided struct {
	Block  *types.Block
	Parts  *types.PartSet
	Commit *types.Commit
}

// Ingest has a running consensus commit the block of its open height, which was decided without it. A block that it
// has committed already is ignored.
//
// This belongs to CometBFT's adaptive sync, which it calls experimental and advises against on validators, lest one
// sign at old heights while it catches up. Package signguard prevents that.
func Ingest(state *consensus.State, d Decided, validate func(sm.State, *types.Block) error) error {
	before := state.GetState()
	if d.Block.Height <= before.LastBlockHeight {
		return nil
	}
	candidate, err := consensus.NewIngestCandidate(d.Block, d.Parts, d.Commit, nil, validate)
	if err != nil {
		return err
	}
	if err := candidate.Verify(before); err != nil {
		return err
	}
	err = state.IngestVerifiedBlock(candidate)
	if errors.Is(err, consensus.ErrAlreadyIncluded) {
		return nil
	}
	return err
}
