package report

import "testing"

func TestEachTargetIsMetAtItsLimitAndMissedBeyondIt(t *testing.T) {
	const stale, cancels, memory, normal = 0, 1, 2, 3
	for _, c := range []struct {
		name   string
		change func(*Report)
		missed int
	}{
		{"at the limits", func(*Report) {}, -1},
		{"stale fills", func(r *Report) { r.Phases[0].StaleFillShare = 0.0011 }, stale},
		{"a refused cancel", func(r *Report) { r.Phases[0].UsefulCancels.Refused = 1 }, cancels},
		{"memory", func(r *Report) { r.Sizes[0].RSSMiB++ }, memory},
		{"slow fills", func(r *Report) { r.Phases[1].FillMS.P99 = never }, normal},
		{"slow cancels", func(r *Report) { r.Phases[1].CancelMS.P99++ }, normal},
		{"shedding", func(r *Report) { r.Phases[1].AcceptedPerS-- }, normal},
	} {
		troubled := Phase{StaleFillShare: 0.001, OfferedPerS: 1000, FillMS: Latency{P99: never}}
		calm := Phase{OfferedPerS: 1000, AcceptedPerS: 990, FillMS: Latency{P99: 2000}, CancelMS: Latency{P99: 2000}}
		r := &Report{Phases: []Phase{troubled, calm}, Sizes: []Size{{RSSMiB: 4096}}}
		c.change(r)
		targets := r.targets(true)
		for i := range normal + 1 {
			if missed := len(targets[i].Misses) > 0; missed != (i == c.missed) {
				t.Errorf("%s: %v", c.name, targets[i])
			}
		}
	}
}
