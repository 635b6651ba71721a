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

// CometBFT logs and verifies each vote on the goroutine that decides blocks. With 60
// validators, liars that voted in every round for which they had a ticket gave it 6,000 a height.
func TestVotesOfRoundsThatOnlyLiarsHaveReachedDoNotReachCometBFT(t *testing.T) {
	const victim, liar, second = 0, 3, 2
	w := newNetwork(t, 4)
	w.start(victim, liar) // They are no quorum, so the height stays open.
	e := w.engines[victim]
	link := &w.engines[liar].direct.links[victim]
	await(t, "a connection", func() bool { return link.connected() != nil && e.seen.counted(1) != nil })
	precommit := func(voter int, round int32) {
		index, _ := e.validators.GetByAddress(e.addresses[voter])
		vote := &cmtproto.Vote{
			Type: cmtproto.PrecommitType, Height: 1, Round: round, Timestamp: time.Now().UTC(),
			ValidatorAddress: e.addresses[voter], ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(testKey(voter), types.VoteSignBytes("test", vote))
		link.connected().Send(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
	}
	counted := func(voter int, round int32) bool {
		return e.seen.counted(1).Precommits(round).GetByAddress(e.addresses[voter]) != nil
	}

	for round := int32(4); round >= 1; round-- {
		precommit(liar, round)
	}
	await(t, "the vote of the next round", func() bool { return counted(liar, 1) })
	for round := int32(2); round <= 4; round++ {
		if counted(liar, round) {
			t.Errorf("CometBFT was given a lone vote of round %d", round)
		}
	}

	precommit(second, 4)
	await(t, "the votes of over a third", func() bool { return counted(liar, 4) && counted(second, 4) })
}
