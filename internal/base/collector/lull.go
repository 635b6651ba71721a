package collector

// Go begins a collection when an allocation passes a mark, and so most often in the middle of a match, which then takes
// two or three times as long. This file begins it a little sooner, when a match has just ended and the cores stand idle.
//
// journal/decisions/operations/collecting-between-matches.md has the measurements.

import (
	"context"
	"runtime"
	"runtime/metrics"
)

// A collection is due once garbage has filled duePercent of its room. Go's own mark is at about 90.
const duePercent = 75

var lulls = make(chan struct{})

// Lull says that a block's work is done, and that the next block's has not begun. It never waits.
func Lull() {
	select {
	case lulls <- struct{}{}:
	default:
	}
}

func collectInLulls(ctx context.Context) {
	var s schedule
	for {
		select {
		case <-ctx.Done():
			return
		case <-lulls:
		}
		if s.isDue(readProgress()) {
			go runtime.GC() // It returns long after the collection has ended, which the next lulls must see.
		}
	}
}

// A progress is how far the program and the collector have come.
type progress struct {
	allocated   uint64 // bytes, in all
	room        uint64 // for garbage, from the last collection to the end of the next
	collections uint64 // that have ended
	pauses      uint64 // of the whole program; each collection begins with one
}

func readProgress() progress {
	v := values(allocatedMetric, "/gc/heap/goal:bytes", liveMetric, "/gc/cycles/total:gc-cycles")
	p := progress{allocated: v[0], room: max(v[1], v[2]) - v[2], collections: v[3]}
	pauses := []metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}}
	metrics.Read(pauses)
	for _, count := range pauses[0].Value.Float64Histogram().Counts {
		p.pauses += count
	}
	return p
}

// A schedule chooses the lulls in which to collect.
type schedule struct {
	last      progress // at the last lull
	garbageAt uint64   // what had been allocated by the lull before the last collection ended
	hasBegun  bool     // the next collection, here or by Go
}

// isDue is called in each lull. It is never true during a collection, since runtime.GC would add a second.
func (s *schedule) isDue(now progress) bool {
	last := s.last
	s.last = now
	if now.collections != last.collections {
		s.garbageAt, s.hasBegun = last.allocated, false
		return false
	}
	if s.hasBegun = s.hasBegun || now.pauses != last.pauses; s.hasBegun {
		return false
	}
	s.hasBegun = now.allocated-s.garbageAt >= now.room/100*duePercent
	return s.hasBegun
}
