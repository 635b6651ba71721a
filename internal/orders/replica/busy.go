package replica

import (
	"math"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// busyMemory is the time over which a busyGauge averages. A shared host's slow spells last for a few seconds.
const busyMemory = time.Second

// A busyGauge measures the share of recent time that was spent in one activity. It reads no clock, and is safe for concurrent use.
type busyGauge struct {
	mu     sync.Mutex
	isBusy bool
	share  float64
	asOf   time.Time
}

// set notes that the activity has begun or ended.
func (g *busyGauge) set(isBusy bool, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.share, g.isBusy, g.asOf = g.shareAt(now), isBusy, now
}

func (g *busyGauge) read(now time.Time) float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.shareAt(now)
}

func (g *busyGauge) shareAt(now time.Time) float64 {
	kept := math.Exp(-max(now.Sub(g.asOf), 0).Seconds() / busyMemory.Seconds())
	if g.isBusy {
		return g.share*kept + 1 - kept
	}
	return g.share * kept
}

// Strain is the share of the last second or so that the book has spent matching, on the scale of block.Load.Strain.
// Every book matches the same blocks, so this compares the validators' hosts. It waits for no match.
func (r *Replica) Strain() int { return strainOf(r.matching.read(time.Now())) }

// closingWork is the work that takes as long to match as a fill that closes a position unasked. A block has those however
// little it reads. If their time counted against its orders, a wave of liquidations would shed orders that cost little.
const closingWork unit.Work = 5

// A tally adds up the matches of blocks that may trade. It is safe for concurrent use.
type tally struct {
	mu   sync.Mutex
	work unit.Work
	took time.Duration
}

func (all *tally) add(t trial) {
	if t.Header.CancelOnly {
		return
	}
	work := t.work()
	for i := range t.Fills {
		if t.Fills[i].Taker.Order == 0 {
			work += closingWork
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.work, all.took = all.work+work, all.took+t.took
}

// TakeMatched is the work and the time of those since it was last called. It waits for no match.
func (r *Replica) TakeMatched() (work unit.Work, took time.Duration) {
	all := &r.matched
	all.mu.Lock()
	defer all.mu.Unlock()
	work, took = all.work, all.took
	all.work, all.took = 0, 0
	return work, took
}

func strainOf(share float64) int {
	const stepsPerDoubling = 4
	return int(max(math.Round(block.MaxStrain+stepsPerDoubling*math.Log2(share)), 0))
}
