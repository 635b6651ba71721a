package gossip

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// leastSuspension is well over what the two clocks differ by between two readings while the machine runs.
const leastSuspension = 50 * unit.Millisecond

// A stopwatch dates floors and cuts. The monotonic clock stands still while the machine is suspended, and old floors
// would then pass for young ones. So time that only the wall clock has seen counts too. If that clock was merely set
// forward, floors seem older than they are, which costs at most one refused cut.
type stopwatch struct {
	started time.Time

	mu        sync.Mutex
	lead      unit.Time // of the wall clock over the monotonic one since the start, at the last reading
	suspended unit.Time
}

func (s *stopwatch) now() floor.Instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	return s.read(span(now.Sub(s.started)), unit.TimeOf(now)-unit.TimeOf(s.started))
}

// read is given the time since the start by each clock.
func (s *stopwatch) read(monotonic, wall unit.Time) floor.Instant {
	lead := wall - monotonic
	if lead-s.lead > leastSuspension {
		s.suspended += lead - s.lead
	}
	s.lead = lead
	return floor.Instant(monotonic + s.suspended)
}
