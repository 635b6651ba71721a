package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/link"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// unsupported says why the lab cannot inject a kind of fault.
var unsupported = map[workload.FaultKind]string{
	workload.PowerLoss: "it has no way yet to drop the writes that a validator did not sync",
}

// Check names everything in w that a Network cannot honour, but for the kinds of
// fault that are done from outside.
func Check(w *workload.Workload, outside ...workload.FaultKind) error {
	var problems []error
	for i, f := range w.Faults {
		if why, ok := unsupported[f.Kind]; ok && !slices.Contains(outside, f.Kind) {
			problems = append(problems, fmt.Errorf("fault %d: the lab cannot inject %q: %s", i+1, f.Kind, why))
		}
		if f.Kind == workload.Lie && !hasAccomplices(w, f) {
			problems = append(problems, fmt.Errorf("fault %d: liars need two traders of each form that they lie about, and two native ones; see accounts.eip712_share", i+1))
		}
	}
	for a, row := range w.Network.RTT {
		for b, rtt := range row[:a] {
			if rtt != w.Network.RTT[b][a] {
				problems = append(problems, fmt.Errorf("network.rtt_ms gives two round trips between %s and %s",
					w.Network.Regions[a], w.Network.Regions[b]))
			}
		}
	}
	return errors.Join(problems...)
}

// hasAccomplices reports whether there are accounts to trade for the liars of f.
func hasAccomplices(w *workload.Workload, f workload.Fault) bool {
	byForm := map[bool]int{}
	for _, a := range w.Traders() {
		byForm[a.Wallet]++
	}
	return (byForm[false] >= 2 || byForm[true] == 0) && (byForm[true] >= 2 || !slices.ContainsFunc(f.Behaviours, workload.Behaviour.OfRequests))
}

// A condition is all that is wrong with the network at one time. Faults may
// overlap, so the lab works out the whole of it at each change.
type condition struct {
	validators []ailments
	partitions [][]int // the slice of each
}

type ailments struct {
	down, paused bool
	disk         harm
	gossip       link.Fault
}

func conditionAt(w *workload.Workload, order []int, t time.Duration) condition {
	c := condition{validators: make([]ailments, w.Network.Nodes())}
	for _, f := range w.Faults {
		if !inForce(w, f, t) {
			continue
		}
		if f.Kind == workload.Partition {
			c.partitions = append(c.partitions, f.Slice(order))
		}
		for _, v := range f.Slice(order) {
			switch a := &c.validators[v]; f.Kind {
			case workload.Crash:
				a.down = true
			case workload.LostCheckpoint:
				a.down, a.disk = true, max(a.disk, checkpointless)
			case workload.LostBook:
				a.down, a.disk = true, max(a.disk, bookless)
			case workload.Wipe:
				a.down, a.disk = true, wiped
			case workload.OldDisk:
				a.down, a.disk = true, max(a.disk, aged)
			case workload.DamagedDisk:
				a.down, a.disk = true, max(a.disk, garbled)
			case workload.Pause:
				a.paused = true
			case workload.GossipDelay:
				a.gossip.Delay = max(a.gossip.Delay, f.Delay)
			case workload.GossipCut:
				a.gossip.Cut = true
			}
		}
	}
	return c
}

func inForce(w *workload.Workload, f workload.Fault, t time.Duration) bool {
	return f.From < f.To && f.At <= t && t < min(f.End(), w.Duration())
}

// on is the condition's effect on one relay.
func (c condition) on(h hop) (fault link.Fault) {
	h.port %= ofHeir
	if h.port == ordersPort {
		fault = c.validators[h.to].gossip
	}
	for _, slice := range c.partitions {
		fault.Cut = fault.Cut || slices.Contains(peerPorts, h.port) && parts(slice, h.from, h.to)
	}
	return fault
}

// changes lists the times at which the condition may change. The last is the run's end.
func changes(w *workload.Workload) []time.Duration {
	times := []time.Duration{w.Duration()}
	for _, f := range w.Faults {
		times = append(times, min(f.At, w.Duration()), min(f.End(), w.Duration()))
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// FaultOrder is the list that faults cut their slices from, if the chain is at height at time 0.
func FaultOrder(w *workload.Workload, g *genesis.Genesis, height unit.Height) []int {
	if w.Network.FaultOrder == "address" {
		g = &genesis.Genesis{Validators: g.Validators} // with no draw, turns go by address
	}
	return w.FaultOrder(proposers(g, height+1))
}

func (n *Network) injectFaults(ctx context.Context, zero time.Time, order []int) error {
	w := n.Workload
	n.log.FaultOrder = order
	for _, f := range w.Faults {
		n.log.Faults = append(n.log.Faults, record.Fault{Kind: f.Kind, Validators: f.Slice(order)})
	}
	plan := &conspiracy{workload: w, order: order, zero: zero, overtime: map[int]time.Time{}}
	if err := n.brief(ctx, plan); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	endLie := func(fault int) { group.Go(func() error { return n.finishLie(ctx, plan, fault) }) }
	group.Go(func() error { return n.followSchedule(ctx, zero, order, endLie) })
	return group.Wait()
}

// followSchedule begins and ends each fault on time, but leaves the end of a lie to endLie.
func (n *Network) followSchedule(ctx context.Context, zero time.Time, order []int, endLie func(fault int)) error {
	w := n.Workload
	isOver := make([]bool, len(w.Faults))
	times := changes(w)
	for n.resumes() && len(times) > 1 && times[1] <= time.Since(zero) {
		times = times[1:] // a fault that is over must not strike again
	}
	if err := n.backUp(); err != nil {
		return err
	}
	for _, t := range times {
		if watch.Sleep(ctx, time.Until(zero.Add(t))) != nil {
			return context.Cause(ctx)
		}
		if i := slices.IndexFunc(w.Faults, func(f workload.Fault) bool { return f.AtBoundary && f.At == t }); i >= 0 {
			if err := n.awaitBoundary(ctx, zero.Add(w.Faults[i].End()), order); err != nil {
				return fmt.Errorf("fault %d: %w", i+1, err)
			}
		}
		before := unit.TimeOf(time.Now())
		if err := n.impose(conditionAt(w, order, t)); err != nil {
			return err
		}
		for i, f := range w.Faults {
			switch applied := &n.log.Faults[i]; {
			case f.From == f.To && f.At == t:
				n.Say("%s is skipped: its slice of %d validators is empty", f.Kind, w.Network.Validators)
			case inForce(w, f, t) && applied.Began == 0:
				applied.Began = unit.TimeOf(time.Now())
				n.Say("%s begins on %s %v", f.Kind, struckBy(w, f), applied.Validators)
			case !inForce(w, f, t) && !isOver[i] && applied.Began != 0:
				isOver[i] = true
				if f.Kind == workload.Lie {
					endLie(i)
					continue
				}
				applied.Ended = before
				n.Say("%s ends on %s %v", f.Kind, struckBy(w, f), applied.Validators)
			}
		}
	}
	return nil
}

// awaitBoundary returns as soon as a validator has the last block before a pending charter. It asks the last
// in the fault order, which is the least likely to be a liar.
func (n *Network) awaitBoundary(ctx context.Context, deadline time.Time, order []int) error {
	const pause = 5 * time.Millisecond
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	asked, begins := n.validators[order[len(order)-1]], uint64(0)
	for watch.Sleep(ctx, pause) == nil {
		status, err := asked.api.GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{}))
		if err != nil {
			continue
		}
		if begins = cmp.Or(begins, status.Msg.PendingHeight); begins != 0 && status.Msg.Height+1 >= begins {
			n.Say("the chain is at height %d, and a charter begins at %d", status.Msg.Height, begins)
			return nil
		}
	}
	return errors.New("no charter began while it was due")
}

func struckBy(w *workload.Workload, f workload.Fault) string {
	if w.Network.IsObserver(f.From) {
		return "observers"
	}
	return "validators"
}

// backUp saves the disks that a fault will later restore.
func (n *Network) backUp() error {
	return n.each(func(v *validator) error {
		if n.willAge(v) {
			return v.backUp()
		}
		return nil
	})
}

func (n *Network) willAge(v *validator) bool {
	for i := range n.log.Faults {
		if f := &n.log.Faults[i]; f.Kind == workload.OldDisk && slices.Contains(f.Validators, v.index) {
			return true
		}
	}
	return false
}

// impose brings every link and process into condition c.
func (n *Network) impose(c condition) error {
	n.imposing.Lock()
	defer n.imposing.Unlock()
	n.imposed = c
	if err := n.setLinks(); err != nil {
		return err
	}
	return n.each(func(v *validator) error {
		a := c.validators[v.index]
		if v.heir == nil {
			return v.suffer(a)
		}
		return errors.Join(v.suffer(a), v.heir.suffer(ailments{down: a.down, paused: a.paused}))
	})
}

// setLinks needs n.imposing.
func (n *Network) setLinks() error {
	faults := make([]link.Fault, len(n.wiring.hops))
	for i, h := range n.wiring.hops {
		faults[i] = n.imposed.on(h)
		if h.port == apiPort && n.wiring.heirs[h.to] != nil && n.validators[h.to].isHeir() {
			faults[i].Detour = n.wiring.own(h.to, apiPort+ofHeir)
		}
	}
	return n.relays.SetFaults(faults)
}

// proposers lists validators of equal power in the order that they are due to
// propose, starting at height. Once any has been passed over, the order is right but may begin elsewhere.
func proposers(g *genesis.Genesis, height unit.Height) []int {
	turns := g.Turns() // of heights 1 to n, which then repeat
	first := int(height-1) % len(turns)
	return slices.Concat(turns[first:], turns[:first])
}
