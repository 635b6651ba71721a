package gossip

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/budget"
	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/internal/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The liar's batches never commit, so they cost it no credit. If they counted, it could raise every
// honest validator's capacity with batches that are cheap to verify, and lower it with dear ones.
func TestWorkBeyondALanesShareDoesNotCountInTheCapacity(t *testing.T) {
	const share, batches = 4 * lane.MaxBatchWork, 30
	net := newNetwork(t, 4, nil)
	victim := net.nodes[0]
	net.ledger.budget.Lanes[3] = budget.Lane{Rate: 1, Credit: share}
	victim.Committed(0, net.ledger, nil)

	liar := net.liar(3)
	cheap := slices.Repeat([]*envelope.Envelope{lanetest.Cancels(1, 128)}, 14)
	for range batches {
		net.hand(liar.Next(1, cheap...), 0)
	}
	meshtest.Eventually(t, "all are verified", func() bool { return victim.Stats().Kept == batches })

	victim.writerMu.Lock()
	defer victim.writerMu.Unlock()
	if counted := victim.capacity.work; counted == 0 || counted > share {
		t.Errorf("%d of the liar's work counted, and its share is %d", counted, share)
	}
}

func TestTimeSpentBeyondLanesSharesDoesNotLowerTheCapacity(t *testing.T) {
	measured := func(wasted time.Duration) (result lane.Work) {
		var c capacity
		cpu := time.Second
		for second := range unit.Time(60) {
			cpu += 14*time.Second + wasted
			c.work += 100_000
			c.unmetered += wasted
			c.measure(func() time.Duration { return cpu }, second*unit.Second)
			result = c.machine.Capacity(second * unit.Second)
		}
		return result
	}
	if calm, flooded := measured(0), measured(14*time.Second); flooded != calm {
		t.Errorf("the capacity is %d, and %d while a liar floods the verifiers", calm, flooded)
	}
}

func TestBusyCoresAloneDoNotWalkTheCapacityDownToNothing(t *testing.T) {
	var c capacity
	var cpu time.Duration
	capacity := budget.DesignCapacity
	for second := range unit.Time(120) {
		cpu += time.Duration(runtime.GOMAXPROCS(0)) * time.Second
		c.work += capacity * 70 / 100
		capacity = c.measure(func() time.Duration { return cpu }, (1+second)*unit.Second)
	}
	if want := budget.DesignCapacity / leastMachineShare; capacity != want {
		t.Errorf("the capacity settled at %d, want %d", capacity, want)
	}
}
