package gossip

// This file saves the cancels of uncommitted batches, since the validators that hold them in memory may all restart.
// Those of this lane are saved at once, and their receipts wait for that. Those of other lanes, whose origins may not
// come back in time, are saved in a halt and at a stop. No batch waits for the disk.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// unsettled is the batches with cancels that may yet commit. It is guarded by the Publisher's lock.
type unsettled struct {
	batches []*unsettledBatch
	work    map[unit.Validator]lane.Work
	cut     block.Cut // of the last block
	savedTo block.Tip // the last batch of this lane that is on disk
	// hasLeftovers says that the file has entries of an earlier run that are done with. The next run could not tell so.
	hasLeftovers bool
}

type unsettledBatch struct {
	*lane.Batch
	isOwn bool   // this run has sealed it
	entry []byte // nil until it has been saved; only saveCancelsLoop uses it
}

// tipOf is a lane's place in a cut.
func tipOf(cut block.Cut, origin unit.Validator) block.Tip {
	if int(origin) >= len(cut) { // The cut is from before that validator had its seat.
		return block.Tip{}
	}
	return cut[origin]
}

// holds is given the sound batches that have come from peers.
func (p *Publisher) holds(batches []*lane.Checked) {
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
	if p.cfg.Cancels == nil || !hasCancel(b) {
		return
	}
	if isOwn {
		p.saveWake.raise()
	} else if u.work[b.Origin] >= 2*p.writer.Quota() || u.isSettled(b.Batch) {
		return
	}
	u.batches = append(u.batches, &unsettledBatch{Batch: b.Batch, isOwn: isOwn})
	u.work[b.Origin] += b.Work()
}

func (u *unsettled) isSettled(b *lane.Batch) bool { return !tipOf(u.cut, b.Origin).Before(b.Tip()) }

// settle forgets the batches that a committed cut has read or passed over.
func (u *unsettled) settle(cut block.Cut) {
	u.cut = cut
	u.batches = slices.DeleteFunc(u.batches, func(b *unsettledBatch) bool { return u.isSettled(b.Batch) })
	clear(u.work)
	for _, b := range u.batches {
		u.work[b.Origin] += b.Work()
	}
}

// isSaved reports whether the cancels in a batch of this lane would outlive a power cut. It needs the lock.
func (p *Publisher) isSaved(b *lane.Batch) bool {
	return p.cfg.Cancels == nil || !p.unsettled.savedTo.Before(b.Tip())
}

func (p *Publisher) saveCancelsLoop(ctx context.Context) {
	defer p.cfg.Cancels.Close()
	seldom := rate.Sometimes{Interval: time.Minute}
	for isStopping := false; !isStopping; {
		isStopping = !p.saveWake.wait(ctx)
		if err := p.saveCancels(isStopping); err != nil {
			seldom.Do(func() {
				p.cfg.Logger.Warn("cancels cannot be saved, so they are called received only once they have committed", "err", err)
			})
		}
	}
}

// saveCancels writes what is due. What fails is due again.
func (p *Publisher) saveCancels(isStopping bool) error {
	kept, due, hasLeftovers := p.cancelsToSave(isStopping)
	if hasLeftovers {
		p.cfg.Cancels.Close()
	} else if len(due) == 0 {
		return nil
	}
	added := make([][]byte, len(due))
	for i, b := range due {
		added[i] = p.entryOf(b.Batch).Append(nil)
	}
	if err := p.cfg.Cancels.Save(kept, added); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, b := range due {
		b.entry = added[i]
		if b.isOwn {
			p.unsettled.savedTo = b.Tip()
		}
	}
	p.reviewAwaited()
	return nil
}

// cancelsToSave returns the entries that must stay on disk, and the batches that should join them.
func (p *Publisher) cancelsToSave(isStopping bool) (kept [][]byte, due []*unsettledBatch, hasLeftovers bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.recalled.entries {
		kept = append(kept, r.encoded)
	}
	savesAll := isStopping || p.queue.Halted(unit.TimeOf(time.Now()))
	for _, b := range p.unsettled.batches {
		if b.entry != nil {
			kept = append(kept, b.entry)
		} else if savesAll || b.isOwn {
			due = append(due, b)
		}
	}
	hasLeftovers, p.unsettled.hasLeftovers = p.unsettled.hasLeftovers, false
	return kept, due, hasLeftovers
}

func (p *Publisher) entryOf(b *lane.Batch) *cancellog.Entry {
	envelopes, _ := b.Unverified() // It is known to be sound.
	p.mu.Lock()
	defer p.mu.Unlock()
	return &cancellog.Entry{Origin: b.Origin, Tip: b.Tip(), Charter: b.Charter(), Envelopes: p.queue.CancelsOf(envelopes)}
}
