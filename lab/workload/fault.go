package workload

import (
	"cmp"
	"slices"
	"time"
)

// FaultKind is the kind key of a [[fault]].
type FaultKind string

// The kinds of fault.
const (
	Crash       FaultKind = "crash"
	PowerLoss   FaultKind = "power_loss"
	Wipe        FaultKind = "wipe"
	Pause       FaultKind = "pause"
	Partition   FaultKind = "partition"
	GossipDelay FaultKind = "gossip_delay"
	GossipCut   FaultKind = "gossip_cut"
	Lie         FaultKind = "lie"

	// These extend the format.
	OldDisk        FaultKind = "old_disk"
	DamagedDisk    FaultKind = "damaged_disk"
	LostBook       FaultKind = "lost_book"
	LostCheckpoint FaultKind = "lost_checkpoint"
)

// HarmsDisk reports whether a fault of this kind takes from a disk what had been synced to it.
func (k FaultKind) HarmsDisk() bool {
	return slices.Contains([]FaultKind{Wipe, OldDisk, DamagedDisk, LostBook, LostCheckpoint}, k)
}

// Fault is one [[fault]] of the file.
type Fault struct {
	Kind         FaultKind
	At, Duration time.Duration
	// From and To bound the fault's positions in the fault order, To excluded.
	// They are equal for an empty slice, which a run must skip and report.
	From, To   int
	Delay      time.Duration // of GossipDelay, and of a Lie that is slow or hides cancels
	Behaviours []Behaviour   // of a Lie
	// AtBoundary holds the fault back from its time until a pending charter is about to begin. Its end stays. It extends the format.
	AtBoundary bool
}

// End is the instant at which the fault is lifted. It may be after the run.
func (f Fault) End() time.Duration { return f.At + f.Duration }

// Slice picks the fault's validators from the result of Workload.FaultOrder.
func (f Fault) Slice(order []int) []int { return slices.Clone(order[f.From:f.To]) }

// FaultOrder is the list of validators that faults cut their slices from. proposers
// lists every validator in the order they are due to propose at time 0 (for "address",
// if the genesis had no draw); it is nil if that cannot be known. Any observers follow the validators.
func (w *Workload) FaultOrder(proposers []int) []int {
	validators := w.random("fault order").Perm(w.Network.Validators)
	observers := w.random("fault order of observers").Perm(w.Network.Observers)
	for i := range observers {
		observers[i] += w.Network.Validators
	}
	if w.Network.OrdersFaultsLate() && len(proposers) == len(validators) {
		validators = proposers
	}
	return slices.Concat(w.sortForFaults(validators), w.sortForFaults(observers))
}

func (w *Workload) sortForFaults(order []int) []int {
	switch w.Network.FaultOrder {
	case "region":
		region := w.Network.RegionOf
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(region[a], region[b]) })
	case "busiest":
		accounts := make([]int, w.Network.Nodes())
		for _, a := range w.Traders() {
			accounts[a.Validators[0]]++
		}
		// A validator that observers follow is as busy as all those that take their blocks from it.
		for observer := w.Network.Validators; observer < len(accounts); observer++ {
			accounts[w.Network.Upstreams(observer)[0]] += accounts[observer]
		}
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(accounts[b], accounts[a]) })
	}
	return order
}

// Touched reports, for each node, whether any fault acts on it during the phase.
func (w *Workload) Touched(p Phase, order []int) []bool {
	touched := make([]bool, w.Network.Nodes())
	for _, f := range w.Faults {
		if f.At < p.End() && p.Start < f.End() {
			for _, v := range f.Slice(order) {
				touched[v] = true
			}
		}
	}
	return touched
}

func (w *Workload) readFault(t *table) Fault {
	defer t.done()
	t.require("kind", "duration_s")
	f := Fault{
		Kind: FaultKind(t.choice("kind", "",
			"crash", "power_loss", "wipe", "pause", "partition", "gossip_delay", "gossip_cut", "lie",
			"old_disk", "damaged_disk", "lost_book", "lost_checkpoint")),
		At:       w.readStart(t),
		Duration: t.duration("duration_s", 0, length),

		AtBoundary: get(t, "at_boundary", false, "true or false"),
	}
	if t.has("of_observers") {
		f.From, f.To = w.readObserverSlice(t, f.Kind)
	} else {
		f.From, f.To = w.readSlice(t)
	}
	switch f.Kind {
	case GossipDelay:
		f.Delay = t.duration("delay_ms", 3*time.Second, nonNegative)
	case Lie:
		f.Delay = t.duration("delay_ms", 800*time.Millisecond, nonNegative)
		f.Behaviours = list(t, "behaviours", nil, func(v any) Behaviour { return Behaviour(t.toChoice("behaviours", v, behaviourNames())) })
		if len(f.Behaviours) == 0 {
			t.fail("behaviours", "at least one is required")
		}
	}
	return f
}

func (w *Workload) readSlice(t *table) (from, to int) {
	if t.has("of_f") == t.has("of_n") {
		t.fail("of_f", "give exactly one of of_f and of_n")
	}
	// A share of f may pass 1: that is how a file asks for more faults than are tolerated.
	ofF, ofN := t.span("of_f", Range{}, nonNegative), t.span("of_n", Range{}, fraction)
	f, n := float64(w.Network.F()), float64(w.Network.Validators)
	from, to = floor(ofF.Low*f)+floor(ofN.Low*n), floor(ofF.High*f)+floor(ofN.High*n)
	if to > w.Network.Validators {
		t.fail("of_f", "reaches past the last of %d validators", w.Network.Validators)
	}
	return from, to
}
