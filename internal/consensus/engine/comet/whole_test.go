package comet

import (
	"crypto/sha256"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// partCounter is a log that notes the parts that it is given.
type partCounter struct {
	consensus.WAL
	parts *journal[uint32]
}

func (c partCounter) Write(entry consensus.WALMessage) error {
	if part := LoggedPart(entry); part != nil {
		c.parts.add(part.Index)
	}
	return c.WAL.Write(entry)
}

var threeParts = [][]byte{noise(2 * partBytes)}

// startWhole is start with WholeBlocks. It returns the indexes of the parts that are logged.
func (n *node) startWhole(validator int) *journal[uint32] {
	n.build(validator)
	n.wholeBlocks = TakeWholeBlocks(n.state, func() [][]byte { return threeParts }, sha256.Sum256)
	files, err := n.state.OpenWAL(n.config.WalFile())
	must(n.t, err)
	logged := new(journal[uint32])
	n.wholeBlocks.UseLog(partCounter{files, logged})
	n.replay()
	return logged
}

// wholeChain returns the first block of a node that made it as a whole.
func wholeChain(t *testing.T) Decided {
	n := newNode(t, lopsided...)
	n.startWhole(0)
	n.enter(2, 0)
	n.stop()
	return n.decided(1)
}

func queueProposalOf(n *node, d Decided, round int32) {
	proposal := types.NewProposal(1, round, -1, d.Commit.BlockID)
	proposal.Signature, _ = keyOf(0).Sign(types.ProposalSignBytes(chainID, proposal.ToProto()))
	QueueProposal(n.state, proposal)
}

func TestAProposerLogsItsOwnBlockOnceAndDoesNotDecodeIt(t *testing.T) {
	n := newNode(t, four...)
	logged := n.startWhole(0)
	await(t, "the prevote", func() bool { return n.counted(0, prevote, 0) })
	state := n.state.GetRoundState()
	require.Same(t, &threeParts[0][0], &state.ProposalBlock.Txs[0][0])
	require.Equal(t, []uint32{0, 1, 2}, logged.all())
	require.EqualValues(t, -1, state.Proposal.POLRound)
	require.Nil(t, state.ValidBlock, "a block without a polka would be proposed again")
}

func TestAQueuedBlockIsVotedForAndReplayed(t *testing.T) {
	d := wholeChain(t)
	n := newNode(t, lopsided...)
	logged := n.startWhole(1)
	n.enter(1, 0).Fire(cstypes.RoundStepPrecommitWait)
	n.enter(1, 1)
	queueProposalOf(n, d, 1)
	n.wholeBlocks.Queue(d.Block, d.Parts)
	n.wholeBlocks.Queue(d.Block, d.Parts)
	await(t, "the prevote", func() bool { return n.counted(1, prevote, 1) })
	QueueVote(n.state, n.nilPrevote(0, 1, 0))
	await(t, "what was queued behind the second copy", func() bool { return n.counted(0, prevote, 0) })
	state := n.state.GetRoundState()
	require.Same(t, d.Block, state.ProposalBlock)
	requireSameParts(t, d.Parts, state.ProposalBlockParts)
	require.Equal(t, []uint32{0, 1, 2}, logged.all())

	n.stop()
	n.start(1) // with CometBFT's own log
	require.True(t, n.state.GetRoundState().ProposalBlock.HashesTo(d.Block.Hash()))
}

func TestAQueuedBlockThatAQuorumHasPrecommittedIsCommitted(t *testing.T) {
	d := wholeChain(t)
	n := newNode(t, lopsided...)
	n.startWhole(1)
	n.enter(1, 0)
	QueueVote(n.state, d.Commit.GetVote(0))
	n.wholeBlocks.Queue(d.Block, d.Parts)
	n.enter(2, 0)
	requireSameParts(t, d.Parts, n.decided(1).Parts)
}

func TestABlockThatIsNotBeingCollectedIsNeitherTakenNorLogged(t *testing.T) {
	d, other := wholeChain(t), chainOf(t, 1).decided(1)
	n := newNode(t, lopsided...)
	logged := n.startWhole(1)
	n.enter(1, 0)
	n.wholeBlocks.Queue(d.Block, d.Parts)
	queueProposalOf(n, d, 0)
	n.wholeBlocks.Queue(other.Block, other.Parts)
	QueueVote(n.state, n.nilPrevote(0, 1, 1))
	await(t, "what was queued behind them", func() bool { return n.state.GetRoundState().Round == 1 })
	require.Empty(t, logged.all())
	require.False(t, n.counted(1, prevote, 0))
}

// A proposer's parts may still be in CometBFT's queue when it has made its next block.
func TestAPartThatIsNotLoggedIsNotAdded(t *testing.T) {
	d := wholeChain(t)
	n := newNode(t, lopsided...)
	logged := n.startWhole(1)
	n.enter(1, 0)
	queueProposalOf(n, d, 0)
	await(t, "the proposal", func() bool { return n.state.GetRoundState().Proposal != nil })
	must(t, n.state.AddProposalBlockPart(1, 0, d.Parts.GetPart(1), ""))
	QueueOwnVote(n.state, n.nilPrevote(1, 1, 0))
	await(t, "what was queued behind it", func() bool { return n.counted(1, prevote, 0) })
	require.Empty(t, logged.all())
	require.Nil(t, n.state.GetRoundState().ProposalBlockParts.GetPart(1))
}
