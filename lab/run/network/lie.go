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

// pardonsLiars reports whether the liars keep their turns to propose whatever they do with them.
func (n *Network) pardonsLiars() bool {
	w := n.Workload
	return !n.RestLiars && slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
		return f.Kind == workload.Lie && liar.NeedMoreTurns(len(f.Slice(w.FaultOrder(nil))), f.Behaviours)
	})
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
	if n.pardonsLiars() {
		n.Say("no proposer rests in this run, so that a few liars can tell many lies; pass --rest-liars to measure what lies really cost")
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
