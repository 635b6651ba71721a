package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The liar's batches never commit, so they cost it no credit. If they counted, it could keep every validator's window full.
func TestWorkBeyondALanesCreditTakesNoRoomInTheWindow(t *testing.T) {
	const credit, batches = 4 * lane.MaxBatchWork, 30
	net := newNetwork(t, 4, nil)
	victim := net.nodes[0]
	net.ledger = ampleLedger(4) // The validators are reading the first.
	net.ledger.budget.Lanes[3] = budget.Lane{Rate: 1, Credit: credit}
	victim.Committed(0, net.ledger, nil, 0)

	liar := net.liar(3)
	cheap := slices.Repeat([]*envelope.Envelope{lanetest.Cancels(1, 128)}, 14)
	for range batches {
		net.hand(liar.Next(1, cheap...), 0)
	}
	meshtest.Eventually(t, "all are verified", func() bool { return victim.Stats().Kept == batches })
	victim.tickQueue()

	victim.Publisher.mu.Lock()
	defer victim.Publisher.mu.Unlock()
	if counted := victim.terms.TotalBacklog; counted != credit {
		t.Errorf("%d of the liar's work counted, and its credit is %d", counted, credit)
	}
}

// A validator that has just come back pulls a block's batches in any order, and can link none until it has the last.
func TestCommittedBatchesTakeNoRoomInTheWindow(t *testing.T) {
	net := newNetwork(t, 4, nil)
	returned := net.nodes[0]
	origin := net.liar(3)
	var batches []*lane.Batch
	for range 4 {
		batches = append(batches, origin.Next(1, lanetest.Cancels(1, 128)))
	}
	cut := slices.Clone(net.cut())
	cut[3] = batches[2].Tip()
	returned.Committed(1, net.ledger.at(cut), nil, 0)

	for _, i := range []int{0, 1, 3} {
		returned.onBatch(1, lane.Relayed, batches[i].Raw)
	}
	meshtest.Eventually(t, "all are verified", func() bool { return returned.Stats().Kept == 3 })
	returned.tickQueue()

	returned.Publisher.mu.Lock()
	defer returned.Publisher.mu.Unlock()
	if counted, want := returned.terms.TotalBacklog, batches[3].Work(); counted != want {
		t.Errorf("%d of work counted, and %d has not committed", counted, want)
	}
}

// Blocks leave 3 s of this lane unread. That is a reason to use another only if they read the others further.
func TestALaneTrailsOnlyIfTheOthersDoNot(t *testing.T) {
	const rate, wait = 100_000, 3 * unit.Second
	for othersWait, want := range map[unit.Time]bool{0: true, wait: false} {
		net := newNetwork(t, 4, nil)
		p := newPublisher(&net.nodes[0].holdings.cfg, time.Now())
		p.committed(1, net.ledger, nil, 0, 0)
		p.Report(nil)
		sealed, _ := p.sealWaiting(true)
		for cutTime := sealed[0].Stamp; cutTime <= sealed[0].Stamp+wait; cutTime += unit.Second / 2 {
			ledger := datedLedger{net.ledger, cutTime}
			p.committed(2, ledger, []block.Usage{{Work: rate / 2}}, 0, lane.Work(rate).During(othersWait))
		}
		if p.LaneTrails() != want {
			t.Errorf("while the others wait %v, the lane trails: %v", othersWait.Duration(), !want)
		}
	}
}

func TestALaneTrailsWhileItHasNoCreditForItsCancels(t *testing.T) {
	net := newNetwork(t, 4, nil)
	p := newPublisher(&net.nodes[0].holdings.cfg, time.Now())
	for _, credit := range []lane.Work{0, lane.MaxBlockWork} {
		ledger := ampleLedger(4)
		ledger.budget.Lanes[0].Credit = credit
		p.committed(1, ledger, nil, 0, 0)
		p.write(func(now unit.Time) { p.queue.CarryAgain([]*envelope.Envelope{lanetest.Cancels(9, 3)}, now) })
		if p.LaneTrails() != (credit == 0) {
			t.Errorf("with a credit of %d, the lane trails: %v", credit, p.LaneTrails())
		}
	}
}
