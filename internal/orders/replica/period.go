package replica

// This file says when a checkpoint is due. The period between two bounds the time of a replay, and the batches on disk.
//
// A replay repeats the matches since the checkpoint. So the period ends when those have taken replayBudget on this
// machine, and a faster machine or a faster matcher writes less. journal/decisions/recovery/a-quick-start.md has the figures.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// replayBudget is for a whole period, whose replay takes up to twice as long. Validators differ in phase, and
	// trading needs only a third of the books, so after a crash of all it waits for under half of a period's.
	replayBudget = 2 * time.Second

	// However quick the matches are, a period has at most one block that is not empty for every itemsPerBlock orders
	// and records, but from periodBlocks to mostPeriodBlocks. A small book takes little to write.
	periodBlocks     = 64
	mostPeriodBlocks = 768
	itemsPerBlock    = 1000
	// Nor has it more than workPerItem units of work for each order and record, or leastPeriodWork if that is more.
	// At the design peak that is about 100 s.
	workPerItem     = 6
	leastPeriodWork = 4_000_000

	// However slow they are, a period has at least fewestBlocks, and one for every hastyItemsPerBlock orders and records. At
	// the design peak that is 16 s. It also has twice as many as passed while the last checkpoint was written, up to
	// mostWrittenBlocks of those. Checkpoints without a break would only slow a starved host or a full disk further.
	fewestBlocks       = 20
	hastyItemsPerBlock = 50_000
	mostWrittenBlocks  = 80

	// The checkpoint on disk is a period old when the next begins, and ages until that is written. So a checkpoint gives way
	// to other work for only overduePeriods. If it takes maxPeriods, the book waits for it.
	// That only bounds the batches on disk, so slow matches do not shorten a period beyond the first.
	maxPeriods, overduePeriods = 2, 0.25

	// While a book is over farBehind blocks behind, a period may be catchUpStretch times as long. Its cores are full,
	// so a checkpoint takes 20 s at the design peak, and the book would wait for one after another.
	// So may a period of cancel-only blocks, since trading waits for every book to get through those.
	farBehind, catchUpStretch = 32, 4
)

// A period is what the length of one depends on, besides its blocks.
type period struct {
	items      float64 // in the book and the ledger
	mostBlocks unit.Height
	written    unit.Height // the blocks that passed while the last checkpoint was
}

// leastShare is how much of the period a block takes up, however quick its match.
func (p period) leastShare(work unit.Work) float64 {
	byWork := float64(work) / max(workPerItem*p.items, leastPeriodWork)
	byBlocks := 1 / min(max(p.items/itemsPerBlock, periodBlocks), float64(p.mostBlocks))
	return max(byWork, byBlocks)
}

// shareOf is how much of the period a block takes up.
func (p period) shareOf(work unit.Work, took time.Duration) float64 {
	shortest := max(fewestBlocks, p.items/hastyItemsPerBlock, float64(2*min(p.written, mostWrittenBlocks)))
	return max(min(took.Seconds()/replayBudget.Seconds(), 1/shortest), p.leastShare(work))
}

// beginPeriod is for a book that has just been saved whole. Its caller holds the lock.
func (r *Replica) beginPeriod() {
	if r.cfg.Disk != nil {
		r.saving.putOff = 0
		r.saving.progress.Store(r.cfg.Disk.Phase)
	}
}

// noteProgress counts a block that the book has followed, which took so long. Its caller holds the lock.
func (r *Replica) noteProgress(t trial, took time.Duration) {
	if r.cfg.Disk == nil {
		return
	}
	r.saving.matched += took
	rules := &r.saving.genesis.Rules
	progress := r.saving.progress.Load()
	if progress >= 1 {
		took = 0
	}
	items := float64(r.matcher.Summary().Orders) + float64(t.State.Records())
	p := period{items: items, mostBlocks: rules.Blocks(mostPeriodBlocks), written: r.saving.written}
	share, stretched := p.shareOf(t.work(), took), max(p.leastShare(t.work())/catchUpStretch, 1/float64(p.mostBlocks))
	switch {
	case t.Header.Height+rules.Blocks(farBehind) < r.backlog.newest.Load():
		r.saving.putOff += share - stretched
		progress += stretched
	case t.Header.CancelOnly: // The rest is never counted, or many validators would begin a checkpoint just as trading resumes.
		progress += stretched
	default: // What was put off may make a checkpoint due, but must not make the book wait for one.
		progress = max(progress+share, min(progress+share+r.saving.putOff, 1))
		r.saving.putOff = 0
	}
	r.saving.progress.Store(progress)
}

// noteWritten follows the writing of the checkpoint of that height.
func (r *Replica) noteWritten(height unit.Height) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saving.written = max(r.Position.Load().Height, height) - height
}

func (r *Replica) isCheckpointOverdue() bool { return r.saving.progress.Load() >= overduePeriods }

// awaitSlowDisk keeps the book from getting ever further from its checkpoint.
func (r *Replica) awaitSlowDisk(ctx context.Context) error {
	_, err := r.saving.progress.Await(ctx, func(periods float64) bool { return periods < maxPeriods })
	return err
}
