package replica

// This file says when a checkpoint is due. The period between two bounds the time of a replay, and the batches on disk.
//
// A replay repeats the matches since the checkpoint. So the period ends when those have taken replayBudget on this
// machine, and a faster machine or a faster matcher writes less. journal/decisions/storage/write-less.md has the figures.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// replayBudget is for a whole period, whose replay takes up to twice as long. Validators differ in phase, and
	// trading needs only a third of the books, so after a crash of all it waits for under half of a period's.
	replayBudget = 5 * time.Second

	// However quick the matches are, a period has at most one block that is not empty for every itemsPerBlock orders
	// and records, but from periodBlocks to mostPeriodBlocks. A small book takes little to write.
	periodBlocks     = 64
	mostPeriodBlocks = 768
	itemsPerBlock    = 1000
	// Nor has it more than workPerItem units of work for each order and record, or leastPeriodWork if that is more.
	// At the design peak that is about 100 s.
	workPerItem     = 6
	leastPeriodWork = 4_000_000

	// Slow matches make a period at most mostHaste times shorter than that. Checkpoints would only slow a starved host further.
	mostHaste = 3

	// The checkpoint on disk is a period old when the next begins, and ages until that is written. So a checkpoint gives way
	// to other work for only overduePeriods. If it takes maxPeriods, the book waits for it.
	maxPeriods, overduePeriods = 2, 0.25

	// While a book is over farBehind blocks behind, a period may be catchUpStretch times as long. Its cores are full,
	// so a checkpoint takes 20 s at the design peak, and the book would wait for one after another.
	farBehind, catchUpStretch = 32, 4
)

// shareOfPeriod is how much of a period one block takes up, in a book and ledger of so many items.
func shareOfPeriod(work unit.Work, took time.Duration, items float64, mostBlocks unit.Height) float64 {
	byWork := float64(work) / max(workPerItem*items, leastPeriodWork)
	byBlocks := 1 / min(max(items/itemsPerBlock, periodBlocks), float64(mostBlocks))
	least := max(byWork, byBlocks)
	return min(max(took.Seconds()/replayBudget.Seconds(), least), mostHaste*least)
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
	items := float64(r.matcher.Summary().Orders) + float64(t.State.Records())
	rules := &r.saving.genesis.Rules
	mostBlocks := rules.Blocks(mostPeriodBlocks)
	share := shareOfPeriod(t.work(), took, items, mostBlocks)
	counted := share + r.saving.putOff
	if t.Header.Height+rules.Blocks(farBehind) < r.backlog.newest.Load() {
		counted = max(share/catchUpStretch, 1/float64(mostBlocks))
	}
	r.saving.putOff += share - counted
	r.saving.progress.Store(r.saving.progress.Load() + counted)
}

func (r *Replica) isCheckpointOverdue() bool { return r.saving.progress.Load() >= overduePeriods }

// awaitSlowDisk keeps the book from getting ever further from its checkpoint.
func (r *Replica) awaitSlowDisk(ctx context.Context) error {
	_, err := r.saving.progress.Await(ctx, func(periods float64) bool { return periods < maxPeriods })
	return err
}
