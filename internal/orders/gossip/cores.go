package gossip

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The processor time is read every coresInterval, and judged over the last coresReadings of those. One long match
	// fills the cores for a moment, just when the backlog is at its highest, and that is no overload.
	coresInterval = 250 * time.Millisecond
	coresReadings = 4
	// The cores are full if the validator has used fullPercent of the processor time that it could have had.
	fullPercent = 95
)

// watchCores reads the processor time until ctx ends.
func (p *Publisher) watchCores(ctx context.Context) {
	var gauge coreGauge
	began := time.Now()
	for watch.Sleep(ctx, coresInterval) == nil {
		cpu := withoutBackground(p.cfg.CPU(), background.Worked())
		readAt := span(time.Since(began))
		p.write(func(unit.Time) {
			p.terms.CoresAreFull = gauge.note(cpu, readAt)
			p.updateTerms()
		})
	}
}

// withoutBackground counts the time of checkpoints and compactions as spare. They take whatever
// is idle, so a validator that helps a peer to catch up would otherwise seem overloaded, and shed orders.
func withoutBackground(cpu cputime.Reading, worked time.Duration) cputime.Reading {
	cpu.Used -= worked
	if cpu.Spare > 0 {
		cpu.Spare += worked
	}
	return cpu
}

// A coreGauge tells from readings of the processor time whether the validator has any to spare. It reads no clock.
type coreGauge struct {
	readings []timedReading // the last few, oldest first
}

type timedReading struct {
	cputime.Reading
	at unit.Time
}

// note takes a reading, and reports whether the cores have been full since the oldest that is kept.
func (c *coreGauge) note(cpu cputime.Reading, now unit.Time) (areFull bool) {
	c.readings = append(c.readings[max(len(c.readings)-coresReadings, 0):], timedReading{cpu, now})
	before := c.readings[0]
	if now <= before.at {
		return false
	}
	used := cpu.Used - before.Used
	available := (now - before.at).Duration() * time.Duration(cores.Count())
	if cpu.Spare > 0 {
		available = min(available, used+cpu.Spare-before.Spare)
	}
	return 100*used >= fullPercent*available
}
