package comet

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtstore "github.com/cometbft/cometbft/proto/tendermint/store"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
)

// WithLog opens the write-ahead log at path, creating it if need be, for as long as use runs.
func WithLog(path string, use func(*consensus.BaseWAL) error) error {
	wal, err := consensus.NewWAL(path)
	if err != nil {
		return err
	}
	if err := wal.Start(); err != nil {
		return err
	}
	err = errors.Join(use(wal), wal.Stop())
	wal.Wait()
	return err
}

// MarkLog records the end of a height in the write-ahead log at path.
//
// At a start, CometBFT recovers its votes and its lock by replaying the log from the mark that ends the last decided
// height. If that mark is missing, it carries on with neither.
func MarkLog(path string, height int64) error {
	return WithLog(path, func(wal *consensus.BaseWAL) error {
		return wal.WriteSync(consensus.EndHeightMessage{Height: height})
	})
}

// LoggedMessage returns the vote, proposal or part in an entry of the log, or nil for any other kind of entry. Its
// PeerID is empty if the message is this validator's own.
func LoggedMessage(entry consensus.WALMessage) (*cmtcons.MsgInfo, error) {
	encoded, err := consensus.WALToProto(entry) // The entry's own type is private.
	return encoded.GetMsgInfo(), err
}

// RestoreLock gives a consensus that has not started the block that it was locked on, and the round of that lock.
// The start keeps both, as it resets the round's state only when the height changes.
func RestoreLock(state *consensus.State, round int32, block *types.Block, parts *types.PartSet) {
	state.LockedRound = round
	state.LockedBlock = block
	state.LockedBlockParts = parts
	state.ValidRound = round
	state.ValidBlock = block
	state.ValidBlockParts = parts
}

// CountSecondVotes has a consensus that has not started count votes like this one, of the same round and kind and for
// the same block, even from a validator that has voted otherwise there.
//
// CometBFT counts such a vote only once a peer has claimed a quorum for its block, and it does not log the claim. So
// without this, a replay loses every quorum that a liar's second vote completed.
func CountSecondVotes(state *consensus.State, like *types.Vote) {
	claimant := p2p.ID(fmt.Sprint("the log, for round ", like.Round, " and ", like.BlockID.Key()))
	// The only way to make room for a round ahead of its time is to offer a vote of it. This one names no validator.
	empty := &types.Vote{Type: like.Type, Height: like.Height, Round: like.Round, ValidatorIndex: -1}
	_, _ = state.Votes.AddVote(empty, claimant, false)
	// The claim's name is the block's, so it cannot contradict another.
	_ = state.Votes.SetPeerMaj23(like.Round, like.Type, claimant, like.BlockID)
}

// Abandon ends the goroutines of a CometBFT whose replay has failed. CometBFT closes
// its log only from the goroutine that a successful replay starts, and the field is
// private. Left open, the log would go on writing to a folder that may have moved.
func Abandon(state *consensus.State) {
	_ = state.Stop() // It reports an error if the start was never begun.
	if log := *logOf(state); log.Stop() == nil {
		log.Wait()
	}
}

func logOf(state *consensus.State) *consensus.WAL { return private[consensus.WAL](state, "wal") }

// RestartStores makes a block the first of the block store, and state the state after it. It returns the block store
// to use from then on.
//
// CometBFT requires the store's blocks to be contiguous, but knows their range only from one record, which is reset
// here. The older blocks are then no longer offered to peers, but can still be read.
func RestartStores(blockDB dbm.DB, states sm.Store, d Decided, state sm.State) (*store.BlockStore, error) {
	batch := blockDB.NewBatch()
	store.SaveBlockStoreStateBatch(&cmtstore.BlockStoreState{}, batch)
	if err := errors.Join(batch.WriteSync(), batch.Close()); err != nil {
		return nil, err
	}
	blocks := store.NewBlockStore(blockDB)
	blocks.SaveBlock(d.Block, d.Parts, d.Commit)
	return blocks, states.Bootstrap(state)
}

// RestartStoresAfter is RestartStores for a block of which only the commit is known. The block store's range is then
// empty, and begins with the next block. That range is written last, so after a crash the store still has its old height.
func RestartStoresAfter(blockDB dbm.DB, states sm.Store, commit *types.Commit, state sm.State) (*store.BlockStore, error) {
	if err := store.NewBlockStore(blockDB).SaveSeenCommit(commit.Height, commit); err != nil {
		return nil, err
	}
	if err := states.Bootstrap(state); err != nil {
		return nil, err
	}
	batch := blockDB.NewBatch()
	store.SaveBlockStoreStateBatch(&cmtstore.BlockStoreState{Base: commit.Height + 1, Height: commit.Height}, batch)
	if err := errors.Join(batch.WriteSync(), batch.Close()); err != nil {
		return nil, err
	}
	return store.NewBlockStore(blockDB), nil
}

// These and a height are the block store's keys for the commit that a validator saw, and for the one in the next block.
const SeenCommitPrefix, CopiedCommitPrefix = "SC:", "C:"

const partPrefix = "P:"

// PartKey is the block store's key for a part.
func PartKey(height int64, index int) []byte {
	return fmt.Appendf(nil, "%s%d:%d", partPrefix, height, index)
}

// WriteParts writes a block's parts as the block store would, in order, and syncs them.
func WriteParts(blockDB dbm.DB, height int64, parts *types.PartSet) error {
	var encoded []byte
	for i := range int(parts.Total()) {
		message, err := parts.GetPart(i).ToProto()
		if err != nil {
			return err
		}
		encoded = slices.Grow(encoded[:0], message.Size())[:message.Size()]
		if _, err := message.MarshalTo(encoded); err != nil {
			return err
		}
		set := blockDB.Set
		if i == int(parts.Total())-1 {
			set = blockDB.SetSync
		}
		if err := set(PartKey(height, i), encoded); err != nil {
			return err
		}
	}
	return nil
}

// BlankParts stands in for parts that the block store has already. It goes by their header for all else.
func BlankParts(header types.PartSetHeader) *types.PartSet {
	set := types.NewPartSetFromHeader(header)
	complete(set, func(int) *types.Part { return &types.Part{} })
	return set
}

// IsBlankPart reports whether a write of the block store is of a part of BlankParts.
func IsBlankPart(key, value []byte) bool {
	return bytes.HasPrefix(key, []byte(partPrefix)) && bytes.Equal(value, blankPart)
}

var blankPart, _ = new(cmtproto.Part).Marshal()

// DeleteBlock adds to two batches, of the block store's database and of the state store's, the deletion of all that
// they hold of one height. CometBFT can delete only within the store's range, and its keys are private.
func DeleteBlock(blocks *store.BlockStore, blockBatch, stateBatch dbm.Batch, height int64) error {
	keys := [][]byte{fmt.Appendf(nil, "H:%d", height), fmt.Append(nil, SeenCommitPrefix, height), fmt.Append(nil, CopiedCommitPrefix, height-1)}
	if meta := blocks.LoadBlockMeta(height); meta != nil {
		keys = append(keys, fmt.Appendf(nil, "BH:%x", []byte(meta.BlockID.Hash)))
		for part := range meta.BlockID.PartSetHeader.Total {
			keys = append(keys, PartKey(height, int(part)))
		}
	}
	var err error
	for _, key := range keys {
		err = errors.Join(err, blockBatch.Delete(key))
	}
	for _, name := range []string{"validatorsKey", "consensusParamsKey"} {
		err = errors.Join(err, stateBatch.Delete(fmt.Appendf(nil, "%s:%d", name, height)))
	}
	return err
}
