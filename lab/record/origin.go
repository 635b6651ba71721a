package record

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Origin says what produced a record, so that two runs can be compared fairly.
type Origin struct {
	// Commits has the commit that the validator's binary was built from, or several if the machines
	// differ. A commit ends in "+modified" if the working tree differed from it.
	Commits []string `json:"commits"`
	// Settings has the lines given with --set, and the variables of the Go runtime that validators inherited.
	Settings   []string    `json:"settings"`
	Machines   []Machine   `json:"machines"`
	RoundTrips []RoundTrip `json:"round_trips"`
	// LiarsPardoned says that no proposer rested, whatever it did with its turns.
	LiarsPardoned bool `json:"liars_pardoned,omitempty"`
}

// Machine says how large and how fast one machine is.
type Machine struct {
	Name  string `json:"name"`
	Cores int    `json:"cores"`
	// WorkMS is the time that one core took for a fixed piece of work, just before the run.
	WorkMS float64 `json:"work_ms"`
}

// RoundTrip is the shortest of a few requests to the validators of a region. From is a region
// if the run was on one machine, and otherwise the machine that asked.
type RoundTrip struct {
	From string  `json:"from"`
	To   string  `json:"to"`
	MS   float64 `json:"ms"`
}

// Add takes in another machine's part.
func (o *Origin) Add(other Origin) {
	o.Commits = union(o.Commits, other.Commits)
	o.Settings = union(o.Settings, other.Settings)
	o.LiarsPardoned = o.LiarsPardoned || other.LiarsPardoned
	o.Machines = append(o.Machines, other.Machines...)
	o.RoundTrips = append(o.RoundTrips, other.RoundTrips...)
}

func union(a, b []string) []string {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// String gives the ranges of the figures, in a few indented lines.
func (o Origin) String() string {
	var cores, work, trips []float64
	for _, m := range o.Machines {
		cores = append(cores, float64(m.Cores))
		work = append(work, m.WorkMS)
	}
	for _, trip := range o.RoundTrips {
		trips = append(trips, trip.MS)
	}
	var b strings.Builder
	fmt.Fprintf(&b, "  commit %s\n", cmp.Or(strings.Join(o.Commits, ", "), "unknown"))
	fmt.Fprintf(&b, "  settings: %s\n", cmp.Or(strings.Join(o.Settings, ", "), "all default"))
	fmt.Fprintf(&b, "  machines: %d; cores %s; fixed work %s ms\n", len(o.Machines), spread(cores), spread(work))
	fmt.Fprintf(&b, "  round trips: %s ms\n", spread(trips))
	if o.LiarsPardoned {
		b.WriteString("  LIARS PARDONED: no proposer rested, which is harsher than a real network; --rest-liars measures what lies really cost\n")
	}
	return b.String()
}

func spread(values []float64) string {
	if len(values) == 0 {
		return "unknown"
	}
	slices.Sort(values)
	least, most := values[0], values[len(values)-1]
	if least == most {
		return fmt.Sprintf("%.0f", least)
	}
	return fmt.Sprintf("%.0f to %.0f (median %.0f)", least, most, values[len(values)/2])
}
