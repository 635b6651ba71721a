package main

import (
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// A censorship has the liars propose cuts that leave out some honest lanes. It is the one lie that is
// not made on the wire, because such a cut must be built on the last one to be worth anything.
type censorship struct {
	lanes []*machine
	stall time.Duration // before the cut is chosen, so that more is left out of it
	// skipsRuns has a cut pass over the rest of such a lane's run, once a later one has begun.
	skipsRuns bool
}

// A censor stands between a liar's witness round and its lanes.
type censor struct {
	witness.Lanes
	plot *plot
	liar *machine
}

func (p *process) tapLanes(lanes witness.Lanes) witness.Lanes {
	if !p.liar {
		return lanes
	}
	return censor{lanes, p.plot, p.machine}
}

// Judge passes any cut, so that liars match and vote for each other's.
func (censor) Judge(_, _ block.Cut, _ lane.Credits) error { return nil }

// heedsFloors reports whether the liar behaves as far as floors go. Otherwise it proposes and votes for cuts below them.
func (c censor) heedsFloors() bool {
	isWasting := c.plot.row.readsNothing()
	return !isWasting && (c.plot.act == nil || c.plot.act.censors == nil)
}

func (c censor) FloorsAt(then floor.Instant) block.Cut {
	if !c.heedsFloors() {
		return nil
	}
	return c.Lanes.FloorsAt(then)
}

func (c censor) Claimed(power int64) block.Cut {
	if !c.heedsFloors() {
		return nil
	}
	return c.Lanes.Claimed(power)
}

func (c censor) PassesAssured(from, to block.Cut, credits lane.Credits) bool {
	return !c.plot.siege.isOn() && c.Lanes.PassesAssured(from, to, credits)
}

func (c censor) Fallback(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	if c.plot.row.readsNothing() {
		return from
	}
	if c.plot.siege.isOn() {
		return c.Choose(from, credits, room)
	}
	return c.Lanes.Fallback(from, credits, room)
}

func (c censor) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	if c.plot.row.readsNothing() {
		c.plot.row.awaitLastMoment(c.liar)
		return from
	}
	a := c.plot.act
	if a == nil || a.censors == nil {
		return c.Lanes.Choose(from, credits, room)
	}
	time.Sleep(a.censors.stall)
	allowed := slices.Clone(credits)
	for _, m := range a.censors.lanes {
		if int(m.id) < len(allowed) { // A newcomer has no lane until its decree commits.
			allowed[m.id] = 0
		}
	}
	cut := c.Lanes.Choose(from, allowed, room)
	for _, m := range a.censors.lanes {
		if a.censors.skipsRuns {
			pastRun := slices.Clone(from)
			pastRun[m.id].Number = math.MaxUint64
			if tip := c.Lanes.Choose(pastRun, credits, room)[m.id]; tip != pastRun[m.id] {
				cut[m.id] = tip
			}
		}
	}
	c.plot.count("cuts censored")
	return cut
}
