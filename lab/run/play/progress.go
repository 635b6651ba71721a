package play

import (
	"cmp"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Progress is how far a player has got. Counts are totals so far, and leave out floods.
type Progress struct {
	Running bool // the preload is over
	// Preloaded is how many of the preload's orders have an outcome or were refused.
	Preloaded int
	// Failure says why a connection last failed in the preload, if any did.
	Failure string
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
	progress.Lateness = time.Duration(p.lateness.Load())
	return progress
}

// Add takes in the progress of another player of the same run, keeping the worse of each time.
func (p *Progress) Add(other Progress) {
	p.Running, p.Height = p.Running || other.Running, max(p.Height, other.Height)
	p.Preloaded, p.Sent, p.Refused = p.Preloaded+other.Preloaded, p.Sent+other.Sent, p.Refused+other.Refused
	p.Failure = cmp.Or(p.Failure, other.Failure)
	p.Fills, p.Failovers = p.Fills+other.Fills, p.Failovers+other.Failovers
	p.FillLatency, p.Lateness = max(p.FillLatency, other.FillLatency), max(p.Lateness, other.Lateness)
}

func (p Progress) String() string {
	if !p.Running {
		text := fmt.Sprintf("height %d, preload: %d sent, %d answered, %d refused", p.Height, p.Sent, p.Preloaded, p.Refused)
		if p.Failure != "" {
			text += "; connected again to " + p.Failure
		}
		return text
	}
	return fmt.Sprintf("height %d, %d sent (%d ms late), %d refused, %d fills (the last in %d ms), %d failovers",
		p.Height, p.Sent, p.Lateness.Milliseconds(), p.Refused, p.Fills, p.FillLatency.Milliseconds(), p.Failovers)
}
