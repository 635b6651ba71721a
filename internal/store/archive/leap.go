package archive

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A leapWatch notices when the wall clock gains on the monotonic one by more than its tolerance.
type leapWatch struct {
	tolerance time.Duration

	// These are the last readings.
	wall   unit.Time
	uptime time.Duration

	hasLeapt bool
	leaptAt  time.Duration // the uptime at the last leap
}

func (w *leapWatch) observe(wall unit.Time, uptime time.Duration) {
	gained := (wall - w.wall).Duration() - (uptime - w.uptime)
	if w.wall != 0 && gained > w.tolerance {
		w.hasLeapt = true
		w.leaptAt = uptime
	}
	w.wall = wall
	w.uptime = uptime
}

// leaptWithin reports whether the last leap came less than that long before the last reading.
func (w *leapWatch) leaptWithin(span time.Duration) bool {
	return w.hasLeapt && w.uptime-w.leaptAt < span
}
