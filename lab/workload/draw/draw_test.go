package draw

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/lab/judge/ideal"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
)

func parse(t *testing.T, seed int64, validators int, scale float64) *workload.Workload {
	t.Helper()
	text := Workload(seed, validators, scale)
	w, err := workload.Parse(text, workload.Overrides{})
	if err != nil {
		t.Fatalf("%v in:\n%s", err, text)
	}
	return w
}

func TestEveryDrawnWorkloadIsValidAndTellsTheStory(t *testing.T) {
	for seed := range int64(200) {
		w := parse(t, seed, []int{4, 7, 13, 60}[seed%4], 0.005)
		if err := (network.Layout{}).Check(w); err != nil || len(w.Warnings()) > 0 {
			t.Errorf("seed %d: error %v, warnings %v", seed, err, w.Warnings())
		}
		if w.Duration() < 90*time.Second || w.Duration() > 120*time.Second {
			t.Errorf("seed %d lasts %v", seed, w.Duration())
		}
		last := len(w.Phases) - 1
		for _, i := range []int{0, last - 1, last} {
			if !w.IsCalm(w.Phases[i]) || !w.Phases[i].Measure {
				t.Errorf("seed %d: phase %d is not calm and measured", seed, i+1)
			}
		}
		for _, p := range w.Phases[1 : last-1] {
			if w.IsCalm(p) {
				t.Errorf("seed %d has no trouble from %v", seed, p.Start)
			}
		}
		checkFaults(t, w)
	}
}

func checkFaults(t *testing.T, w *workload.Workload) {
	t.Helper()
	n := w.Network
	var free time.Duration
	for _, f := range w.Faults {
		struck := f.To - f.From
		halts := (f.Kind == workload.Pause || f.Kind == workload.Crash) && 3*struck >= n.Validators
		if f.At < free || struck == 0 || struck > n.F() && !halts {
			t.Errorf("seed %d: %+v overlaps another, or is neither tolerated nor a halt", w.Seed, f)
		}
		free = f.End()
	}
}

// The format's two checks on a file are estimates. The ideal engine shows that they hold.
func TestCalmHasTheStatedBookAndFills(t *testing.T) {
	for seed := range int64(3) {
		w := parse(t, seed, 4, 0.02)
		w.Phases = w.Phases[:1]
		phases, err := ideal.Run(t.Context(), w)
		if err != nil {
			t.Fatal(err)
		}
		if ratio := float64(phases[0].Resting) / float64(w.Book.RestingOrders); math.Abs(ratio-1) > 0.05 {
			t.Errorf("seed %d: the book has become %.2f times the preload", seed, ratio)
		}
		f := w.Flow
		stated := f.Rate * (f.Mix.IOC + f.Mix.ReduceOnly) * f.CrossShare * (1 + f.TakerSize) * calmSeconds
		if ratio := float64(phases[0].Fills) / stated; ratio < 0.85 || ratio > 1.3 {
			t.Errorf("seed %d: there are %.2f times the stated fills", seed, ratio)
		}
	}
}

func TestTheSeedDecidesTheFile(t *testing.T) {
	if !bytes.Equal(Workload(1, 60, 1), Workload(1, 60, 1)) {
		t.Error("one seed gave two files")
	}
	if parse(t, 1, 4, 0.005).Flow.Rate == parse(t, 2, 4, 0.005).Flow.Rate {
		t.Error("two seeds gave one rate")
	}
}
