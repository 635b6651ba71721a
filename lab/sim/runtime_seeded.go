//go:build seeded

package main

import (
	"runtime"

	"github.com/halyard-exchange/halyard/internal/catchup/booksync"
)

// snapshotPeriod exists only in booksync as ./builder edits it.
var snapshotPeriod = &booksync.SimulatedPeriod

// These exist only in the runtime as ./builder edits it.
var (
	// simulate runs f on a simulated clock. The seed decides all that would be
	// random, math/rand included.
	simulate = runtime.Simulate
	// swapClock sets what this goroutine, and those that it starts, call for
	// their clock's error in nanoseconds. Nil is the true clock.
	swapClock = runtime.SwapClock
)
