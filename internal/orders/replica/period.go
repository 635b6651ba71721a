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

	// However slow they are, a period has at least leastSpan of trading, and a second for every itemsPerSecond orders and
	// records. At the design peak that is 16 s. It is also twice as long as the last checkpoint took to write, of which at
	// most longestWrite counts. Checkpoints without a break would only slow a starved host or a full disk further.
	leastSpan      = 5 * time.Second
	itemsPerSecond = 200_000
	longestWrite   = 20 * time.Second

	// The checkpoint on disk is a period old when the next begins, and ages until that is written. So a checkpoint gives way
	// to other work for only overduePeriods. If it takes maxPeriods, the book waits for it.
	// That only bounds the batches on disk, so slow matches do not shorten a period beyond the first.
	maxPeriods, overduePeriods = 2, 0.25

	// While a book is over farBehind blocks behind, a period may be catchUpStretch times as long. Its cores are full,
	// so a checkpoint takes 20 s at the design peak, and the book would wait for one after another.
	farBehind, catchUpStretch = 32, 4
)

// A period is what the length of one depends on, besides its blocks.
type period struct {
	items      float64 // in the book and the ledger
	mostBlocks unit.Height
	lastWrite  time.Duration
}

// leastShare is how much of the period a block takes up, however quick its match.
func (p period) leastShare(work unit.Work) float64 {
	byWork := float64(work) / max(workPerItem*p.items, leastPeriodWork)
	byBlocks := 1 / min(max(p.items/itemsPerBlock, periodBlocks), float64(p.mostBlocks))
	return max(byWork, byBlocks)
}

// shareOf is how much of the period a block takes up, whose cut came gap after the last and whose match took so long.
func (p period) shareOf(work unit.Work, gap, took time.Duration) float64 {
	shortest := max(leastSpan.Seconds(), p.items/itemsPerSecond, 2*min(p.lastWrite, longestWrite).Seconds())
	return max(min(took.Seconds()/replayBudget.Seconds(), gap.Seconds()/shortest), p.leastShare(work))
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
	p := period{items: items, mostBlocks: rules.Blocks(mostPeriodBlocks), lastWrite: r.saving.lastWrite}
	share := p.shareOf(t.work(), (t.Header.Time - r.state.Time()).Duration(), took)
	if t.Header.Height+rules.Blocks(farBehind) < r.backlog.newest.Load() {
		stretched := max(p.leastShare(t.work())/catchUpStretch, 1/float64(p.mostBlocks))
		r.saving.putOff += share - stretched
		progress += stretched
	} else { // What was put off may make a checkpoint due, but must not make the book wait for one.
		progress = max(progress+share, min(progress+share+r.saving.putOff, 1))
		r.saving.putOff = 0
	}
	r.saving.progress.Store(progress)
}

func (r *Replica) noteWritten(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saving.lastWrite = took
}

func (r *Replica) isCheckpointOverdue() bool { return r.saving.progress.Load() >= overduePeriods }

// awaitSlowDisk keeps the book from getting ever further from its checkpoint.
func (r *Replica) awaitSlowDisk(ctx context.Context) error {
	_, err := r.saving.progress.Await(ctx, func(periods float64) bool { return periods < maxPeriods })
	return err
}
