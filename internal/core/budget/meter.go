package budget

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// meterWindow is the least time over which a Meter takes a sample. It spans several blocks.
	meterWindow = unit.Second
	// A stage that is busy for less than one part in lightShare of the time mostly pays
	// fixed costs, which say little of what it could do.
	lightShare = 5
	// A sample counts as at most maxRise times the capacity, so that one freak is soon forgotten.
	maxRise = 4
)

// A Meter measures the capacity of one stage of a validator, such as matching: the work that
// it did, divided by the time for which it was busy. Whatever makes work dearer, be it fills,
// liquidations or a busy machine, lowers the capacity. The zero Meter is ready for use.
type Meter struct {
	// These describe the sample that is being taken.
	began unit.Time
	work  unit.Work
	busy  unit.Time

	capacity  unit.Work
	ceiling   unit.Work // of the capacity, or 0 if there is none
	hasWorked bool
}

// Observe notes that the stage was busy with some work.
func (m *Meter) Observe(work unit.Work, busy unit.Time) {
	m.work += work
	m.busy += busy
	m.hasWorked = m.hasWorked || work > 0
}

// Capacity is the work that the stage could do in a second.
func (m *Meter) Capacity(now unit.Time) unit.Work {
	if m.capacity == 0 {
		m.capacity = DesignCapacity
	}
	if m.began == 0 || m.began > now { // The clock may have been set back.
		m.began = now
	}
	elapsed := now - m.began
	if elapsed < meterWindow {
		return m.capacity
	}
	sample := min(m.work.PerSecond(m.busy), maxRise*m.capacity)
	lightlyLoaded := m.busy*lightShare < elapsed
	switch {
	case m.work == 0: // there was no block, as in a halt
	case !lightlyLoaded || sample > m.capacity:
		m.capacity = max((2*m.capacity+sample)/3, 1)
	case m.capacity < DesignCapacity:
		// Under a light load there is no telling whether what slowed the stage has passed.
		m.capacity += m.capacity/32 + 1
	}
	if m.ceiling > 0 {
		m.capacity = min(m.capacity, m.ceiling)
	}
	*m = Meter{began: now, capacity: m.capacity, ceiling: m.ceiling, hasWorked: m.hasWorked}
	return m.capacity
}
