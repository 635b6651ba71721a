package liar

import (
	"context"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// runTwins keeps a second copy of this validator running whenever the plot asks for one.
func (l *liar) runTwins(ctx context.Context) {
	for watch.Sleep(ctx, tallyInterval) == nil {
		if l.tries(workload.Twin) {
			l.runTwin(ctx)
		}
	}
}

// runTwin is an operator's worst slip: the same key and settings on a second machine,
// with an empty disk. The twin is an unaltered validator. It dials every peer, takes
// over the connections that it can, and writes to the same lane.
func (l *liar) runTwin(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for l.does(workload.Twin) && watch.Sleep(ctx, tallyInterval) == nil {
			l.consensus.hangUp(l.farSide())
		}
		stop()
	}()
	const anyPort = "127.0.0.1:0"
	settings, dir, logger := l.home.Config, filepath.Join(l.home.Dir, "twin"), l.logger.With("twin", true)
	settings.Listen = config.Listen{API: anyPort, Admin: anyPort, Consensus: anyPort, Control: anyPort, Orders: anyPort}
	defer os.RemoveAll(dir)
	twin := node.Config{Genesis: l.genesis, Key: l.home.Key, ConsensusKey: l.home.ConsensusKey, Settings: settings, Dir: dir, Logger: logger}
	if err := node.Run(ctx, twin); err != nil {
		logger.Warn("the twin stopped", "err", err)
	}
}

// hangUp frees the consensus connections to those validators, for the twin to race for.
func (c *consensus) hangUp(validators []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, v := range validators {
		if peer := c.peers[v]; peer != nil && v > c.self { // the twin can only dial, and the lower index dials
			_ = peer.CloseConn()
		}
	}
}
