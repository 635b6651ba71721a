package play

import (
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Progress is how far a player has got. Counts are totals so far, and leave out floods.
type Progress struct {
	Running bool // the preload is over
	// Preloaded is how many of the preload's orders have an outcome or were refused.
	Preloaded int
	// Sent and Refused count messages, the preload's included.
	Sent, Refused int
	Fills         int // held by their takers
	Failovers     int
	Height        unit.Height   // the highest that any client has verified
	FillLatency   time.Duration // of the crossing IOC that filled last
	Lateness      time.Duration // of the last request, behind its schedule
}

// Progress returns the counts so far.
func (p *Player) Progress() Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	progress := p.progress
	progress.Height, _ = p.prover.head()
	return progress
}

func (p Progress) String() string {
	if !p.Running {
		return fmt.Sprintf("height %d, preload: %d sent, %d answered, %d refused", p.Height, p.Sent, p.Preloaded, p.Refused)
	}
	return fmt.Sprintf("height %d, %d sent (%d ms late), %d refused, %d fills (the last in %d ms), %d failovers",
		p.Height, p.Sent, p.Lateness.Milliseconds(), p.Refused, p.Fills, p.FillLatency.Milliseconds(), p.Failovers)
}
