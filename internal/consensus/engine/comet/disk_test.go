package comet

import (
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/consensus"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

func TestALockSetBeforeTheStartIsKept(t *testing.T) {
	d := chainOf(t, 1).decided(1)
	n := newNode(t, lopsided...)
	n.build(1)
	RestoreLock(n.state, 0, d.Block, d.Parts)
	n.replay()
	n.enter(1, 0).Set(0)
	await(t, "the prevote", func() bool { return n.counted(1, prevote, 0) })
	state := n.state.GetRoundState()
	vote := state.Votes.Prevotes(0).GetByAddress(keyOf(1).PubKey().Address())
	if !vote.BlockID.Equals(d.Commit.BlockID) || state.ValidBlock != d.Block {
		t.Errorf("it prevoted %v, or would not propose its locked block", vote)
	}
}

func TestAClaimMadeBeforeTheStartCountsASecondVote(t *testing.T) {
	const liar, round = 1, 5
	id := chainOf(t, 1).decided(1).Commit.BlockID
	for _, claimed := range []bool{false, true} {
		n := newNode(t, four...)
		first, second := n.nilPrevote(liar, 1, round), n.nilPrevote(liar, 1, round)
		second.BlockID = id
		second.Signature, _ = keyOf(liar).Sign(types.VoteSignBytes(chainID, second.ToProto()))
		n.build(3)
		if claimed {
			CountSecondVotes(n.state, second)
		}
		n.replay()
		n.enter(1, 0)
		votes := n.state.GetRoundState().Votes
		_, err := votes.AddVote(first, "peer", false)
		must(t, err)
		if counted, _ := votes.AddVote(second, "peer", false); counted != claimed {
			t.Errorf("claimed: %v, but counted: %v", claimed, counted)
		}
	}
}

func TestARoundsFirstHookMayReleaseTheLockAndDropTheValidBlock(t *testing.T) {
	d := chainOf(t, 1).decided(1)
	n := newNode(t, 1, 1, 1, 1)
	n.build(0)
	RestoreLock(n.state, 0, d.Block, d.Parts)
	n.callback = func(name string) {
		if name == "Wanted" {
			ReleaseLock(n.state)
			SetValidBlock(n.state, -1, nil, nil)
		}
	}
	n.replay()
	await(t, "the prevote", func() bool { return n.counted(0, prevote, 0) })
	vote := n.state.GetRoundState().Votes.Prevotes(0).GetByAddress(keyOf(0).PubKey().Address())
	if vote.BlockID.IsZero() || vote.BlockID.Equals(d.Commit.BlockID) {
		t.Errorf("it prevoted %v, and not a new block of its own", vote)
	}
}

func TestAFailedReplayLeavesTheLogOpenUntilItIsAbandoned(t *testing.T) {
	n := newNode(t, four...)
	n.start(3)
	n.enter(1, 0).Set(0)
	await(t, "the prevote", func() bool { return n.counted(3, prevote, 0) })
	n.stop()

	logIsOpen := func() bool { return goroutineIn("autofile.(*Group).processTicks") }
	await(t, "the first log to close", func() bool { return !logIsOpen() })
	n.callback = func(name string) {
		if name == "SignVote" {
			panic("in the replay")
		}
	}
	n.build(3)
	func() {
		defer func() { _ = recover() }()
		n.replay()
		t.Error("the panic did not reach the caller")
	}()
	await(t, "the log that Abandon is there to close", logIsOpen)
	Abandon(n.state)
	await(t, "the log to close", func() bool { return !logIsOpen() })
}

// jumped returns a stopped node that had block 1 of the chain, and whose stores then restarted from a later block.
func jumped(t *testing.T, chain *node, height int64) *node {
	n := newNode(t, lopsided...)
	first := chain.decided(1)
	n.blocks.SaveBlock(first.Block, first.Parts, first.Commit)
	n.states = sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{}) // as if the states before had been pruned
	d := chain.decided(height)
	var err error
	n.blocks, err = RestartStores(n.blockDB, n.states, d, StateAfter(n.first, d, appRoot))
	must(t, err)
	return n
}

func TestConsensusGoesOnFromRestartedStores(t *testing.T) {
	chain := chainOf(t, 8)
	n := jumped(t, chain, 5)
	if n.blocks.Base() != 5 || n.blocks.LoadBlock(1) == nil {
		t.Errorf("the store begins at block %d, or has lost block 1", n.blocks.Base())
	}
	n.start(1)
	for height := int64(6); height <= 8; height++ {
		must(t, Ingest(n.state, chain.decided(height), n.executor.ValidateBlock))
	}
	_, err := n.states.LoadValidators(9)
	must(t, err)
	params, err := n.states.LoadConsensusParams(9)
	must(t, err)
	if params.Block != n.first.ConsensusParams.Block {
		t.Errorf("the state store has the parameters %v", params)
	}
}

func TestConsensusGoesOnFromACommitAlone(t *testing.T) {
	chain := chainOf(t, 8)
	n := newNode(t, lopsided...)
	d := chain.decided(5)
	var err error
	n.blocks, err = RestartStoresAfter(n.blockDB, n.states, d.Commit, StateAfter(n.first, d, appRoot))
	must(t, err)
	if n.blocks.Height() != 5 || n.blocks.Size() != 0 {
		t.Errorf("the store has %d blocks, up to %d", n.blocks.Size(), n.blocks.Height())
	}
	n.start(1)
	for height := int64(6); height <= 8; height++ {
		must(t, Ingest(n.state, chain.decided(height), n.executor.ValidateBlock))
	}
	if n.blocks.Base() != 6 || n.blocks.Height() != 8 {
		t.Errorf("the store has blocks %d to %d", n.blocks.Base(), n.blocks.Height())
	}
}

func TestADeletedBlockLeavesNoKeyBehind(t *testing.T) {
	chain, blockDB, stateDB := chainOf(t, 2), dbm.NewMemDB(), dbm.NewMemDB()
	d := chain.decided(2)
	blocks, err := RestartStores(blockDB, sm.NewStore(stateDB, sm.StoreOptions{}), d, StateAfter(chain.first, d, appRoot))
	must(t, err)
	blockBatch, stateBatch := blockDB.NewBatch(), stateDB.NewBatch()
	for height := int64(2); height <= 4; height++ { // The state store knows the validators two blocks ahead.
		must(t, DeleteBlock(blocks, blockBatch, stateBatch, height))
	}
	must(t, blockBatch.Write())
	must(t, stateBatch.Write())
	for _, db := range []*dbm.MemDB{blockDB, stateDB} {
		if keys := db.Stats()["database.size"]; keys != "1" {
			t.Errorf("a store has %s keys, want only its record of where the chain is", keys)
		}
	}
}

func TestTheLogIsReplayedOnlyFromAMark(t *testing.T) {
	chain := chainOf(t, 5)
	for _, marked := range []bool{false, true} {
		n := jumped(t, chain, 5)
		if marked {
			must(t, MarkLog(n.config.WalFile(), 5))
		}
		n.start(1)
		QueueOwnVote(n.state, n.nilPrevote(1, 6, 0))
		await(t, "the vote to count", func() bool { return n.counted(1, prevote, 0) })
		n.stop()
		n.start(1)
		if recovered := n.counted(1, prevote, 0); recovered != marked {
			t.Errorf("marked is %v, but recovered is %v", marked, recovered)
		}
	}
}

func TestTheLogTellsOwnMessagesFromOthers(t *testing.T) {
	n := newNode(t, four...)
	n.start(3)
	QueueVote(n.state, n.nilPrevote(0, 1, 0))
	QueueOwnVote(n.state, n.nilPrevote(3, 1, 0))
	await(t, "both votes to count", func() bool { return n.counted(0, prevote, 0) && n.counted(3, prevote, 0) })
	n.stop()

	var own, others int
	must(t, WithLog(n.config.WalFile(), func(wal *consensus.BaseWAL) error {
		rest, _, err := wal.SearchForEndHeight(0, &consensus.WALSearchOptions{})
		must(t, err)
		decoder := consensus.NewWALDecoder(rest)
		for entry, err := decoder.Decode(); err == nil; entry, err = decoder.Decode() {
			message, err := LoggedMessage(entry.Msg)
			must(t, err)
			if message != nil && message.PeerID == "" {
				own++
			} else if message != nil {
				others++
			}
		}
		return rest.Close()
	}))
	if own != 1 || others != 1 {
		t.Errorf("the log has %d messages of its own and %d of others, want one of each", own, others)
	}
}
