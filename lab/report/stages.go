package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Stages is where the mean fill's time goes, in ms. ToCut and FromCut add up to
// the mean fill latency, and the milestones divide them further.
type Stages struct {
	ToCut   float64 `json:"to_cut"`   // from a crossing IOC's scheduled send to the cut of its block
	FromCut float64 `json:"from_cut"` // from there to its client holding the fill
	// Milestones are the validators' own means, over those that no fault touched.
	Milestones []Milestone `json:"milestones"`
}

// Milestone is the mean time to one of the validators' milestones.
type Milestone struct {
	Name string  `json:"name"`
	Mean float64 `json:"mean"`
}

func (s Stages) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f to the cut, %.0f from it;", s.ToCut, s.FromCut)
	for _, m := range s.Milestones {
		fmt.Fprintf(&text, " %s %.0f", m.Name, m.Mean)
	}
	return text.String()
}

// A crossing is a crossing IOC that filled.
type crossing struct {
	height          unit.Height
	scheduled, held time.Duration
}

func (t *tally) stages(h *history) Stages {
	var to, from time.Duration
	var count int64
	for _, c := range t.crossings {
		if cut, ok := h.cuts[c.height]; ok {
			to, from, count = to+cut-c.scheduled, from+c.held-cut, count+1
		}
	}
	return Stages{ToCut: meanMS(to, count), FromCut: meanMS(from, count)}
}

// addMilestones takes the difference between each validator's first and last sample.
func (s *Stages) addMilestones(series [][]record.Sample, touched []bool) {
	var sums []record.Milestone
	for v, samples := range series {
		if touched[v] || len(samples) == 0 {
			continue
		}
		first, last := samples[0].Milestones, samples[len(samples)-1].Milestones
		for i := range min(len(first), len(last)) {
			if i == len(sums) {
				sums = append(sums, record.Milestone{Name: last[i].Name})
			}
			sums[i].Count += last[i].Count - first[i].Count
			sums[i].Total += last[i].Total - first[i].Total
		}
	}
	for _, sum := range sums {
		s.Milestones = append(s.Milestones, Milestone{sum.Name, meanMS(sum.Total.Duration(), sum.Count)})
	}
}

func meanMS(total time.Duration, count int64) float64 {
	return round(total.Seconds()*1000/float64(max(count, 1)), 1)
}
