// Package background keeps work that nobody is waiting for from delaying a vote or a match.
//
// Go has no priorities: a goroutine that writes a checkpoint holds its core for 10 ms at a time, whoever else is ready
// to run. So such work calls Pause between small steps, and goes on only while another core is idle. When none ever is,
// it still gets a quarter of the time, because a checkpoint that was never finished would hold on to memory and disk.
//
// journal/decisions/storage/background-work.md has the measurements.
package background

import (
	"io"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cores"
)

const (
	// Each moment of work earns restPerWork moments in which the work may pause.
	restPerWork = 3
	// At most longestRest is saved up. That outlasts a match.
	longestRest = time.Second
	// Rest up to keptRest is taken only while others are queueing for a core. On a small host some other core is nearly
	// always busy, and the work would otherwise have no rest left when a match begins.
	keptRest = 400 * time.Millisecond
	// Work looks at the cores once in each step, and a pause lasts for a whole number of naps.
	step = 250 * time.Microsecond
	nap  = 2 * time.Millisecond
	// A step of over longestStep has waited for something, such as the disk or a core, and that is no work.
	longestStep = 5 * time.Millisecond
)

// A Pacer paces one task. The zero Pacer is ready for use, and belongs to one goroutine at a time.
type Pacer struct {
	resumed time.Time     // when the present step began
	rest    time.Duration // earned and not yet taken
	samples []metrics.Sample

	fakeDemand func() demand // replaces the scheduler's figures in tests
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
	worked = min(worked, longestStep)
	allWork.Add(int64(worked))
	p.rest = min(p.rest+restPerWork*worked, longestRest)
	for p.mustRest() {
		began := time.Now()
		time.Sleep(nap)
		p.rest -= time.Since(began)
	}
	p.resumed = time.Now()
}

func (p *Pacer) mustRest() bool {
	switch p.demand() {
	case queueing:
		return p.rest >= nap
	case noCoreIdle:
		return p.rest > keptRest
	}
	return false
}

// A demand is how much other goroutines want the cores, while the caller has one.
type demand int

const (
	coreIdle demand = iota
	// noCoreIdle delays nothing that is ready to run. But a vote that arrives is not read until the scheduler next polls the network.
	noCoreIdle
	queueing
)

func (p *Pacer) demand() demand {
	if p.fakeDemand != nil {
		return p.fakeDemand()
	}
	if p.samples == nil {
		p.samples = []metrics.Sample{
			{Name: "/sched/goroutines/running:goroutines"},
			{Name: "/sched/goroutines/runnable:goroutines"},
		}
	}
	metrics.Read(p.samples)
	wanting := p.samples[0].Value.Uint64() + p.samples[1].Value.Uint64() // The caller is among them.
	all := uint64(cores.Count())
	switch {
	case wanting > all:
		return queueing
	case wanting == all && wanting > 1:
		return noCoreIdle
	}
	return coreIdle
}

var allWork atomic.Int64

// Worked is about how much processor time all paced tasks of this process have used.
func Worked() time.Duration { return time.Duration(allWork.Load()) }

// Writer returns a writer that pauses before each write to w.
func Writer(w io.Writer) io.Writer { return &writer{to: w} }

// FileWriter is Writer for a bulk file. That rests by itself, so the time in its writes earns no more rest.
// It does not pause while isUrgent, which may be nil, reports true.
func FileWriter(w io.Writer, isUrgent func() bool) io.Writer {
	return &writer{to: w, isUrgent: isUrgent, isFile: true}
}

type writer struct {
	to       io.Writer
	isUrgent func() bool // or nil
	isFile   bool
	pacer    Pacer
}

func (w *writer) Write(p []byte) (int, error) {
	if w.isUrgent == nil || !w.isUrgent() {
		w.pacer.Pause()
	}
	if w.isFile {
		defer w.pacer.leaveOut(time.Now())
	}
	return w.to.Write(p)
}

// leaveOut has the time since then count as no work.
func (p *Pacer) leaveOut(since time.Time) {
	if !p.resumed.IsZero() {
		p.resumed = p.resumed.Add(time.Since(since))
	}
}
