package gossip

// This file carries again the cancels that an earlier run saved. To carry one that has committed does no harm.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// recalled is guarded by the Publisher's lock.
type recalled struct {
	entries []*recalledEntry
	at      unit.Time
}

type recalledEntry struct {
	*cancellog.Entry
	encoded  []byte
	isQueued bool
}

// recallCancels reads what the last run saved. Other validators are likely to have whatever has been damaged.
func (p *Publisher) recallCancels(now unit.Time) {
	entries, err := p.cfg.Cancels.Load()
	if err != nil {
		p.cfg.Logger.Warn("the file of cancels could not be read to its end", "batches_read", len(entries), "err", err)
	}
	p.recalled.at = now
	for _, e := range entries {
		p.recalled.entries = append(p.recalled.entries, &recalledEntry{Entry: e, encoded: e.Append(nil)})
	}
}

// reviewRecalled forgets the entries that a committed cut has read, or that this run has secured. It needs the lock.
// A cut in a later incarnation does not tell, since it may have passed them over.
func (p *Publisher) reviewRecalled(cut block.Cut) {
	before := len(p.recalled.entries)
	p.recalled.entries = slices.DeleteFunc(p.recalled.entries, func(r *recalledEntry) bool {
		tip := tipOf(cut, r.Origin)
		wasRead := tip.Incarnation == r.Tip.Incarnation && !tip.Before(r.Tip)
		return wasRead || r.isQueued && !slices.ContainsFunc(r.Envelopes, p.queue.CouldLose)
	})
	if before > 0 && len(p.recalled.entries) == 0 {
		p.unsettled.hasLeftovers = true
	}
}

// carryRecalled queues the entries whose turn has come. It needs the lock.
//
// Those of this lane go at once. Those of others have nearly always committed while this validator was away. So they
// wait for a block from after its start, and then go a little at a time, to leave room for new cancels.
// If no gap counts as a halt, that block would trade, so they do not wait for it.
func (p *Publisher) carryRecalled(now unit.Time) {
	awaitsBlock := p.terms.CutTime < p.recalled.at && p.cfg.Genesis.Rules.HaltGap > 0
	isOthersTurn := !awaitsBlock && p.writer.WithinQuota()
	for _, r := range p.recalled.entries {
		isDue := r.Origin == p.cfg.Self || isOthersTurn && p.queue.UrgentWork() < lane.MaxBatchWork
		if isDue && !r.isQueued && r.Charter <= p.charters.Load().Last() {
			p.queue.CarryAgain(r.Envelopes, now)
			r.isQueued = true
		}
	}
}

// recalledAreBackedUp reports whether trading must not reopen yet, since saved cancels have yet to enter the lane. It needs the lock.
func (p *Publisher) recalledAreBackedUp(now unit.Time) bool {
	isClosed := p.terms.CancelOnly || p.queue.Halted(now)
	mayWait := func(r *recalledEntry) bool { return !r.isQueued || p.queue.UrgentWork() > 0 }
	return isClosed && slices.ContainsFunc(p.recalled.entries, mayWait)
}
