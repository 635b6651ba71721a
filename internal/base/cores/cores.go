// Package cores says how many goroutines heavy work may use, and keeps threads to spare for all else.
//
// Go runs GOMAXPROCS goroutines at once, and has no priorities. While a match and the checking of signatures fill those
// places, a vote that arrives is not even read for up to 10 ms. With more places than cores it is read at once, because
// the kernel prefers a thread that has been asleep to one that has been running.
//
// journal/decisions/consensus/fill-latency.md has the measurements.
package cores

import (
	"runtime"
	"sync/atomic"
)

// spareThreads is one for consensus, and one for the connections that feed it.
const spareThreads = 2

var spare atomic.Int64

// Count is how many cores the process has. Work that is split among goroutines is sized by it.
func Count() int { return max(runtime.GOMAXPROCS(0)-int(spare.Load()), 1) }

// AddSpareThreads raises GOMAXPROCS above Count, for the rest of the process's life.
func AddSpareThreads() {
	if spare.CompareAndSwap(0, spareThreads) {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareThreads)
	}
}
