package network

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/run/liar"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// liars lists the validators that lie at some time, given the fault order.
func liars(w *workload.Workload, order []int) (all []int) {
	for _, f := range w.Faults {
		if f.Kind == workload.Lie {
			all = append(all, f.Slice(order)...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// mayLie reports whether a validator must run as a liar from the start. The proposers'
// order is known only at time 0, so with that fault order any may be chosen.
func mayLie(w *workload.Workload, v int) bool {
	all := liars(w, w.FaultOrder(nil))
	return slices.Contains(all, v) || len(all) > 0 && w.Network.OrdersFaultsLate() && !w.Network.IsObserver(v)
}

// pardoned lists the validators that keep their turns to propose, whatever they do with them.
//
// A liar may get only one turn before it must rest. So if there are few liars for their lies, nobody rests. Many liars
// may all be resting too, if they have lately been down. Then one of them is pardoned for each lie.
func (n *Network) pardoned() (validators []int) {
	w := n.Workload
	order := w.FaultOrder(nil)
	for _, f := range w.Faults {
		liars, turns := f.Slice(order), liar.TurnsFor(f.Behaviours)
		struckThem := func(earlier workload.Fault) bool {
			return earlier.Kind == workload.Crash && earlier.At < f.At && slices.Equal(earlier.Slice(order), liars)
		}
		switch {
		case n.RestLiars || f.Kind != workload.Lie || len(liars) == 0:
		case len(liars) <= 2*turns:
			return order
		case slices.ContainsFunc(w.Faults, struckThem):
			validators = append(validators, liars[:turns]...)
		}
	}
	return validators
}

func overrun(w *workload.Workload) bool { return len(liars(w, w.FaultOrder(nil))) > w.Network.F() }

// patienceAfterLoad is short if liars may have left validators on a branch that never grows.
func (n *Network) patienceAfterLoad() time.Duration {
	if overrun(n.Workload) {
		return min(n.Patience, 10*time.Second)
	}
	return n.Patience
}

// exited fails the run. With more liars than the network tolerates it does so only at the
// end: a validator should stop on finding that the chain has gone wrong, and it is started
// again when the faults next change, so that the checker gets to see its blocks.
func (n *Network) exited(err error) {
	if overrun(n.Workload) {
		n.Say("%v", err)
		n.firstExit.CompareAndSwap(nil, &err)
	} else {
		n.Fail(err)
	}
}

// seatsOf lists the seats of some nodes' founders, and then those of their heirs.
func seatsOf(w *workload.Workload, nodes []int) []int {
	seats := slices.Clone(nodes)
	for i, node := range w.Replaced() {
		if slices.Contains(nodes, node) {
			seats = append(seats, w.Network.Validators+i)
		}
	}
	return seats
}

// brief tells each liar when it is to lie, how, and with whom.
func (n *Network) brief(ctx context.Context, order []int, zero time.Time) error {
	w := n.Workload
	if len(n.pardoned()) > 0 {
		n.Say("some or all proposers never rest in this run, so that every lie can be told; pass --rest-liars to measure what lies really cost")
	}
	plot := &liar.Plot{Seed: w.Seed}
	for _, f := range w.Faults {
		if f.Kind == workload.Lie {
			plot.Spells = append(plot.Spells, liar.Spell{
				From: zero.Add(f.At), Until: zero.Add(min(f.End(), w.Duration())),
				Liars: seatsOf(w, f.Slice(order)), Behaviours: f.Behaviours, Delay: f.Delay,
			})
		}
	}
	if err := n.startHeirs(plot); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return n.each(func(v *validator) error {
		if !slices.Contains(liars(w, order), v.index) || n.resumes() { // after a restart it has the plot on disk
			return nil
		}
		return liar.Brief(ctx, n.client, "http://"+n.wiring.local(v.index, adminPort).String(), plot)
	})
}
