package main

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// A censorship has the liars propose cuts that leave out some honest lanes. It is the one lie that is
// not made on the wire, because such a cut must be built on the last one to be worth anything.
type censorship struct {
	lanes []*machine
	stall time.Duration // before the cut is chosen, so that more is left out of it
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

func (c censor) Fallback(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	if c.plot.row != nil && c.plot.row.waste != framing {
		return from
	}
	return c.Lanes.Fallback(from, credits, room)
}

func (c censor) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	if c.plot.row != nil && c.plot.row.waste != framing {
		c.plot.row.awaitLastMoment(c.liar)
		return from
	}
	a := c.plot.act
	if a == nil || a.censors == nil {
		return c.Lanes.Choose(from, credits, room)
	}
	time.Sleep(a.censors.stall)
	cut := c.Lanes.Choose(from, credits, room)
	for _, m := range a.censors.lanes {
		if int(m.id) < len(cut) { // A newcomer has no lane until its decree commits.
			cut[m.id] = from[m.id]
		}
	}
	c.plot.count("cuts censored")
	return cut
}
