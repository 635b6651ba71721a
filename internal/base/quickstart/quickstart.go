// Package quickstart puts off a process's first garbage collection. A command imports it for that effect alone.
//
// The libraries in the halyard binary allocate 5 MB as they initialise, and Go first collects at 4 MB. That
// collection would take a fifth of the start of every command. This package imports next to nothing,
// so Go initialises it long before that point.
package quickstart

import (
	"runtime/debug"
	"time"
)

const (
	// grace is long enough for a command to send its order, and too short for much garbage to be made.
	grace = 100 * time.Millisecond

	collectorOff = -1
)

func init() { time.AfterFunc(grace, suspend()) }

// suspend turns the collector off until resume is called. A setting that the program has made meanwhile stands.
func suspend() (resume func()) {
	usual := debug.SetGCPercent(collectorOff)
	return func() {
		if chosen := debug.SetGCPercent(usual); chosen != collectorOff {
			debug.SetGCPercent(chosen)
		}
	}
}
