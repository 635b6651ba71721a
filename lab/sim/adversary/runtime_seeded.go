//go:build seeded

package main

import (
	"net"
	"os"
	"os/signal"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
)

// These exist only in the runtime as lab/sim/builder edits it.
var (
	// simulate runs f on a simulated clock. The seed decides all that would be random, math/rand included.
	simulate = runtime.Simulate
	// setMeter has the bytes that this goroutine allocates added to a counter, and those of all that it starts.
	setMeter = runtime.SetMeter
	// currentMeter is that counter, or nil. It also tells which process a goroutine belongs to.
	currentMeter = runtime.Meter
	// awaitIdle returns when every other goroutine is waiting.
	awaitIdle = runtime.AwaitIdle
	// swapClock sets by how many nanoseconds this goroutine's wall clock is ahead, and those of all that it starts.
	swapClock = runtime.SwapClock
)

// These exist only in the engine as lab/sim/builder edits it.
var (
	// minSketched is the size of body from which a proposer sends a sketch.
	minSketched = &engine.SimulatedMinOmitted
	// maxDirect is the upload beyond which it sends its block through relays.
	maxDirect = &engine.SimulatedMaxDirectBytes
)

// replaceSystem has the standard library call the world in place of the operating system.
func replaceSystem(w *world) {
	net.SimulatedDial = w.dial
	net.SimulatedListen = w.listen
	os.SimulatedSync = w.sync
	os.SimulatedRename = w.noteRename
	vfs.Default = fullSyncs{vfs.Default}
	replica.SimulatedMatch = w.matching
	lane.SimulatedBatch = w.judge.Sealed
	signal.Ignoring = true
	runtime.SteadyClock = true
}
