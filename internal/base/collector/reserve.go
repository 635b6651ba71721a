package collector

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
)

// This file turns spare memory into fewer collections. A match takes two or three times as long during one.
//
// The heap must not simply be let grow. On a virtual machine the first touch of a page can cost more than a
// collection would, and it is the match that touches it. So pages are warmed in the background first.
//
// journal/decisions/consensus/the-calm-tail.md has the measurements.

const (
	// With calmPeriod between them, collections take under 1% of the time at the design peak.
	calmPeriod = 20 * time.Second
	// The garbage of that period is held to mostGarbagePerLive times the live heap, so a small node stays small.
	mostGarbagePerLive = 3
	// A live heap under warmFrom is collected too quickly to hold up a block, and its pages would cost more than they save.
	warmFrom = 512 << 20

	// mostReserved is twice the heap that the design peak needs.
	mostReserved = 8 << 30
	// Pages are warmed warmingStep at a time, which is one huge page, and at most warmedPerReview of them in a review.
	warmingStep     = 2 << 20
	warmedPerReview = 32 << 20
)

// A reserve is the addresses into which the heap will grow. Go uses the lowest first. The zero reserve is empty.
type reserve struct {
	start uintptr
	size  uint64
	warm  uint64 // how much of it, from the start, has memory behind it
}

// calmHeap is the size at which the heap would be collected once in a calmPeriod, or 0 if it is too small to need that.
func (u usage) calmHeap() uint64 {
	if u.live < warmFrom {
		return 0
	}
	return u.live + min(u.garbage*uint64(calmPeriod/time.Second), mostGarbagePerLive*u.live)
}

// approach warms more of the reserve for the time allowed, if less than wanted is warm and there is memory to spare.
// Once the load has halved it counts less as warm, so that the heap shrinks and Go gives the pages back.
func (r *reserve) approach(wanted uint64, hasSpare func() bool, allowed time.Duration) {
	r.warm = min(r.warm, 2*wanted/warmingStep*warmingStep)
	end := min(wanted, r.size, r.warm+warmedPerReview)
	if r.warm+warmingStep > end || !hasSpare() {
		return
	}
	var pacer background.Pacer
	for began := time.Now(); r.warm+warmingStep <= end && time.Since(began) < allowed; r.warm += warmingStep {
		pacer.Pause()
		if err := populate(r.start+uintptr(r.warm), warmingStep); err != nil {
			r.size = r.warm // The kernel is too old, or has no memory after all.
			return
		}
	}
}

// hasMemoryToSpare reports whether half of what the node is given is unused, and half of the machine's memory too.
// Nodes that share a machine are each given all of it by default.
func hasMemoryToSpare(given uint64) bool {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	memory, err := system.Meminfo()
	if err != nil || memory.MemAvailable == nil || memory.MemTotal == nil {
		return false
	}
	return resident() < given/2 && *memory.MemAvailable > *memory.MemTotal/2
}
