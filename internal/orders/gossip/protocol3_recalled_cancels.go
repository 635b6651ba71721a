package gossip

// This file answers for cancels that may have been called received, and whose batches nobody insists on since a restart:
// those that an earlier run saved, and stranded ones (protocol3_stranded_cancels.go). This lane carries them again, and until a block
// has read them this validator gives no word for one that trades. To carry one that has committed does no harm.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// longestObjection is how long a validator withholds its word for a cancel that it carries. By then its lane is not
// getting through, and that must not stop trading for good. It is the longest that blocks stay cancel-only.
const longestObjection = 20 * time.Second

// recalled is guarded by the Publisher's lock.
type recalled struct {
	entries []*recalledEntry
	at      unit.Time // of this run's start, or 0 once a cut has left out an entry
}

type recalledEntry struct {
	*cancellog.Entry
	encoded    []byte
	isQueued   bool
	sealedBy   block.Tip // the batch by which this lane has carried all of it
	objectedAt time.Time // when a cut first left it out

	takenFrom *unsettledBatch // nil if an earlier run saved it
}

func (r *recalled) add(e *cancellog.Entry, takenFrom *unsettledBatch) {
	r.entries = append(r.entries, &recalledEntry{Entry: e, encoded: e.Append(nil), takenFrom: takenFrom})
}

func (r *recalledEntry) isSaved() bool { return r.takenFrom == nil || r.takenFrom.entry != nil }

// recallCancels reads what the last run saved. Other validators are likely to have whatever has been damaged.
func (p *Publisher) recallCancels(now unit.Time) {
	entries, err := p.cfg.Cancels.Load()
	if err != nil {
		p.cfg.Logger.Warn("the file of cancels could not be read to its end", "batches_read", len(entries), "err", err)
	}
	p.recalled.at = now
	p.sightings.earlier = map[unit.Hash]unit.Time{}
	for _, e := range entries {
		p.sightings.earlier[e.Tip.Hash] = e.Came
		if len(e.Envelopes) > 0 {
			p.recalled.add(e, nil)
		}
	}
}

// reads reports whether a cut has read a lane up to a tip. One in a later incarnation does not tell, since it may have passed that over.
func reads(cut block.Cut, origin unit.Validator, tip block.Tip) bool {
	reached := tipOf(cut, origin)
	return reached.Incarnation == tip.Incarnation && !reached.Before(tip)
}

// isReadBy reports whether a cut has reached an entry's cancels, in their first lane or in this one. It needs the lock.
func (p *Publisher) isReadBy(cut block.Cut, r *recalledEntry) bool {
	return reads(cut, r.Origin, r.Tip) || r.sealedBy != block.Tip{} && reads(cut, p.cfg.Self, r.sealedBy)
}

// reviewRecalled forgets the entries that have committed, in any lane. It needs the lock.
func (p *Publisher) reviewRecalled(cut block.Cut) {
	before := len(p.recalled.entries)
	p.recalled.entries = slices.DeleteFunc(p.recalled.entries, func(r *recalledEntry) bool {
		return p.isReadBy(cut, r) || !slices.ContainsFunc(r.Envelopes, p.queue.IsUncommitted)
	})
	if before > 0 && len(p.recalled.entries) == 0 {
		p.unsettled.hasLeftovers = true
	}
}

// sealedRecalled follows a batch that has left nothing waiting in the Writer. It needs the lock.
func (p *Publisher) sealedRecalled(tip block.Tip) {
	for _, r := range p.recalled.entries {
		if r.isQueued && r.sealedBy.Incarnation != tip.Incarnation && !slices.ContainsFunc(r.Envelopes, p.queue.IsWaiting) {
			r.sealedBy = tip
		}
	}
}

// passesRecalled reports whether the cut to, which reads those batches, leaves out cancels that this validator answers for.
// They then wait for nothing more to be carried. A cut that reads nothing has no taker, and may be needed for the lane's credit.
func (p *Publisher) passesRecalled(from, to block.Cut, read []lane.Checked) (passes bool) {
	p.mu.Lock()
	isIdle := len(p.recalled.entries) == 0
	p.mu.Unlock()
	if isIdle || len(read) == 0 {
		return false
	}
	isInCut := cancelsIn(read)
	p.write(func(now unit.Time) {
		isLeftOut := func(e *envelope.Envelope) bool { return p.queue.IsUncommitted(e) && !isInCut(e) }
		freshest, isDated := p.sightings.freshest(from, to)
		for _, r := range p.recalled.entries {
			if isDated && freshest-r.Came <= lane.LevelTolerance {
				continue // Every taker in the cut was here too soon to pass it.
			}
			mayBeAssured := r.Tip.Incarnation <= tipOf(from, r.Origin).Incarnation // see WaitsBehindRestarts
			if !mayBeAssured || p.isReadBy(from, r) || p.isReadBy(to, r) || !slices.ContainsFunc(r.Envelopes, isLeftOut) {
				continue
			}
			if r.objectedAt.IsZero() {
				r.objectedAt = time.Now()
			}
			passes = passes || time.Since(r.objectedAt) < longestObjection
		}
		if passes {
			p.recalled.at = 0
			p.carryRecalled(now)
		}
	})
	return passes
}

// cancelsIn returns a test of whether some batches carry as much of an envelope with cancels as this lane would.
func cancelsIn(batches []lane.Checked) func(*envelope.Envelope) bool {
	isWhole := map[unit.Fingerprint]bool{}
	for _, b := range batches {
		if b.Verdict == lane.Void {
			continue
		}
		var envelopes []*envelope.Envelope
		if b.Contents != nil {
			envelopes = b.Contents.Envelopes
		} else {
			envelopes, _ = b.Unverified()
		}
		for _, e := range envelopes {
			if e.EndsOrders() {
				isWhole[e.Fingerprint] = isWhole[e.Fingerprint] || !e.CancelsOnly
			}
		}
	}
	return func(e *envelope.Envelope) bool {
		whole, found := isWhole[e.Fingerprint]
		return whole || found && e.CancelsOnly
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
