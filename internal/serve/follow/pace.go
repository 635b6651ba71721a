package follow

import (
	"time"
)

const (
	// A block is late if it is applied over lateAfter after its votes. They take about 150 ms to go round the world.
	lateAfter = 600 * time.Millisecond
	// Delays are judged once in each paceWindow, which spans several blocks.
	paceWindow = 2 * time.Second
	// An observer that is catching up must gain leastGain in each window.
	leastGain = paceWindow / 4
)

// A pace tells an upstream that holds blocks back from one that is helping the observer to catch up.
type pace struct {
	began       time.Time     // the present window
	blocks      int           // in that window
	late        int           // of those
	first, last time.Duration // the delays of the block before them, if there was one, and of the newest
	continues   bool          // there was an earlier window
}

func newPace(now time.Time) *pace { return &pace{began: now} }

// tooSlow notes a block. It reports true at the end of a window in which most blocks were late,
// unless they were becoming less so.
func (p *pace) tooSlow(voted, now time.Time) bool {
	p.last = now.Sub(voted)
	if p.blocks == 0 && !p.continues {
		p.first = p.last
	}
	p.blocks++
	if p.last > lateAfter {
		p.late++
	}
	if now.Sub(p.began) < paceWindow {
		return false
	}
	slow := 2*p.late > p.blocks && p.first-p.last < leastGain
	*p = pace{began: now, first: p.last, continues: true}
	return slow
}
