package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
)

// Bug 4311.
func TestBatchesAreVerifiedWhileTradersKeepTheLaneBusy(t *testing.T) {
	net := newNetwork(t, 4, nil)
	busy := net.nodes[0].Lane()
	busy.Lock()
	defer busy.Unlock()
	for kept := range uint64(3) {
		net.publish(1)
		meshtest.Eventually(t, "the batch is verified", func() bool { return net.nodes[0].hasKept(kept + 1) })
	}
}

// hasKept does not wait for gossip's lock, which would never come if its holder waited for the lane's.
func (n *node) hasKept(batches uint64) bool {
	if !n.mu.TryLock() {
		return false
	}
	defer n.mu.Unlock()
	return n.stats.Kept >= batches
}
