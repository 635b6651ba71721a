package gossip

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator that uses little of a busy machine could have more. So it counts on one part in
// leastCoreShare of its cores, unless it gets less than that of the time for which it wants them.
const leastCoreShare = 4

// capacity tells budget.Capacity what the validator has done, and how much of its cores that took.
//
// Batches that never commit cost a liar no credit, so it can send any amount. Work beyond a sender's
// share of the budget is therefore left out, and so is its time. Otherwise one liar could move
// every validator's capacity: up with batches that are cheap to verify, and down with dear ones.
type capacity struct {
	*budget.Capacity

	work      lane.Work     // that was verified or sealed since the last reading
	vouched   lane.Work     // that was taken without verifying in that time
	unmetered time.Duration // that was spent in that time on verifying work which is left out

	cpu    cputime.Reading
	readAt unit.Time
}

// noteCPU takes a reading of the processor time.
func (c *capacity) noteCPU(cpu cputime.Reading, overloaded bool, now unit.Time) {
	elapsed := (now - c.readAt).Duration()
	if c.readAt != 0 && elapsed > 0 {
		used := cpu.Used - c.cpu.Used
		available := elapsed * time.Duration(runtime.GOMAXPROCS(0))
		if cpu.Spare > 0 {
			available = min(available, max(used+cpu.Spare-c.cpu.Spare, countedOn(available, used, cpu.Waited-c.cpu.Waited)))
		}
		// Verifying is timed by the clock, which overstates it when cores are short.
		used -= min(c.unmetered, used*3/4)
		busyShare := (used + c.spared(now)).Seconds() / available.Seconds()
		c.Ran(c.work+c.vouched, unit.Time(busyShare*float64(span(elapsed))), span(elapsed), overloaded)
	}
	*c = capacity{Capacity: c.Capacity, cpu: cpu, readAt: now}
}

// countedOn is how much of all its cores' time a validator could have had on a busy machine,
// given how long it ran and how long it waited for a core.
func countedOn(all, used, waited time.Duration) time.Duration {
	if used <= 0 || waited <= (leastCoreShare-1)*used {
		return all / leastCoreShare
	}
	return time.Duration(float64(all) * float64(used) / float64(used+waited))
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
	onAllVerifiers := time.Second * time.Duration(c.vouched) / time.Duration(c.Verifying.Capacity(now))
	return onAllVerifiers * time.Duration(verifyCores())
}
