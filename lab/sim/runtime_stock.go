//go:build !seeded

package main

// See runtime_seeded.go. Without it, the simulator refuses to run.
var (
	simulate  func(seed uint64, f func())
	swapClock func(clock func() int64) (old func() int64)
)
