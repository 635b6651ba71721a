package gossip

import (
	"runtime"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fullPercent is how much a validator uses of the processor time that it could have had, when its cores are full.
const fullPercent = 95

// A coreGauge tells from readings of the processor time whether the validator has any to spare. It reads no clock.
type coreGauge struct {
	last   cputime.Reading
	readAt unit.Time
}

// note takes a reading, and reports whether the cores have been full since the one before.
func (c *coreGauge) note(cpu cputime.Reading, now unit.Time) (areFull bool) {
	before := *c
	*c = coreGauge{last: cpu, readAt: now}
	if before.readAt == 0 || now <= before.readAt {
		return false
	}
	used := cpu.Used - before.last.Used
	available := (now - before.readAt).Duration() * time.Duration(runtime.GOMAXPROCS(0))
	if cpu.Spare > 0 {
		available = min(available, used+cpu.Spare-before.last.Spare)
	}
	return 100*used >= fullPercent*available
}
