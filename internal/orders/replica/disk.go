package replica

// This file makes the book outlive a restart. It holds to one rule: the book is never at a height that could
// not be reached again from this validator's own disk. So
//
//   - a block is committed to the book, and its outcomes are shown, only once its batches are synced;
//   - a book that is fetched or reset is announced only once its checkpoint is synced;
//   - a checkpoint replaces the last, and frees the batches before it, only once their outcomes are synced.
//
// A restart needs no replay of its own. It reads the checkpoint, and the book then follows the committed blocks as any
// trailing book does, with the same check against each header. It changes nothing on disk that a second crash would need.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"weak"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Disk is what a book needs in order to outlive the process.
type Disk struct {
	Store *savedbook.Store
	// Early, if set, is a reading that began before the store was opened. New takes it away, so that its book can be freed.
	Early *Reading
	// Since is the blocks that were not empty, from the store's checkpoint to the ledger that New is given.
	// The caller has had the store disregard a checkpoint from which they do not lead there.
	Since []archive.Step
	// SaveCut begins to save the batches between two cuts, which have been read.
	SaveCut func(height unit.Height, from, to block.Cut) (wait func() error)
	// SyncOutcomes returns once all that Publish has been given is on disk.
	SyncOutcomes func() error
	// Phase, from 0 to 1, is how much of its first period a new book skips.
	// Validators differ in it, so that only a few are writing a checkpoint at any time.
	Phase float64
	// Opens, if set, reports whether this validator is the first proposer at a height that is near.
	Opens func(unit.Height) bool
}

// saving is the state of the book's copy on disk.
type saving struct {
	// awaited is the checkpoint while it is ahead of the ledger, which the engine has yet to replay or fetch.
	awaited atomic.Pointer[savedbook.Label]
	// bases is the newest whole book on this disk, if any, and the checkpoints since.
	bases atomic.Pointer[basesOf]
	// progress is the periods that the book has covered since the last checkpoint was begun. Replica.mu is held to change it.
	progress  *watch.Value[float64]
	putOff    float64       // what progress leaves out until the book has caught up; Replica.mu guards it
	lastWrite time.Duration // of a checkpoint; Replica.mu guards it
	failure   *watch.Value[error]
	// replaysTo is the newest block that was committed when the checkpoint was read. It is set under Replica.mu, and never beside the follower.
	replaysTo unit.Height

	// isReplaying is true from when a checkpoint is to be read until the book has reached replaysTo, or is given up.
	isReplaying *watch.Value[bool]
	early       *Reading // Disk.Early, until the replay ends; Replica.mu guards it

	label   *savedbook.Label // of the checkpoint to restore; Replica.mu guards it
	readAt  time.Time        // when it was read, until the book has reached replaysTo; Replica.mu guards it
	matched time.Duration    // the time of the matches since then; Replica.mu guards it
	genesis *genesis.Genesis
}

// A basesOf is some bases, and the book of which they are earlier states. One that is fetched or reset is another book.
type basesOf struct {
	files []savedbook.BaseFile
	book  weak.Pointer[match.Matcher]
}

// findSavedBook is the part of New that looks at the disk.
func (r *Replica) findSavedBook(height unit.Height, state *ledger.State) {
	r.saving.progress = watch.New(0.0)
	r.saving.failure = watch.New[error](nil)
	r.saving.isReplaying = watch.New(false)
	r.saving.genesis = state.Genesis()
	if r.cfg.Disk == nil {
		return
	}
	early := r.cfg.Disk.Early
	r.cfg.Disk.Early = nil
	switch label := r.cfg.Disk.Store.Label(); {
	case label == nil:
	case label.Height <= height:
		r.saving.early = early
		r.backlog.recall(label.Height, r.cfg.Disk.Since)
		r.beginRestoring(label)
	default:
		r.saving.awaited.Store(label)
		r.meetSavedBook(height, state)
	}
}

// meetSavedBook is told of each committed ledger. It settles the fate of a checkpoint that was ahead of the last.
func (r *Replica) meetSavedBook(height unit.Height, state *ledger.State) {
	label := r.saving.awaited.Load()
	if label == nil {
		return
	}
	stillAhead := height < label.Height && state.Time() <= label.Time
	if stillAhead {
		return
	}
	r.saving.awaited.Store(nil)
	if height == label.Height && state.Root() == label.Ledger {
		r.beginRestoring(label)
		return
	}
	r.distrustSavedBook(fmt.Errorf("it is of height %d of another chain", label.Height))
}

// beginRestoring has the follower read the checkpoint. Any book that there is by now began empty, and is further behind.
func (r *Replica) beginRestoring(label *savedbook.Label) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saving.label = label
	r.saving.isReplaying.Store(true)
	r.matcher, r.state, r.trials = nil, nil, nil
	r.Position.Store(Position{Restoring: true, Height: label.Height})
}

// distrustSavedBook gives up the checkpoint. Another is due as soon as there is a book.
func (r *Replica) distrustSavedBook(why error) {
	r.cfg.Logger.Error("the saved book is of no use", "why", why)
	r.cfg.Disk.Store.Disregard()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saving.progress.Store(1)
}

// AwaitReplay returns once the saved book has been read and has followed the blocks since, or there is none to read.
func (r *Replica) AwaitReplay(ctx context.Context) error {
	_, err := r.saving.isReplaying.Await(ctx, func(is bool) bool { return !is })
	return err
}

// restore makes the checkpoint the book. If it is damaged there is then no book, and peers are asked for one.
// It fails only for a checkpoint of another release, which must not be replaced.
func (r *Replica) restore(height unit.Height) error {
	r.mu.RLock()
	label, reading := r.saving.label, r.saving.early
	r.mu.RUnlock()
	if !reading.isOf(label) {
		reading = BeginReading(r.cfg.Disk.Store.Folder, r.saving.genesis, label, r.cfg.Lanes.Summarise)
	}
	<-reading.Done
	matcher, state, err := reading.matcher, reading.state, reading.err
	if errors.Is(err, book.ErrUnknownVersion) {
		return fmt.Errorf("%w: the saved book: %w; run the release that wrote it", savedbook.ErrOtherVersion, err)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.Position.Load().Restoring {
		return nil // A reset came first.
	}
	if err != nil {
		r.cfg.Logger.Error("the saved book is of no use", "why", err)
		r.cfg.Disk.Store.Disregard()
		r.endReplay()
		r.Position.Store(Position{Height: height})
		return nil
	}
	r.saving.replaysTo, r.saving.readAt, r.saving.matched = r.backlog.newest.Load(), time.Now(), 0
	r.cfg.Logger.Info("read the saved book", "height", height, "orders", matcher.Summary().Orders,
		"bases", len(label.Bases), "blocks_behind", max(r.saving.replaysTo, height)-height, "took", reading.took)
	r.noteReading(matcher, reading.took)
	matcher.PassEmpty(height) // The checkpoint may be of an empty block.
	r.matcher = matcher
	r.saving.bases.Store(&basesOf{r.cfg.Disk.Store.FilesOf(label.Bases), weak.Make(matcher)})
	reading.adopted(state.Time())
	r.arrive(height, state)
	return nil
}

// noteReplayed logs the end of the replay. Its caller holds the lock.
func (r *Replica) noteReplayed(height unit.Height) {
	if !r.saving.readAt.IsZero() && height >= r.saving.replaysTo {
		r.cfg.Logger.Info("replayed the blocks since the saved book", "height", height, "took", time.Since(r.saving.readAt), "matching", r.saving.matched)
		r.endReplay()
	}
}

// endReplay needs the lock.
func (r *Replica) endReplay() {
	r.saving.readAt, r.saving.early = time.Time{}, nil
	r.saving.isReplaying.Store(false)
}

// saveCut begins to save the batches of a committed block, which follows that cut.
func (r *Replica) saveCut(s step, from block.Cut) (wait func() error) {
	if r.cfg.Disk == nil {
		return func() error { return nil }
	}
	return r.cfg.Disk.SaveCut(s.header.Height, from, s.cut)
}

// saveEmpty saves a new, empty book, and reports whether it may be used. If not, Follow fails.
func (r *Replica) saveEmpty(height unit.Height, state *ledger.State, matcher *match.Matcher) bool {
	if r.cfg.Disk == nil {
		return true
	}
	if label := r.saving.awaited.Load(); label != nil && label.Height > height {
		return true // The chain is being replayed, and the disk has a later book.
	}
	r.saving.awaited.Store(nil)
	err := r.saveCheckpoint(context.Background(), height, &captured{matcher.Checkpoint(), state, weak.Make(matcher)})
	if err != nil {
		r.saving.failure.Store(err)
	}
	return err == nil
}

func (r *Replica) awaitFailure(ctx context.Context) error {
	failure, err := r.saving.failure.Await(ctx, func(err error) bool { return err != nil })
	return cmp.Or(failure, err)
}

// saveAdopted saves a book that has come from a snapshot. The base is that snapshot, if it has a path.
func (r *Replica) saveAdopted(b *rebuilt, base savedbook.BaseFile) error {
	if r.cfg.Disk == nil {
		return nil
	}
	checkpoint := b.matcher.Checkpoint()
	defer checkpoint.Release()
	draft, err := r.cfg.Disk.Store.Begin(context.Background(), b.height, b.state, []savedbook.BaseFile{base})
	if err != nil {
		return err
	}
	defer draft.Close()
	if _, err := checkpoint.WriteDelta(draft, draft.BaseArrivals()...); err != nil {
		return err
	}
	// A validator that is current fetches a book only if the one on its disk is behind, or is of another chain.
	if awaited := r.saving.awaited.Swap(nil); awaited != nil {
		r.cfg.Disk.Store.Disregard()
	}
	return r.commitDraft(draft)
}

func (r *Replica) commitDraft(draft *savedbook.Draft) error {
	if err := r.cfg.Disk.SyncOutcomes(); err != nil {
		return err
	}
	return draft.Commit()
}

// saveCheckpoint writes and releases what has been captured.
func (r *Replica) saveCheckpoint(ctx context.Context, height unit.Height, c *captured) error {
	defer c.Release()
	var bases []savedbook.BaseFile
	newest := r.saving.bases.Load()
	if newest != nil && newest.book == c.of {
		bases = newest.files
	}
	draft, err := r.cfg.Disk.Store.BeginInBackground(ctx, height, c.state, bases, r.isCheckpointOverdue)
	if err == nil {
		defer draft.Close()
		_, err = c.WriteDelta(draft, draft.BaseArrivals()...)
	}
	if err == nil {
		err = r.commitDraft(draft)
	}
	if err != nil {
		return fmt.Errorf("saving the book of height %d: %w", height, err)
	}
	if len(bases) > 0 { // A snapshot that has been written meanwhile is a better base.
		r.saving.bases.CompareAndSwap(newest, &basesOf{draft.NextBases(c.Arrivals(), r.Position.Load().Book.Orders), c.of})
	}
	return nil
}

// saveCheckpoints writes a checkpoint at the end of each period, while the book goes on.
func (r *Replica) saveCheckpoints(ctx context.Context) error {
	for {
		if _, err := r.saving.progress.Await(ctx, func(periods float64) bool { return periods >= 1 }); err != nil {
			return err
		}
		r.mu.Lock()
		r.saving.putOff = 0
		r.saving.progress.Store(0)
		r.mu.Unlock()
		if err := r.saveNextCheckpoint(ctx); err != nil {
			return err
		}
	}
}

// saveNextCheckpoint returns once the checkpoint has been replaced, by this call or by a book that was fetched or reset.
func (r *Replica) saveNextCheckpoint(ctx context.Context) error {
	last := r.cfg.Disk.Store.Label()
	for label := last; label == last || label == nil; label = r.cfg.Disk.Store.Label() {
		at, err := r.Position.Await(ctx, func(p Position) bool { return p.HasBook })
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		// The next two blocks may have been tried already, and a capture before them would undo that.
		height := at.Height + 2
		if opens := r.cfg.Disk.Opens; opens != nil && opens(height+1) {
			height++ // No block is tried on top of one that awaits a capture, so every validator would wait for this one's cut.
		}
		if c := r.capture(ctx, height); c != nil {
			began := time.Now()
			if err := r.saveCheckpoint(ctx, height, c); err != nil {
				return err
			}
			r.noteWritten(time.Since(began))
			r.cfg.Logger.Info("saved the book", "height", height, "took", time.Since(began))
			return nil
		}
	}
	return nil
}
