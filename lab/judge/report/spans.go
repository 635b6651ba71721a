package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
)

const (
	// crashSettling is how long after a crash the clients of the crashed validators have all moved.
	crashSettling = 10 * time.Second
	lastMinute    = time.Minute
)

// A Span is a part of a phase. It shows what a fault costs once its onset has passed.
type Span struct {
	Name      string  `json:"name"`
	StartS    float64 `json:"start_s"`
	DurationS float64 `json:"duration_s"`
	FillMS    Latency `json:"fill_ms"`
	CancelMS  Latency `json:"cancel_ms"`
}

func (s Span) String() string {
	return fmt.Sprintf("%s (%v to %v s): fill ms %v; cancel ms %v", s.Name, s.StartS, s.StartS+s.DurationS, s.FillMS, s.CancelMS)
}

// spans gives one for each crash that begins in a phase, and one for the last minute of a longer phase.
func (h *history) spans(phase workload.Phase) (spans []Span) {
	for _, f := range h.workload.Faults {
		if f.Kind != workload.Crash || f.At < phase.Start {
			continue
		}
		from, to := f.At+crashSettling, min(h.nextChangeOfFaults(f.At), phase.End())
		if to-from >= time.Second {
			spans = append(spans, h.timeline.span("from 10 s after the crash", from, to))
		}
	}
	if phase.Duration > lastMinute {
		spans = append(spans, h.timeline.span("the last minute", phase.End()-lastMinute, phase.End()))
	}
	return slices.Compact(spans)
}

// nextChangeOfFaults is when a fault next begins or ends, or else the end of the run.
func (h *history) nextChangeOfFaults(after time.Duration) time.Duration {
	next := h.workload.Duration()
	for _, f := range h.workload.Faults {
		for _, change := range []time.Duration{f.At, f.End()} {
			if change > after {
				next = min(next, change)
			}
		}
	}
	return next
}

// span sums up the messages that were scheduled in the whole seconds between two times.
func (t timeline) span(name string, from, to time.Duration) Span {
	from, to = (from + time.Second - 1).Truncate(time.Second), to.Truncate(time.Second)
	fills, cancels := times{}, times{}
	for at := from; at < to; at += time.Second {
		fills.merge(t.at(at).fillLatency)
		cancels.merge(t.at(at).cancelLatency)
	}
	return Span{name, from.Seconds(), (to - from).Seconds(), fills.summary(), cancels.summary()}
}

// longestWithoutFill is the longest time in which no client got a new fill, of those that overlap a phase.
func (h *history) longestWithoutFill(phase workload.Phase) Millis {
	arrivals := []time.Duration{0}
	for _, at := range h.firstFillAt {
		arrivals = append(arrivals, at)
	}
	slices.Sort(arrivals)
	return h.intervals(arrivals, phase).summary().Max
}
