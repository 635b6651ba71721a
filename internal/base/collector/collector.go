// Package collector sizes Go's garbage collector for a node, by its load and by the memory that it is given.
//
// By default Go lets garbage grow as large as the live heap, on the assumption that a collection costs in proportion
// to it. Most of a validator's heap is the book and retained gossip, which hold no pointers and cost nothing to mark.
// So here garbage may grow only with the part that is scanned, and with the load.
//
// Within the memory given, collections come sooner as room runs out, but never so often as to take the cores from
// trading. A node that needs more than it was given goes beyond it and says so, since collecting could not help.
//
// Memory that is plainly spare is warmed ahead of a crash, and makes collections rarer until then; see reserve.go.
//
// journal/decisions/operations/collector-by-memory.md has the measurements.
package collector

import (
	"context"
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/base/cputime"
)

const (
	// usualHeadroom is for a light load. A small heap
	// gets less, since it never gets more than Go would give it.
	usualHeadroom = 320 << 20
	// Beyond that load, it is usualPeriod of garbage, so that collecting takes no more CPU just when there is none to spare.
	usualPeriod = 6 * time.Second
	// Beyond largeHeadroom it is half of the live heap at most, since new pages cost more than the collections that they spare.
	largeHeadroom = 1536 << 20
	// However short memory is, there is room for leastHeadroom of garbage, and for half as much as must be scanned.
	leastHeadroom = 128 << 20
	// One part in slackParts of the memory is kept for what grows between two reviews, and for the kernel's buffers.
	slackParts = 16
	// hugeFrom is the live heap from which it is worth asking for huge pages.
	hugeFrom = 128 << 20

	// GOGC is changed once it is wrong by one part in driftParts.
	driftParts = 10

	defaultPercent = 100
	reviewInterval = 250 * time.Millisecond
	// The rate of allocation is averaged over about rateReviews reviews.
	rateReviews = 16
)

// Given is the memory that a node may use, in bytes: what its operator has stated, or with 0 what
// its cgroup allows, or else all that the machine has. It is 0 if none of those is known.
func Given(stated uint64) uint64 {
	if stated > 0 {
		return stated
	}
	machine, _ := memlimit.FromSystem()
	if allowed, err := memlimit.FromCgroup(); err == nil && (machine == 0 || allowed < machine) {
		return allowed
	}
	return machine
}

// Pace sets the whole process's GOGC and memory limit until ctx ends, to keep it within so many bytes.
// With 0 it sets no limit. It leaves alone each of GOGC and GOMEMLIMIT that the operator has set.
func Pace(ctx context.Context, given uint64, logger *slog.Logger) {
	setsPercent := os.Getenv("GOGC") == ""
	setsLimit := os.Getenv("GOMEMLIMIT") == "" && given > 0
	if setsPercent {
		defer debug.SetGCPercent(defaultPercent)
		go collectInLulls(ctx)
	}
	if setsLimit {
		defer debug.SetMemoryLimit(math.MaxInt64)
	}
	review := time.NewTicker(reviewInterval)
	defer review.Stop()
	var m meter
	var room reserve
	var load loadMeter
	goHuge := sync.OnceFunc(func() {
		room = newReserve(given)
		m.skip() // what that allocated is no sign of load
	})
	warning := rate.Sometimes{Interval: time.Minute}
	currentPercent, currentLimit := uint64(defaultPercent), uint64(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-review.C:
		}
		u := m.read()
		if u.live >= hugeFrom {
			goHuge()
		}
		u.warm = room.warmHeap()
		// Each change stops the world, so a small drift is ignored.
		if next := u.percent(); setsPercent && distance(next, currentPercent) > currentPercent/driftParts {
			debug.SetGCPercent(int(next))
			currentPercent = next
		}
		if !setsLimit {
			continue
		}
		next, fits := u.limit(given)
		if distance(next, currentLimit) > leastHeadroom/4 {
			debug.SetMemoryLimit(int64(next))
			currentLimit = next
		}
		if !fits {
			warning.Do(func() {
				logger.Warn("this node is short of memory", "given_mib", given>>20, "needed_mib", (next+u.outside)>>20)
			})
		}
		if setsPercent {
			room.approach(u.wantedHeap(), func() uint64 { return spareMemory(given) }, load.timeToWarm(time.Now(), cputime.Used(), cores.Count()))
		}
	}
}

func distance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

// A usage is how the process uses memory, in bytes.
type usage struct {
	live    uint64 // in the heap, at the last collection
	scanned uint64 // the part of that which may hold pointers
	garbage uint64 // made in a second, lately
	runtime uint64 // Go's stacks and tables, and the gaps between objects
	outside uint64 // resident, and unknown to Go: the book's orders, the databases' tables and the program
	warm    uint64 // what the heap can grow to without touching a new page
}

// percent is the GOGC that suits the load, if memory allows.
func (u usage) percent() uint64 {
	headroom := max(usualHeadroom, u.scanned, u.garbage*uint64(usualPeriod/time.Second))
	if u.live == 0 {
		return defaultPercent
	}
	// A part is kept back, since GOGC is not corrected for a small drift.
	warmRoom := (max(u.warm, u.live) - u.live) / driftParts * (driftParts - 1)
	headroom = max(min(headroom, u.live, max(largeHeadroom, u.live/2)), warmRoom)
	return (headroom*100 + u.live - 1) / u.live
}

// limit is the most memory that Go may hold, and whether the process then fits in what it is given.
//
// A fixed limit would not do. As a backlog brought the live heap up to it, Go would collect
// without pause, on up to half of the cores, and so make the backlog grow.
func (u usage) limit(given uint64) (limit uint64, fits bool) {
	least := u.live + u.runtime + max(leastHeadroom, u.scanned/2)
	usable := given - given/slackParts
	return max(least, usable-min(u.outside, usable)), least+u.outside <= given
}

// A meter reads the usage once in each reviewInterval.
type meter struct {
	usage
	allocated uint64 // in all
}

const (
	allocatedMetric = "/gc/heap/allocs:bytes"
	liveMetric      = "/gc/heap/live:bytes"
)

// skip leaves what has been allocated since the last reading out of the rate.
func (m *meter) skip() { m.allocated = value(allocatedMetric) }

func (m *meter) read() usage {
	allocated := value(allocatedMetric)
	perSecond := (allocated - m.allocated) * uint64(time.Second/reviewInterval)
	m.garbage = ((rateReviews-1)*m.garbage + perSecond) / rateReviews
	m.allocated = allocated

	// Until the next collection, the bytes to scan count garbage too.
	if live := value(liveMetric); live != m.live {
		m.live = live
		m.scanned = value("/gc/scan/heap:bytes")
	}

	const classes = "/memory/classes/"
	c := values(classes+"total:bytes", classes+"heap/released:bytes", classes+"heap/objects:bytes", classes+"heap/free:bytes")
	held := c[0] - c[1]
	m.runtime = held - c[2] - c[3]
	m.outside = max(resident(), held) - held
	return m.usage
}

func value(name string) uint64 { return values(name)[0] }

// values reads some of the runtime's metrics at one moment.
func values(names ...string) []uint64 {
	samples := make([]metrics.Sample, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	read := make([]uint64, len(names))
	for i := range samples {
		read[i] = samples[i].Value.Uint64()
	}
	return read
}

// resident is the process's resident memory, or 0 if the system does not say.
func resident() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	pages, err := self.Statm()
	if err != nil {
		return 0
	}
	return pages.ResidentBytes()
}
