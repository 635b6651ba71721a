package hosts

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// clockPeriod is the time for which only the quickest reading of a clock is kept, since that is the surest.
const clockPeriod = 30 * unit.Second

// withReading takes in a machine's answer to a question that was asked at some time, and took so long.
func withReading(readings []record.ClockReading, asked time.Time, took time.Duration, answer unit.Time) []record.ClockReading {
	at := unit.TimeOf(asked.Add(took / 2))
	r := record.ClockReading{At: at, Ahead: answer - at, RoundTrip: unit.Time(took.Microseconds())}
	last := len(readings) - 1
	if last < 0 || readings[last].At/clockPeriod != at/clockPeriod {
		return append(readings, r)
	}
	if r.RoundTrip < readings[last].RoundTrip {
		readings[last] = r
	}
	return readings
}

// allClocks is what the watcher has learnt of every machine's clock.
func (w *watcher) allClocks() record.Clocks {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := record.Clocks{HostOf: make([]int, w.me.workload.Network.Nodes())}
	numbers := map[*machine]int{}
	for i, m := range w.me.machines {
		numbers[m] = i
		c.Readings = append(c.Readings, slices.Clone(w.clocks[m]))
		for _, v := range m.validators {
			c.HostOf[v] = i
		}
	}
	for _, m := range w.me.shardOf {
		c.ClientOf = append(c.ClientOf, numbers[m])
	}
	return c
}
