// Package collector paces Go's garbage collector for a validator.
//
// By default Go lets garbage grow as large as the live heap, on the assumption
// that a collection costs in proportion to it. Most of a validator's heap is
// the book and retained gossip, which hold no pointers and cost nothing to mark.
// So here garbage may grow only with the part that is scanned.
// journal/validator-cost.md has the measurements.
package collector

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// leastHeadroom is some seconds of garbage at the brief's peak. A small heap
	// gets less, since it never gets more than Go would give it.
	leastHeadroom = 320 << 20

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
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	current, live := defaultPercent, uint64(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-review.C:
		}
		if metrics.Read(heap); heap[0].Value.Uint64() == live {
			continue // no collection since, so the bytes to scan now count garbage too
		}
		live = heap[0].Value.Uint64()
		if next := percent(live, heap[1].Value.Uint64()); worthChanging(current, next) {
			debug.SetGCPercent(next)
			current = next
		}
	}
}

// percent is the GOGC for a live heap of which so many bytes may hold pointers.
func percent(live, scanned uint64) int {
	headroom := max(leastHeadroom, scanned)
	if headroom >= live {
		return defaultPercent
	}
	return int((headroom*100 + live - 1) / live)
}

// worthChanging ignores a drift of under a tenth, since a change stops the world.
func worthChanging(current, next int) bool { return max(next-current, current-next)*10 > current }
