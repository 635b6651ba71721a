package liar

import (
	"context"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/workload"
)

const (
	// relayChannel is the engine's channel on which a proposer asks a peer to pass a block part on.
	relayChannel = 0x24
	// relayLead is the furthest ahead of its own height that a validator has ever relayed a part.
	relayLead = 4
	// relayInterval is shorter than a block, so that the lie is told of every height.
	relayInterval = 100 * time.Millisecond
)

// relayFutureHeights asks every honest validator to relay a block part of a height that is still
// to come. If a validator takes a relayed part as the relay's own word, it concludes that the
// honest have moved on, and that it is too late for it to propose.
func (l *liar) relayFutureHeights(ctx context.Context) {
	part := must(types.NewPartSetFromData([]byte("anything"), types.BlockPartSizeBytes).GetPart(0).ToProto())
	for watch.Sleep(ctx, relayInterval) == nil {
		head := l.head.Load()
		if head == nil || !l.does(workload.RelayHeight) {
			continue
		}
		height := int64(head.Load().Height) + relayLead
		message := &cmtcons.BlockPart{Height: height, Round: l.ownRound(height), Part: *part}
		l.consensus.sendToHonest(p2p.Envelope{ChannelID: relayChannel, Message: message})
		l.count(workload.RelayHeight, 1)
	}
}

// ownRound is the first round of a height in which this liar is the proposer. Only that round's
// parts are relayed for it.
func (l *liar) ownRound(height int64) int32 {
	turns := l.genesis.Turns()
	firstProposer := int((height - 1) % int64(len(turns)))
	own := slices.Index(turns, l.self)
	return int32((own - firstProposer + len(turns)) % len(turns))
}

func (c *consensus) sendToHonest(message p2p.Envelope) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendTo(c.honest(), message)
}
