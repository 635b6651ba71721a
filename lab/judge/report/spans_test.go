package report

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
)

func TestATimeWithoutAFillCountsWholeInEachPhaseThatItOverlaps(t *testing.T) {
	s := newScript(t)
	for _, ms := range []int{9_000, 11_000, 17_000, 24_000, 29_000} {
		s.fill(ms+600, s.rest(ms-400), s.cross(ms))
	}
	for _, p := range s.phases() {
		if p.LongestWithoutFillMS != 7_000 {
			t.Errorf("from %v s the longest time without a fill is %v ms", p.StartS, p.LongestWithoutFillMS)
		}
	}
}

func TestSpansLeaveOutTheOnsetOfAFault(t *testing.T) {
	for file, want := range map[string]struct {
		phase    int
		from, to float64
	}{
		"down-and-lagging": {1, 30, 60},
		"faults-at-peak":   {4, 190, 210},
		"stalling-liars":   {1, 120, 180},
	} {
		w, err := workload.Load("../../../workloads/"+file+".toml", workload.Overrides{Scale: 0.002})
		if err != nil {
			t.Fatal(err)
		}
		h := &history{workload: w, timeline: newTimeline(w.Duration())}
		for at := time.Duration(0); at < w.Duration(); at += time.Second {
			h.timeline.at(at).fillLatency.add(at / 1000) // a millisecond more in each second
			h.timeline.at(at).cancelLatency.add((w.Duration() - at) / 1000)
		}
		spans := h.spans(w.Phases[want.phase])
		if len(spans) != 1 {
			t.Fatalf("%s has the spans %v", file, spans)
		}
		s := spans[0]
		if s.StartS != want.from || s.FillMS.Max != Millis(want.to-1) || s.CancelMS.Max != Millis(w.Duration().Seconds()-want.from) {
			t.Errorf("%s has the span %v", file, s)
		}
	}
}
