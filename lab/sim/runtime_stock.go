//go:build !seeded

package main

import "github.com/halyard-exchange/halyard/protocol/unit"

// See runtime_seeded.go. Without it, the simulator refuses to run.
var (
	snapshotPeriod *unit.Height
	simulate       func(seed uint64, f func())
	swapClock      func(clock func() int64) (old func() int64)
)
