package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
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

// addCrossing takes a crossing IOC's first fill.
func (t *tally) addCrossing(h *history, a straggler, d *record.Delivery) {
	held := h.since(d.At)
	t.fillLatency.add(held - a.scheduled)
	h.timeline.at(a.scheduled).fillLatency.add(held - a.scheduled)
	a.took = held - a.scheduled
	a.height = d.Height
	a.toldBy = d.Validator
	t.stragglers.addFilled(a)
	h.crossings = append(h.crossings, record.Crossing{
		Account: uint32(a.account.Number), AccountKey: a.account.key, ID: a.id,
		Scheduled: a.scheduled, Sent: a.sentAt(), Held: held, Height: d.Height, ToldBy: d.Validator,
	})
	if cut, ok := h.cuts[d.Height]; ok {
		t.toCut, t.fromCut, t.crossings = t.toCut+cut-a.scheduled, t.fromCut+held-cut, t.crossings+1
	}
}

func (t *tally) stages() Stages {
	return Stages{ToCut: meanMS(t.toCut, t.crossings), FromCut: meanMS(t.fromCut, t.crossings)}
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
