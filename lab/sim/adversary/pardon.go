package main

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/skip"
)

// A pardoner lets liars keep their turns to propose, in the acts that ask for that.
//
// A liar that is caught or late loses its turns for minutes, so in a small network the liars would try two or three
// blocks in a whole seed. In a large one there are more liars, and each is back in time. No promise may rest on that
// penalty, and so validators here go on as if it had run out.
type pardoner struct {
	engine.Monitor
	plot *plot
}

func (p *process) tapMonitor(monitor engine.Monitor) engine.Monitor {
	p.monitor = monitor
	return pardoner{monitor, p.plot}
}

// Awaiting lets spoilers know whose turn it is.
func (p pardoner) Awaiting(proposer int, height uint64, waited time.Duration) time.Duration {
	if r := p.plot.row; r != nil && r.spoilers != nil {
		r.spoilers.awaiting(proposer)
	}
	return p.Monitor.Awaiting(proposer, height, waited)
}

func (p pardoner) Tally(proposer int, left func(validator int) bool) skip.Tally {
	tally := p.Monitor.Tally(proposer, left)
	if a := p.plot.act; a == nil || !a.pardoned || !p.plot.machines[proposer].liar {
		return tally
	}
	tally.Suspecting = 0
	tally.SuspectingOrLeft = powerOf(p.plot.those(func(m *machine) bool { return left(int(m.id)) }))
	return tally
}
