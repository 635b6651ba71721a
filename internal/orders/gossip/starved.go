package gossip

// A host is *starved* when other programs leave this validator so little of its cores that messages wait for one.
// Turns are then lost with no liar's help. What defends a turn against liars is more messages and tighter deadlines,
// which on such a host lose the next turn too. So a starved validator does without them, and sends half of its adverts.
// See journal/bug-223-starved-hosts-collapse.md.
//
// A flood of requests can have the validator's own threads wait for each other, and for the kernel's work on the flood's
// packets. Neither counts.

import (
	"runtime"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A host is starved if, over starvationWindow, the validator waited for a core starvedRatio times as long as it ran.
	starvationWindow = unit.Second
	starvedRatio     = 2
	// Waits of under leastStarvedWait in that time hold up nothing, however little an idle validator ran.
	leastStarvedWait = 250 * time.Millisecond
	// It counts as starved for starvedFor after that, since it may only seem better for what it has stopped doing.
	starvedFor = 10 * unit.Second
)

// starvation tells from readings of the processor time whether the host is starved. It reads no clock.
type starvation struct {
	first  cputime.Reading // of the window
	readAt unit.Time
	until  unit.Time
}

// note takes a reading, and reports whether the host counts as starved.
func (s *starvation) note(cpu cputime.Reading, now unit.Time) (isStarved bool) {
	if s.readAt == 0 || now-s.readAt >= starvationWindow {
		if s.readAt != 0 && s.waitedForOthers(cpu, now) {
			s.until = now + starvedFor
		}
		s.first = cpu
		s.readAt = now
	}
	return now < s.until
}

// waitedForOthers reports whether the validator has waited long in this window, while other programs had more of its cores than it did.
func (s *starvation) waitedForOthers(cpu cputime.Reading, now unit.Time) bool {
	used := cpu.Used - s.first.Used
	waited := cpu.Waited - s.first.Waited
	// What the cores did during the reading's lag is not known, so other programs are not taken to have had them.
	known := (now - s.readAt).Duration() - cpu.Lag
	all := known * time.Duration(runtime.NumCPU())
	spare := cpu.Spare - s.first.Spare
	interrupts := cpu.Interrupts - s.first.Interrupts
	usedByOthers := all - used - spare - interrupts
	return waited >= max(starvedRatio*used, leastStarvedWait) && usedByOthers > used
}

// IsStarved reports whether this validator's host has lately been starved.
func (g *Gossip) IsStarved() bool { return g.isStarved.Load() }
