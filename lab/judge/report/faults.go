package report

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// passOnTime is how long a validator must stay in service to be held to a cancel that reached it.
const passOnTime = 2 * time.Second

// A faultSchedule says what the workload's faults did to each validator, and when.
type faultSchedule struct {
	outages    [][]outage // by validator, and then by observer
	validators int
	haltingAt  int // how many validators out of service halt the chain
}

// An outage is a time in which a validator lied, was down, was paused or was cut off.
type outage struct {
	kind     workload.FaultKind
	from, to time.Duration
}

func (o outage) overlaps(from, to time.Duration) bool { return o.from <= to && from < o.to }

func newFaultSchedule(w *workload.Workload, order []int) faultSchedule {
	n := w.Network.Validators
	quorum := 2*n/3 + 1
	s := faultSchedule{outages: make([][]outage, w.Network.Nodes()), validators: n, haltingAt: n - quorum + 1}
	for _, f := range w.Faults {
		if f.Kind == workload.GossipDelay || f.Kind == workload.GossipCut {
			continue // these hinder what a validator hears, and not what it passes on
		}
		struck := f.Slice(order)
		if f.Kind == workload.Partition && len(struck) >= quorum {
			struck = slices.Concat(order[:f.From], order[f.To:n]) // the slice goes on trading, so the others are cut off
		}
		for _, v := range struck {
			s.outages[v] = append(s.outages[v], outage{f.Kind, f.At, f.End()})
		}
	}
	return s
}

// excuses reports whether a validator could not be expected to pass on a cancel that reached it
// between two times. A validator that is not excused is sound.
//
// A pause or a partition excuses it only while the others trade. If they halt too, the exchange
// must take the waiting cancels before it trades again.
func (s *faultSchedule) excuses(v unit.Validator, from, to time.Duration) bool {
	for _, o := range s.outages[v] {
		if !o.overlaps(from, to+passOnTime) {
			continue
		}
		keepsItsMemory := o.kind == workload.Pause || o.kind == workload.Partition
		if !keepsItsMemory || !s.halted(max(from, o.from)) {
			return true
		}
	}
	return false
}

func (s *faultSchedule) halted(at time.Duration) bool {
	outOfService := 0
	for _, outages := range s.outages[:s.validators] {
		if slices.ContainsFunc(outages, func(o outage) bool { return o.kind != workload.Lie && o.overlaps(at, at) }) {
			outOfService++
		}
	}
	return outOfService >= s.haltingAt
}

func (s *faultSchedule) lies(v unit.Validator, at time.Duration) bool {
	return slices.ContainsFunc(s.outages[v], func(o outage) bool { return o.kind == workload.Lie && o.overlaps(at, at) })
}
