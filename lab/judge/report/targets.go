package report

import (
	"fmt"
	"strings"
)

// The limits that Halyard must keep whatever the workload does.
const (
	mostStaleShare        = 0.001
	mostRSSMiB            = 4 << 10
	normalP99      Millis = 2000
)

// Target is one limit, and whether the run kept it.
type Target struct {
	Name string `json:"name"`
	// Misses says where the run broke the limit. It is empty if the target was met.
	Misses []string `json:"misses"`
}

func (t *Target) miss(format string, args ...any) {
	t.Misses = append(t.Misses, fmt.Sprintf(format, args...))
}

func (t Target) String() string {
	if len(t.Misses) == 0 {
		return "met     " + t.Name
	}
	return "MISSED  " + t.Name + ": " + strings.Join(t.Misses, "; ")
}

// targets judges the measured phases. Only a last phase that is calm must be normal.
func (r *Report) targets(endsCalm bool) []Target {
	stale := Target{Name: "stale fills are at most 0.1% in every phase"}
	cancels := Target{Name: "no useful cancel is refused"}
	for _, p := range r.Phases {
		if p.StaleFillShare > mostStaleShare {
			stale.miss("%.2f%% from %v s", 100*p.StaleFillShare, p.StartS)
		}
		if p.UsefulCancels.Refused > 0 {
			cancels.miss("%d from %v s", p.UsefulCancels.Refused, p.StartS)
		}
	}

	memory := Target{Name: "no validator uses over 4 GiB"}
	for _, size := range r.Sizes {
		if size.RSSMiB > mostRSSMiB {
			memory.miss("%d MiB from %d s", size.RSSMiB, size.FromS)
		}
	}

	targets := []Target{stale, cancels, memory}
	if endsCalm {
		targets = append(targets, r.Phases[len(r.Phases)-1].normal())
	}
	return targets
}

// normal does not ask that the load be sustained. The orders that were shed during an overload
// are missing from the book long after it, through no fault of this phase.
func (p *Phase) normal() Target {
	t := Target{Name: "the last phase is normal"}
	if p.FillMS.P99 > normalP99 {
		t.miss("fill p99 %v", p.FillMS.P99)
	}
	if p.CancelMS.P99 > normalP99 {
		t.miss("cancel p99 %v", p.CancelMS.P99)
	}
	if p.AcceptedPerS < leastAccepted*p.OfferedPerS {
		t.miss("%.1f%% accepted", 100*p.AcceptedPerS/p.OfferedPerS)
	}
	return t
}
