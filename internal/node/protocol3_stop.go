package node

import (
	"context"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// leaveBookForEarlierRelease follows a clean stop. Before protocol 4 the operator may start a55afadd next, which reads
// neither a delta nor the cut log's segments. If all validators go back together, no peer has a book to give it.
func (n *node) leaveBookForEarlierRelease() error {
	const patience = 4 * time.Minute // The unit kills a stop that takes five.
	head := n.voter.Head.Load()
	if head.State.ProtocolAt(head.Height+1) >= genesis.Protocol4 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	err := n.saver.Applied(head.Height, head.State) // The stop may have come in the middle of that block.
	if err == nil {
		err = n.replica.SaveWhole(ctx)
	}
	if label := n.saved.Label(); err == nil && label != nil {
		err = n.saved.Cuts.WriteLoneCuts(label.Height)
	}
	if err != nil {
		return fmt.Errorf("saving the book as release a55afadd reads it: %w", err)
	}
	if label := n.saved.Label(); label == nil || len(label.Bases) > 0 {
		n.Logger.Warn("this validator has stopped with no book that release a55afadd can read: do not take it back to that one unless a peer keeps running")
	}
	return nil
}
