package gossip

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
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

// runFor has a validator use so much of its cores for a minute, and returns its machine's capacity.
// Its blocks are slow, so that it believes what its cores say.
func runFor(used, unmetered, spare time.Duration) lane.Work {
	c := capacity{Capacity: budget.NewCapacity(0)}
	var cpu cputime.Reading
	for second := range unit.Time(60) {
		now := (1 + second) * unit.Second
		c.Committed(budget.New(4), now, 100_000, false)
		c.Matched(100_000, unit.Second/2)
		cpu.Used += used
		cpu.Spare += spare
		c.work += 100_000
		c.unmetered += unmetered
		c.noteCPU(cpu, false, now)
		c.Measure(now)
	}
	return c.Machine.Capacity(60 * unit.Second)
}

func halfOfTheCores() time.Duration { return time.Duration(runtime.GOMAXPROCS(0)) * time.Second / 2 }

func TestTimeSpentBeyondLanesSharesDoesNotLowerTheCapacity(t *testing.T) {
	half := halfOfTheCores()
	if calm, flooded := runFor(half, 0, 0), runFor(2*half, half, 0); flooded != calm {
		t.Errorf("the capacity is %d, and %d while a liar floods the verifiers", calm, flooded)
	}
}

func TestCoresThatOtherProgramsUseDoNotCountAsRoom(t *testing.T) {
	half := halfOfTheCores()
	if alone, shared := runFor(half, 0, half), runFor(half, 0, time.Millisecond); shared > alone/2 {
		t.Errorf("the capacity is %d, and %d when the other cores are taken", alone, shared)
	}
}

func TestAValidatorThatWaitsForItsCoresKnowsThatTheyAreFull(t *testing.T) {
	all := 2 * halfOfTheCores()
	for name, x := range map[string]struct {
		used, waited time.Duration
		full         bool
	}{
		"it wants a tenth of them, and gets that":    {used: all / 10, waited: all / 100},
		"it wants all of them, and gets a tenth":     {used: all / 10, waited: all * 9 / 10, full: true},
		"it wants a tenth, and gets a tenth of that": {used: all / 100, waited: all * 9 / 100},
	} {
		c := capacity{Capacity: budget.NewCapacity(0)}
		cpu := cputime.Reading{Spare: time.Hour} // Other programs take all the rest from now on.
		for second := range unit.Time(3) {
			cpu.Used += x.used
			cpu.Waited += x.waited
			c.noteCPU(cpu, false, (1+second)*unit.Second)
		}
		if c.CoresAreFull() != x.full {
			t.Errorf("if %s, that its cores are full is %v", name, c.CoresAreFull())
		}
	}
}
