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

	work lane.Work     // that all lanes have brought since the last measure
	cpu  time.Duration // that the process had used by then
}

// measure returns the capacity in work a second. Cpu may be nil.
func (c *capacity) measure(cpu func() time.Duration, now unit.Time) lane.Work {
	least := min(c.verifying.Capacity(now), c.matching.Capacity(now))
	if cpu == nil {
		return least
	}
	used := cpu()
	if c.cpu > 0 {
		perCore := (used - c.cpu) / time.Duration(runtime.GOMAXPROCS(0))
		c.machine.Observe(c.work, span(perCore)*machineWeight/100)
	}
	c.cpu = used
	c.work = 0
	return min(least, c.machine.Capacity(now))
}
