package report

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Resources is what a validator used in a phase.
type Resources struct {
	Cores      float64 `json:"cores"`         // the mean
	RSSMiB     int     `json:"rss_mib"`       // the peak
	ReceivedMB float64 `json:"received_mb_s"` // the mean, in millions of bytes a second
	SentMB     float64 `json:"sent_mb_s"`     // likewise, to other validators
	ServedMB   float64 `json:"served_mb_s"`   // likewise, to clients
}

// addValidators fills in the figures that come from the validators that no fault touched.
func (p *Phase) addValidators(h *history, phase workload.Phase, samples []record.Sample, touched []bool) {
	series := make([][]record.Sample, len(touched))
	lastCurrent := make([]*record.Sample, len(touched)) // it may be from before the phase
	for i, s := range samples {
		at := h.since(s.At)
		if at > phase.End() {
			continue
		}
		if at >= phase.Start {
			series[s.Validator] = append(series[s.Validator], s)
		}
		if hasCurrentBook(s) {
			lastCurrent[s.Validator] = &samples[i]
		}
	}
	validators := h.workload.Network.Validators
	p.ByObserver = map[int]Resources{}
	for observer := validators; observer < len(series); observer++ {
		if !touched[observer] && len(series[observer]) > 0 {
			p.ByObserver[observer] = resourcesOf(series[observer])
			p.Observer.takeWorse(p.ByObserver[observer])
		}
	}
	series = series[:validators]
	p.Stages.addMilestones(series, touched)
	p.Gossip = gossipOf(series, touched)
	p.RestingByValidator = map[int]int{}
	p.ByValidator = map[int]Resources{}
	for v, samples := range series {
		if touched[v] {
			continue
		}
		if last := lastCurrent[v]; last != nil {
			p.RestingByValidator[v] = max(0, int(last.Resting)-h.dust.at(last.BookHeight))
		}
		if len(samples) == 0 || !hasCurrentBook(samples[len(samples)-1]) {
			p.BooksBehind = append(p.BooksBehind, v)
		}
		if len(samples) > 0 {
			p.ByValidator[v] = resourcesOf(samples)
			p.Validator.takeWorse(p.ByValidator[v])
		}
	}
	if counts := slices.Sorted(maps.Values(p.RestingByValidator)); len(counts) > 0 {
		least, most := counts[0], counts[len(counts)-1]
		if p.Resting = least; most-p.IdealResting > p.IdealResting-least {
			p.Resting = most
		}
	}
}

func hasCurrentBook(s record.Sample) bool {
	return s.Up && s.HasBook && s.BookHeight+replayingBehind >= s.Height
}

// resourcesOf is one validator's use over its samples.
func resourcesOf(samples []record.Sample) (r Resources) {
	for _, s := range samples {
		r.RSSMiB = max(r.RSSMiB, int(s.RSS>>20))
	}
	first, last := samples[0], samples[len(samples)-1]
	if seconds := (last.At - first.At).Duration().Seconds(); seconds > 0 {
		r.Cores = round((last.CPU-first.CPU).Seconds()/seconds, 3)
		r.ReceivedMB = round(float64(last.Received-first.Received)/1e6/seconds, 3)
		r.SentMB = round(float64(last.Sent-first.Sent)/1e6/seconds, 3)
		r.ServedMB = round(float64(last.Served-first.Served)/1e6/seconds, 3)
	}
	return r
}

// takeWorse raises each figure of r to the other's.
func (r *Resources) takeWorse(other Resources) {
	r.Cores = max(r.Cores, other.Cores)
	r.RSSMiB = max(r.RSSMiB, other.RSSMiB)
	r.ReceivedMB = max(r.ReceivedMB, other.ReceivedMB)
	r.SentMB = max(r.SentMB, other.SentMB)
	r.ServedMB = max(r.ServedMB, other.ServedMB)
}

// A dustCount follows the resting orders of floods, which must not count in a book's size.
type dustCount struct {
	resting map[dustOrder]bool
	changes map[unit.Height]int
	resets  []unit.Height
}

type dustOrder struct {
	account unit.Address
	id      unit.ID
}

func newDustCount() dustCount {
	return dustCount{resting: map[dustOrder]bool{}, changes: map[unit.Height]int{}}
}

func (d *dustCount) commit(header *block.Header) {
	if header.Reset {
		d.resets = append(d.resets, header.Height)
	}
}

func (d *dustCount) add(height unit.Height, s *block.Statement) {
	for _, outcome := range s.Outcomes {
		switch order := (dustOrder{s.Account, outcome.ID}); {
		case outcome.Status == block.Resting:
			d.resting[order] = true
			d.changes[height]++
		case d.resting[order]:
			delete(d.resting, order)
			d.changes[height]--
		}
	}
}

// at is how many rest after the block at height.
func (d *dustCount) at(height unit.Height) (count int) {
	for ; height > 0 && !slices.Contains(d.resets, height); height-- {
		count += d.changes[height]
	}
	return count
}
