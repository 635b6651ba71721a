// Package garbage stands in for Go's own pacing of collections in a simulation.
package garbage

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// Collect collects only while every other goroutine waits, so that the order in which they run
// does not depend on the collector. It never returns.
func Collect(awaitIdle func()) {
	const every = 256 << 20
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var collectedAt uint64
	for range time.Tick(20 * time.Millisecond) {
		awaitIdle()
		metrics.Read(allocated)
		if total := allocated[0].Value.Uint64(); total > collectedAt+every {
			collectedAt = total
			runtime.GC()
		}
	}
}
