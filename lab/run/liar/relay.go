package liar

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/lab/workload"
)

const (
	// relayChannel is the engine's channel on which a proposer asks a peer to pass a block part on.
	relayChannel = 0x24
	// relayInterval is shorter than a block, so that the lie is told of every height.
	relayInterval = 100 * time.Millisecond
)

// relayFutureHeights asks every honest validator to relay a block part of a height that is still
// to come. If a validator takes a relayed part as the relay's own word, it concludes that the
// honest have moved on, and that it is too late for it to propose.
func (l *liar) relayFutureHeights(ctx context.Context) {
	part := must(types.NewPartSetFromData([]byte("anything"), types.BlockPartSizeBytes).GetPart(0).ToProto())
	for watch.Sleep(ctx, relayInterval) == nil {
		turn := l.turn.Load()
		if turn == nil || !l.does(workload.RelayHeight) {
			continue
		}
		message := &cmtcons.BlockPart{Height: l.ownHeight((*turn)()), Part: *part}
		l.consensus.sendToHonest(p2p.Envelope{ChannelID: relayChannel, Message: message})
		l.count(workload.RelayHeight, 1)
	}
}

// ownHeight is a height to come that this liar opens, or else the furthest whose opener is known.
// Only the parts of its own heights are relayed for it.
func (l *liar) ownHeight(turn engine.Turn) int64 {
	ahead := 1
	for ahead < rota.Lookahead-1 && turn.Rota.Opener(ahead) != l.self {
		ahead++
	}
	return int64(turn.Height) + int64(ahead)
}

func (c *consensus) sendToHonest(message p2p.Envelope) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendTo(c.honest(), message)
}
