package gossip

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/budget"
	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The budget leaves much of a stage idle, because a block waits for each stage in turn. The cores
// together can safely be fuller than that, so their time counts for only machineWeight percent.
const machineWeight = 85

// The machine counts as at least one part in leastMachineShare of the slowest other stage. A flood
// that keeps the cores busy whatever the budget is would otherwise walk the budget down to its floor.
const leastMachineShare = 3

// capacity measures what this validator could carry: as much as its slowest stage.
// The stages share the cores, so the machine as a whole is one of them.
//
// Batches that never commit cost a liar no credit, so it can send any amount. Work beyond a sender's
// share of the budget is therefore left out, and so is its time. Otherwise one liar could move
// every validator's capacity: up with batches that are cheap to verify, and down with dear ones.
type capacity struct {
	verifying, matching, machine budget.Meter

	work      lane.Work     // that was verified or sealed since the last measure
	vouched   lane.Work     // that was taken without verifying in that time
	unmetered time.Duration // that was spent in that time on verifying work which is left out
	cpu       time.Duration // that the process had used by then
}

// measure returns the capacity in work a second. Cpu may be nil.
func (c *capacity) measure(cpu func() time.Duration, now unit.Time) lane.Work {
	least := min(c.verifying.Capacity(now), c.matching.Capacity(now))
	if cpu == nil {
		return least
	}
	used := cpu()
	if c.cpu > 0 {
		spent := used - c.cpu
		// Verifying is timed by the clock, which overstates it when cores are short.
		spent -= min(c.unmetered, spent*3/4)
		perCore := (spent + c.spared(now)) / time.Duration(runtime.GOMAXPROCS(0))
		c.machine.Observe(c.work+c.vouched, span(perCore)*machineWeight/100)
	}
	c.cpu = used
	c.work = 0
	c.vouched = 0
	c.unmetered = 0
	machine := max(c.machine.Capacity(now), least/leastMachineShare)
	return min(least, machine)
}

// setShares says how much of what each peer sends counts in the capacity, and how much
// of it is forwarded: what its lane could commit.
func (g *Gossip) setShares(b budget.Budget) {
	now := time.Now()
	for i, l := range b.Lanes {
		for _, limiter := range []*rate.Limiter{g.peers[i].share, g.peers[i].entrustable} {
			limiter.SetLimitAt(now, rate.Limit(l.Rate))
			limiter.SetBurstAt(now, int(max(l.Credit, lane.MaxBatchWork)))
		}
	}
}

// spared is the processor time that the vouched work would have taken to verify. It counts as spent,
// because the capacity says what the validator could carry as a witness, who must verify everything.
func (c *capacity) spared(now unit.Time) time.Duration {
	onAllVerifiers := time.Second * time.Duration(c.vouched) / time.Duration(c.verifying.Capacity(now))
	return onAllVerifiers * time.Duration(verifyCores())
}
