package gossip

// This file saves the cancels of uncommitted batches, since the validators that hold them in memory may all restart.
// Those of this lane are saved at once. Those of other lanes, whose origins may not come back in time, are saved at
// each tick. A receipt waits for the disks of all the holders that it counts. No batch waits for a disk.

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// unsettled is the batches with cancels that may yet commit. It is guarded by the Publisher's lock.
type unsettled struct {
	batches []*unsettledBatch
	work    map[unit.Validator]lane.Work
	skipped map[unit.Validator]skipped
	cut     block.Cut // of the last block
	savedTo block.Tip // the last batch of this lane that is on disk
	// hasLeftovers says that the file may have entries that are done with, of which the next run could not tell so:
	// they have committed in another lane, or their lane has begun another incarnation.
	hasLeftovers bool
}

// skipped spans the batches of a lane whose cancels will not be saved, since the lane had too much waiting.
type skipped struct{ first, last block.Tip }

func (s skipped) with(tip block.Tip) skipped {
	if s == (skipped{}) || tip.Before(s.first) {
		s.first = tip
	}
	if s.last.Before(tip) {
		s.last = tip
	}
	return s
}

type unsettledBatch struct {
	*lane.Batch
	isOwn bool // this run has sealed it
	came  unit.Time
	entry []byte // nil until it has been saved; only saveCancelsLoop sets it

	decoded *lane.Contents // until then; may be nil
}

// holds is given the sound batches that have come from peers.
func (p *Publisher) holds(batches []*lane.Checked) {
	if p.charters.Load().floorsBind() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range batches {
		p.noteUnsettled(*b, false)
	}
}

// noteUnsettled needs the lock.
//
// Only cancels within a lane's quota are called received. Twice that is kept of another's, since its ledger may be a block ahead.
func (p *Publisher) noteUnsettled(b lane.Checked, isOwn bool) {
	u := &p.unsettled
	switch {
	case p.cfg.Cancels == nil || p.charters.Load().floorsBind():
		return
	case !hasCancel(b):
		p.sightings.note(b)
		return
	case isOwn:
		p.saveWake.raise()
	case u.isSettled(b.Batch):
		return
	case u.work[b.Origin] >= 2*p.writer.Quota():
		u.skipped[b.Origin] = u.skipped[b.Origin].with(b.Tip())
		return
	}
	came := cameAt(b)
	if b.Origin == p.cfg.Self {
		came = min(came, b.Stamp) // A peer may be giving back an earlier run's.
	}
	u.batches = append(u.batches, &unsettledBatch{Batch: b.Batch, isOwn: isOwn, came: came, decoded: b.Contents})
	u.work[b.Origin] += b.Work()
}

func (u *unsettled) isSettled(b *lane.Batch) bool { return !tipOf(u.cut, b.Origin).Before(b.Tip()) }

// settle forgets the batches that a committed cut has read or passed over.
func (u *unsettled) settle(cut block.Cut) {
	for origin, tip := range u.cut {
		u.hasLeftovers = u.hasLeftovers || tip.Incarnation != tipOf(cut, unit.Validator(origin)).Incarnation
	}
	u.cut = cut
	u.batches = slices.DeleteFunc(u.batches, func(b *unsettledBatch) bool { return u.isSettled(b.Batch) })
	maps.DeleteFunc(u.skipped, func(origin unit.Validator, s skipped) bool { return !tipOf(cut, origin).Before(s.last) })
	clear(u.work)
	for _, b := range u.batches {
		u.work[b.Origin] += b.Work()
	}
}

// firstUnsaved names, by lane, the first batch with cancels that a power cut would take from this validator.
func (p *Publisher) firstUnsaved() map[unit.Validator]block.Tip {
	p.mu.Lock()
	defer p.mu.Unlock()
	firsts := map[unit.Validator]block.Tip{}
	for origin, s := range p.unsettled.skipped {
		firsts[origin] = s.first
	}
	for _, b := range p.unsaved() {
		if first, found := firsts[b.Origin]; !found || b.Tip().Before(first) {
			firsts[b.Origin] = b.Tip()
		}
	}
	return firsts
}

// unsaved lists the batches whose cancels have yet to be saved, whether or not they have been taken over. It needs the lock.
func (p *Publisher) unsaved() (batches []*unsettledBatch) {
	for _, r := range p.recalled.entries {
		if !r.isSaved() {
			batches = append(batches, r.takenFrom)
		}
	}
	for _, b := range p.unsettled.batches {
		if b.entry == nil {
			batches = append(batches, b)
		}
	}
	return batches
}

func (p *Publisher) saveCancelsLoop(ctx context.Context) {
	defer p.cfg.Cancels.Close()
	seldom := rate.Sometimes{Interval: time.Minute}
	for isStopping := false; !isStopping; {
		isStopping = !p.saveWake.wait(ctx)
		if err := p.saveCancels(); err != nil {
			seldom.Do(func() {
				p.cfg.Logger.Warn("cancels cannot be saved, so they are called received only once they have committed", "err", err)
			})
		}
	}
}

// saveCancels writes what is due. What fails is due again.
func (p *Publisher) saveCancels() error {
	kept, due, hasLeftovers := p.cancelsToSave()
	if hasLeftovers {
		p.cfg.Cancels.Close()
	} else if len(due) == 0 {
		return nil
	}
	added := make([][]byte, len(due))
	for i, b := range due {
		added[i] = p.entryOf(b).Append(nil)
	}
	p.mu.Lock()
	keptSightings, sightings := p.sightings.toSave()
	p.mu.Unlock()
	if err := p.cfg.Cancels.Save(slices.Concat(kept, keptSightings), slices.Concat(sightings, added)); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, b := range due {
		b.entry, b.decoded = added[i], nil
		if b.isOwn {
			p.unsettled.savedTo = b.Tip()
		}
	}
	p.reviewAwaited()
	return nil
}

// cancelsToSave returns the entries that must stay on disk, and the batches that should join them.
func (p *Publisher) cancelsToSave() (kept [][]byte, due []*unsettledBatch, hasLeftovers bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.recalled.entries {
		if r.isSaved() {
			kept = append(kept, r.encoded)
		}
	}
	for _, b := range p.unsettled.batches {
		if b.entry != nil {
			kept = append(kept, b.entry)
		}
	}
	hasLeftovers, p.unsettled.hasLeftovers = p.unsettled.hasLeftovers, false
	return kept, p.unsaved(), hasLeftovers
}

func (p *Publisher) entryOf(b *unsettledBatch) *cancellog.Entry {
	contents := b.decoded
	if contents == nil {
		contents = b.Decode() // It is known to be sound.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.entryWith(b, contents.Envelopes)
}

// entryWith is entryOf for a caller that has the lock, and the batch's envelopes.
func (p *Publisher) entryWith(b *unsettledBatch, envelopes []*envelope.Envelope) *cancellog.Entry {
	return &cancellog.Entry{Origin: b.Origin, Tip: b.Tip(), Charter: b.Charter(), Came: b.came, Envelopes: p.queue.CancelsOf(envelopes)}
}
