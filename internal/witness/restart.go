package witness

// This file sees that trading resumes with cancel-only blocks after validators have restarted together.
//
// Their books are back from their disks within a second or two. But they have forgotten the gossip that had not
// committed, so they cannot tell that a cut leaves out cancels which a surviving validator holds. So until the chain
// has gone on without it, a validator that has started witnesses only cuts that are late enough to count as a halt.

import (
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A restart knows which cuts were made since this validator started. It is safe for concurrent use.
type restart struct {
	// since is a time that no cut from before the start can have, or that of a cut witnessed since if that is earlier.
	since atomic.Int64
}

func (r *restart) begin(now unit.Time) { r.since.Store(int64(now + maxAhead)) }

// forbids reports whether a cut of that time after parent would resume trading as if nothing had happened.
func (r *restart) forbids(parent *ledger.State, cutTime unit.Time) bool {
	g := parent.Genesis()
	isFirstCut := parent.Time() == unit.TimeOf(g.Time)
	chainWentOn := parent.Time() >= unit.Time(r.since.Load())
	isHalt := cutTime-parent.Time() > g.Rules.HaltGap
	return !isFirstCut && !chainWentOn && !isHalt
}

// witnessed notes that this validator has signed for a cut of that time.
func (r *restart) witnessed(cutTime unit.Time) { r.lowerTo(cutTime) }

// followClock sees that the start is not in the future, as it would be if the clock was ahead then and is right now.
func (r *restart) followClock(now unit.Time) { r.lowerTo(now + maxAhead) }

func (r *restart) lowerTo(t unit.Time) {
	for since := r.since.Load(); int64(t) < since; since = r.since.Load() {
		r.since.CompareAndSwap(since, int64(t))
	}
}
