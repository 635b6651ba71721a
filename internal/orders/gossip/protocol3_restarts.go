package gossip

// Each run of a validator begins an incarnation of its lane, and a block reads only one incarnation. So after many
// restarts in a halt, what the lane takes now waits one block for each of them. This file finds out when that may be so.
// Nothing on the validator's disk can rule that out, since the disk may have been wiped or put back from a copy.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// skipRunsAfter leaves time for peers whose lanes do not wait to carry a cancel, which drops no order.
const skipRunsAfter = 2 * lane.LevelTolerance

// WaitsBehindRestarts reports whether whole incarnations from earlier runs may have to commit before this run's batches.
// That is so from every start until a block has read this run's incarnation.
func (p *Publisher) WaitsBehindRestarts() bool { return !p.runIsReached.Load() }

// reviewRestarts is given the ledger's tip in this validator's lane. It needs the lock.
func (p *Publisher) reviewRestarts(committed block.Tip) {
	p.runIsReached.Store(committed.Incarnation == p.writer.Incarnation())
}

// StartAfter is where this validator's cut begins to read each lane. That is from, unless blocks are held up for cancels
// which wait behind earlier runs. If they do so in every lane, no cut of those runs can commit. So it then passes over them.
func (g *Gossip) StartAfter(from block.Cut) block.Cut {
	if !g.objectsBehindRestarts() {
		return from
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	start := slices.Clone(from)
	for origin := range unit.Validator(min(len(from), len(g.peers))) {
		if head, _ := g.store.Head(origin); head.Incarnation > from[origin].Incarnation {
			start[origin] = block.Tip{Incarnation: head.Incarnation}
		}
	}
	return start
}

// objectsBehindRestarts reports whether this validator has long objected for cancels that no block may be able to reach
// in its lane. Nobody objects to a cancel-only block, so one of those reads the earlier runs.
func (p *Publisher) objectsBehindRestarts() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	hasLasted := func(r *recalledEntry) bool {
		lasted := time.Since(r.objectedAt)
		return skipRunsAfter.Duration() < lasted && lasted < longestObjection
	}
	return p.WaitsBehindRestarts() && !p.queue.Halted(unit.TimeOf(time.Now())) && slices.ContainsFunc(p.recalled.entries, hasLasted)
}
