// Package collector paces Go's garbage collector for a validator.
//
// By default Go lets garbage grow as large as the live heap, on the assumption
// that a collection costs in proportion to it. Most of a validator's heap is
// the book and retained gossip, which hold no pointers and cost nothing to mark.
// So here garbage may grow only with the part that is scanned, and with the load.
// journal/validator-cost.md has the measurements.
package collector

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// leastHeadroom is some seconds of garbage at the design peak. A small heap
	// gets less, since it never gets more than Go would give it.
	leastHeadroom = 320 << 20
	// Beyond that load, it is leastPeriod of garbage, so that collecting takes no
	// more CPU just when there is none to spare. That earns at most mostHeadroom.
	leastPeriod  = 3 * time.Second
	mostHeadroom = 1 << 30
	// Load earns no headroom beyond a heap of roomyHeap, and pointers then earn only half as much. The book's
	// orders and the database take another GiB outside the heap, and pages that the heap has once touched seldom
	// go back to the system. So that aims at 4 GiB. It does not bound the live heap.
	roomyHeap = 2304 << 20

	// hugeFrom is the live heap from which it is worth asking for huge pages.
	hugeFrom = 128 << 20

	defaultPercent = 100
	reviewInterval = time.Second
)

// Pace sets the whole process's GOGC until ctx ends. It returns at once if the
// operator has set GOGC. A GOMEMLIMIT applies as well.
func Pace(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultPercent)
	review := time.NewTicker(reviewInterval)
	defer review.Stop()
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocated, rate uint64 // in all, and lately in each reviewInterval
	current, live := defaultPercent, uint64(0)
	goHuge := sync.OnceFunc(func() {
		preferHugePages()
		metrics.Read(heap) // what that allocated is no sign of load
		allocated = heap[2].Value.Uint64()
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-review.C:
		}
		metrics.Read(heap)
		rate, allocated = (3*rate+heap[2].Value.Uint64()-allocated)/4, heap[2].Value.Uint64()
		if heap[0].Value.Uint64() == live {
			continue // no collection since, so the bytes to scan now count garbage too
		}
		if live = heap[0].Value.Uint64(); live >= hugeFrom {
			goHuge()
		}
		if next := percent(live, heap[1].Value.Uint64(), rate); worthChanging(current, next) {
			debug.SetGCPercent(next)
			current = next
		}
	}
}

// percent is the GOGC for a live heap of which so many bytes may hold
// pointers, when rate bytes are allocated in each reviewInterval.
func percent(live, scanned, rate uint64) int {
	roomLeft := roomyHeap - min(live, roomyHeap)
	forLoad := min(rate*uint64(leastPeriod/reviewInterval), mostHeadroom)
	wanted := max(scanned, forLoad)
	headroom := max(leastHeadroom, scanned/2, min(wanted, roomLeft))
	if headroom >= live {
		return defaultPercent
	}
	return int((headroom*100 + live - 1) / live)
}

// worthChanging ignores a drift of under a tenth, since a change stops the world.
func worthChanging(current, next int) bool { return max(next-current, current-next)*10 > current }
