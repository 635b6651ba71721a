package collector

// This file readies, while trading is calm, the memory that a crash will need.
//
// A crash doubles the live heap within seconds. On a virtual machine the first touch of a gigabyte takes seconds of the
// kernel's time, and it is the match that touches it. So a loaded node warms pages in the background, and lets garbage
// fill them. When the live heap grows it takes the garbage's place, and the heap as a whole does not grow.
//
// journal/decisions/matching/warm-before-a-crash.md has the measurements.

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
)

const (
	// A node warms room for the garbage of calmPeriod, so an idle one stays small.
	calmPeriod = 20 * time.Second
	// That is held to mostGarbagePerLive times the live heap.
	mostGarbagePerLive = 4
	// A live heap under warmFrom grows too little in a crash to hold up a block.
	warmFrom = 512 << 20
	// Warming stops once the process holds warmPercent of the memory that it is given. With what an overload adds
	// to the book, outside the heap, that comes to about a quarter.
	warmPercent = 22
	// It also stops while the process uses over busyPercent of its cores.
	busyPercent = 70

	// mostReserved is about the heap that a crash among a million accounts needs.
	mostReserved = 8 << 30
	// warmingStep is one huge page.
	warmingStep = 2 << 20
)

// A reserve is the addresses into which the heap will grow. Go uses the lowest first. The zero reserve is empty.
type reserve struct {
	below   uint64 // the heap's size before the reserve
	start   uintptr
	size    uint64
	warm    uint64 // how much of it, from the start, has memory behind it
	warmest uint64 // the most that has had
}

// warmHeap is the size to which the heap can grow without touching a new page, or 0 if none has been warmed.
func (r *reserve) warmHeap() uint64 {
	if r.warm == 0 {
		return 0
	}
	return r.below + r.warm
}

// wantedHeap is the size for which the load calls, or 0 if the heap is too small to be worth warming.
func (u usage) wantedHeap() uint64 {
	if u.live < warmFrom {
		return 0
	}
	return u.live + min(u.garbage*uint64(calmPeriod/time.Second), mostGarbagePerLive*u.live)
}

// approach warms more of the reserve for the time allowed, until the heap can grow to the size wanted, or no memory is spare.
// Once the load has halved it counts less as warm, so that the heap shrinks and Go gives the pages back.
func (r *reserve) approach(wantedHeap uint64, spare func() uint64, allowed time.Duration) {
	reachedBy := func(heap uint64) uint64 { return min(max(heap, r.below)-r.below, r.size) / warmingStep * warmingStep }
	r.warm = min(r.warm, reachedBy(2*wantedHeap))
	end := reachedBy(wantedHeap)
	if r.warm >= end {
		return
	}
	end = min(end, r.warmest+spare()) // After a short lull the process still holds what was warm before.
	var pacer background.Pacer
	for began := time.Now(); r.warm+warmingStep <= end && time.Since(began) < allowed; {
		pacer.Pause()
		if err := populate(r.start+uintptr(r.warm), warmingStep); err != nil {
			r.size = r.warm // The kernel is too old, or has no memory after all.
			return
		}
		r.warm += warmingStep
		r.warmest = max(r.warmest, r.warm)
	}
}

// A loadMeter follows the process's use of the cores from one review to the next.
type loadMeter struct {
	at   time.Time
	used time.Duration
}

// timeToWarm is how long a review may spend on that. It is nothing while the cores are busy, as in a replay, which needs them more.
func (m *loadMeter) timeToWarm(now time.Time, used time.Duration, cores int) time.Duration {
	last := *m
	*m = loadMeter{now, used}
	if last.at.IsZero() || used-last.used > now.Sub(last.at)*time.Duration(cores)*busyPercent/100 {
		return 0
	}
	return reviewInterval / 2
}

// spareMemory is how much more a node may warm now.
func spareMemory(given uint64) uint64 {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := system.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil || memory.MemTotalBytes == nil {
		return 0
	}
	return spareOf(given, resident(), *memory.MemAvailableBytes, *memory.MemTotalBytes)
}

// spareOf leaves half of the machine's memory available, since nodes that share a machine are each given all of it by default.
func spareOf(given, resident, available, machine uint64) uint64 {
	return min(max(given/100*warmPercent, resident)-resident, max(available, machine/2)-machine/2)
}
