//go:build !seeded

package main

// With Go's own runtime the adversary compiles, so that it can be vetted and tested, but runs no seed.
var (
	simulate     func(seed uint64, f func())
	setMeter     func(*uint64)
	currentMeter func() *uint64
	awaitIdle    func()
	swapClock    func(func() int64) func() int64
	minSketched  *int
	maxDirect    *int64
)

func replaceSystem(w *world) {
	_ = []any{w.dial, w.listen, w.sync, w.noteRename, w.matching, fullSyncs{}}
}
