package network

import (
	"context"
	"slices"
	"sync"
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
func (c *Config) pardonsLiars() bool {
	w := c.Workload
	return !c.RestLiars && slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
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

// A conspiracy is the times and members of a run's lie faults.
type conspiracy struct {
	workload *workload.Workload
	order    []int
	zero     time.Time

	mu       sync.Mutex        // is held from a change of overtime until the liars have been told
	overtime map[int]time.Time // the ends that were put off, by the fault's place in the workload
}

// plot is what the liars must be told.
func (c *conspiracy) plot() *liar.Plot {
	w := c.workload
	plot := &liar.Plot{Seed: w.Seed}
	for i, f := range w.Faults {
		if f.Kind != workload.Lie {
			continue
		}
		until, isPutOff := c.overtime[i]
		if !isPutOff {
			until = c.zero.Add(min(f.End(), w.Duration()))
		}
		plot.Spells = append(plot.Spells, liar.Spell{
			From: c.zero.Add(f.At), Until: until,
			Liars: seatsOf(w, f.Slice(c.order)), Behaviours: f.Behaviours, Delay: f.Delay,
		})
	}
	return plot
}

// brief tells each liar when it is to lie, how, and with whom.
func (n *Network) brief(ctx context.Context, c *conspiracy) error {
	if n.pardonsLiars() {
		n.Say("no proposer rests in this run, so that a few liars can tell many lies; pass --rest-liars to measure what lies really cost")
	}
	if err := n.startHeirs(c.plot()); err != nil || n.resumes() { // after a restart a liar has the plot on disk
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return n.tellPlot(ctx, c)
}

func (n *Network) tellPlot(ctx context.Context, c *conspiracy) error {
	plot := c.plot()
	return n.each(func(v *validator) error {
		if !slices.Contains(liars(c.workload, c.order), v.index) {
			return nil
		}
		admin := n.wiring.local(v.index, adminPort)
		if v.isHeir() {
			admin = n.wiring.own(v.index, adminPort+ofHeir)
		}
		return liar.Brief(ctx, n.client, "http://"+admin.String(), plot)
	})
}
