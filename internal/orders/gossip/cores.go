package gossip

import (
	"context"
	"runtime"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The processor time is read every coresInterval. An overload runs unchecked for about that long.
	coresInterval = 250 * time.Millisecond
	// The cores are full if the validator has used fullPercent of the processor time that it could have had.
	fullPercent = 95
)

// watchCores reads the processor time until ctx ends.
func (g *Gossip) watchCores(ctx context.Context) {
	var gauge coreGauge
	for watch.Sleep(ctx, coresInterval) == nil {
		cpu := g.cfg.CPU()
		readAt := g.now()
		g.write(func(unit.Time) {
			g.terms.CoresAreFull = gauge.note(cpu, readAt)
			g.updateTerms()
		})
	}
}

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
