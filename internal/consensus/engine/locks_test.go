package engine

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Two liars among seven show a block to three honest validators, and complete its polka only for the one whose turn
// is last. They then vote no more. That validator is locked, and every other block lacks its vote.
func TestALockThatOnlyOneValidatorHasDoesNotWaitForItsTurn(t *testing.T) {
	const n, height = 7, 8
	w, puppets, encoded := awaitFirstLiarsTurn(t, n, height)
	order := w.rotation()
	liars, honest, shown, locked := order[:2], order[2:], order[4:], order[6]
	send := func(from, to int, m p2p.Envelope) {
		peer, _ := puppets[from].peers.Load(w.configs[to].peerID(to))
		peer.(p2p.Peer).Send(m)
	}

	block, err := types.BlockFromProto(encoded)
	if err != nil {
		t.Fatal(err)
	}
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(height, 0, -1, id).ToProto()
	proposal.Signature = ed25519.Sign(testKey(liars[0]), types.ProposalSignBytes("test", proposal))
	head, rest := messagesOf(proposal, parts)
	for _, v := range shown {
		send(liars[0], v, head)
		send(liars[0], v, rest[0])
	}
	for _, liar := range liars {
		address := w.engines[liar].addresses[liar]
		index, _ := w.engines[liar].validators.GetByAddress(address)
		vote := &cmtproto.Vote{
			Type: cmtproto.PrevoteType, Height: height, BlockID: id.ToProto(), Timestamp: time.Now().UTC(),
			ValidatorAddress: address, ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(testKey(liar), types.VoteSignBytes("test", vote))
		send(liar, locked, p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
		// Their nil votes let the others leave the round before they ask anyone for help.
		for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			against := *vote
			against.Type = step
			against.BlockID = cmtproto.BlockID{}
			against.Signature = ed25519.Sign(testKey(liar), types.VoteSignBytes("test", &against))
			for _, v := range order[2:6] {
				send(liar, v, p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: &against}})
			}
		}
	}

	w.reach(height, honest...)
	const turnOfLocked = 6
	if decided, _ := w.apps[locked].block(height); decided.Round >= turnOfLocked {
		t.Errorf("the block was decided in round %d", decided.Round)
	}
}
