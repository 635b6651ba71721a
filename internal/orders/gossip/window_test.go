package gossip

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// The liar's batches never commit, so they cost it no credit. If they counted, it could keep every validator's window full.
func TestWorkBeyondALanesCreditTakesNoRoomInTheWindow(t *testing.T) {
	const credit, batches = 4 * lane.MaxBatchWork, 30
	net := newNetwork(t, 4, nil)
	victim := net.nodes[0]
	net.ledger.budget.Lanes[3] = budget.Lane{Rate: 1, Credit: credit}
	victim.Committed(0, net.ledger, nil, 0)

	liar := net.liar(3)
	cheap := slices.Repeat([]*envelope.Envelope{lanetest.Cancels(1, 128)}, 14)
	for range batches {
		net.hand(liar.Next(1, cheap...), 0)
	}
	meshtest.Eventually(t, "all are verified", func() bool { return victim.Stats().Kept == batches })
	victim.tickQueue()

	victim.writerMu.Lock()
	defer victim.writerMu.Unlock()
	if counted := victim.terms.TotalBacklog; counted != credit {
		t.Errorf("%d of the liar's work counted, and its credit is %d", counted, credit)
	}
}
