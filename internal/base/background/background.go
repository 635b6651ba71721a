// Package background keeps work that nobody is waiting for from delaying a vote or a match.
//
// Go has no priorities: a goroutine that writes a checkpoint holds its core for 10 ms at a time, whoever else is ready
// to run. So such work calls Pause between small steps, and goes on only while another core is idle. When none ever is,
// it still gets a quarter of the time, because a checkpoint that was never finished would hold on to memory and disk.
//
// journal/background-work.md has the measurements.
package background

import (
	"io"
	"runtime/metrics"
	"time"
)

const (
	// Each moment of work earns restPerWork moments in which the work may pause.
	restPerWork = 3
	// At most longestRest is saved up. That outlasts a match.
	longestRest = time.Second
	// Work looks at the cores once in each step, and a pause lasts for a whole number of naps.
	step = 250 * time.Microsecond
	nap  = 2 * time.Millisecond
)

// A Pacer paces one task. The zero Pacer is ready for use, and belongs to one goroutine at a time.
type Pacer struct {
	resumed time.Time     // when the present step began
	rest    time.Duration // earned and not yet taken
	samples []metrics.Sample

	isCrowded func() bool // replaces the scheduler's figures in tests
}

// Pause waits while other goroutines want the cores, for as long as the task has earned.
func (p *Pacer) Pause() {
	if p.resumed.IsZero() {
		p.resumed = time.Now()
	}
	worked := time.Since(p.resumed)
	if worked < step {
		return
	}
	p.rest = min(p.rest+restPerWork*worked, longestRest)
	for p.rest >= nap && p.coresAreWanted() {
		began := time.Now()
		time.Sleep(nap)
		p.rest -= time.Since(began)
	}
	p.resumed = time.Now()
}

// coresAreWanted reports whether the caller would leave no core idle. One must be, or a
// vote that arrives is not even read until the scheduler next polls the network.
func (p *Pacer) coresAreWanted() bool {
	if p.isCrowded != nil {
		return p.isCrowded()
	}
	if p.samples == nil {
		p.samples = []metrics.Sample{
			{Name: "/sched/goroutines/running:goroutines"},
			{Name: "/sched/goroutines/runnable:goroutines"},
			{Name: "/sched/gomaxprocs:threads"},
		}
	}
	metrics.Read(p.samples)
	wanting := p.samples[0].Value.Uint64() + p.samples[1].Value.Uint64() // The caller is among them.
	cores := p.samples[2].Value.Uint64()
	return wanting > 1 && wanting >= cores
}

// Writer returns a writer that pauses before each write to w.
func Writer(w io.Writer) io.Writer { return &writer{to: w} }

type writer struct {
	to    io.Writer
	pacer Pacer
}

func (w *writer) Write(p []byte) (int, error) {
	w.pacer.Pause()
	return w.to.Write(p)
}
