package witness

// Until floors bind, this file sees that trading resumes with cancel-only blocks after validators have restarted together.
//
// Their books are back from their disks within a second or two. But they have forgotten the gossip that had not
// committed, so they cannot tell that a cut leaves out cancels which a surviving validator holds. So until the chain
// has gone on without it, a validator that has started witnesses only cuts that are late enough to count as a halt.

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A restart knows which cuts were made since this validator started. It is safe for concurrent use.
type restart struct {
	began        atomic.Pointer[time.Time] // only its monotonic reading is used
	startedAt    atomic.Int64              // by the wall clock as it is now
	firstWitness atomic.Int64              // the time of the earliest cut witnessed since
}

func (r *restart) begin(now unit.Time) {
	began := time.Now()
	r.began.Store(&began)
	r.startedAt.Store(int64(now))
	r.firstWitness.Store(math.MaxInt64)
}

// since is a time that no cut from before the start can have, or that of a cut witnessed since if that is earlier.
func (r *restart) since() unit.Time {
	return min(unit.Time(r.startedAt.Load())+maxAhead, unit.Time(r.firstWitness.Load()))
}

// forbids reports whether a cut of that time after parent would resume trading as if nothing had happened.
func (r *restart) forbids(parent *ledger.State, cutTime unit.Time) bool {
	g := parent.Genesis()
	isFirstCut := parent.Time() == unit.TimeOf(g.Time)
	chainWentOn := parent.Time() >= r.since()
	isHalt := cutTime-parent.Time() > g.Rules.HaltGap
	// Among slow blocks, reports from before the restart could make the gap pass for another of those.
	mayPassForSlow := parent.NextGapMayBeSlow() && cutTime <= unit.Time(r.startedAt.Load())+budget.FreshReportAge
	return !isFirstCut && !chainWentOn && (!isHalt || mayPassForSlow)
}

// restartForbids is forbids for the block after head. Floors outlive a restart, so it forbids nothing where they bind.
func (s *Service) restartForbids(head voter.Head, cutTime unit.Time) bool {
	return !hasFloors(head) && s.restart.forbids(head.State, cutTime)
}

// witnessed notes that this validator has witnessed a cut of that time.
func (r *restart) witnessed(cutTime unit.Time) {
	for first := r.firstWitness.Load(); int64(cutTime) < first; first = r.firstWitness.Load() {
		r.firstWitness.CompareAndSwap(first, int64(cutTime))
	}
}

// followClock dates the start afresh, since the wall clock may have been wrong then. If it was ahead, the validator
// would wait for the chain to get there. If it was behind, every old cut would seem to have come after the start.
func (r *restart) followClock() {
	now := time.Now()
	uptime := now.Sub(*r.began.Load())
	r.startedAt.Store(int64(unit.TimeOf(now.Add(-uptime))))
}
