package gossip

import (
	"runtime"
	"time"

	"github.com/halyard-exchange/halyard/internal/budget"
	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The budget leaves much of a stage idle, because a block waits for each stage in turn. The cores
// together can safely be fuller than that, so their time counts for only machineWeight percent.
const machineWeight = 85

// capacity measures what this validator could carry: as much as its slowest stage.
// The stages share the cores, so the machine as a whole is one of them.
type capacity struct {
	verifying, matching, machine budget.Meter

	work    lane.Work     // that was verified or sealed since the last measure
	vouched lane.Work     // that was taken without verifying in that time
	cpu     time.Duration // that the process had used by then
}

// measure returns the capacity in work a second. Cpu may be nil.
func (c *capacity) measure(cpu func() time.Duration, now unit.Time) lane.Work {
	least := min(c.verifying.Capacity(now), c.matching.Capacity(now))
	if cpu == nil {
		return least
	}
	used := cpu()
	if c.cpu > 0 {
		perCore := (used - c.cpu + c.spared(now)) / time.Duration(runtime.GOMAXPROCS(0))
		c.machine.Observe(c.work+c.vouched, span(perCore)*machineWeight/100)
	}
	c.cpu = used
	c.work = 0
	c.vouched = 0
	return min(least, c.machine.Capacity(now))
}

// spared is the processor time that the vouched work would have taken to verify. It counts as spent,
// because the capacity says what the validator could carry as a witness, who must verify everything.
func (c *capacity) spared(now unit.Time) time.Duration {
	onAllVerifiers := time.Second * time.Duration(c.vouched) / time.Duration(c.verifying.Capacity(now))
	return onAllVerifiers * time.Duration(verifyCores())
}
