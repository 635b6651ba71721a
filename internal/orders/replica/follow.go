package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// patience is how long the follower waits for gossip before it asks whether
// that gossip can still be had at all.
const patience = 2 * time.Second

// ErrDrift says that this book matched a committed block differently from its
// witnesses. Only a bug or more than f liars can cause it.
var ErrDrift = errors.New("the book has drifted")

// Committed hands over the next committed block: what it did, which is nil if
// it was empty, and the ledger after it. It waits for no gossip.
func (r *Replica) Committed(height unit.Height, proposer unit.Validator, result *ledger.Result, after *ledger.State) {
	s := step{committed: time.Now(), proposer: proposer, cut: after.Cut(), after: after}
	if result != nil {
		header := result.Header // a copy, so that the backlog does not keep the body
		s.header = &header
		if header.Reset {
			r.reset(height, after)
		}
	}
	r.meetSavedBook(height, after)
	r.backlog.add(height, s)
}

// Lag is how long ago the oldest block that the book has yet to follow was
// committed, or 0 if there is none. It is for ever if there is no book.
func (r *Replica) Lag() time.Duration {
	at := r.Position.Load()
	if !at.HasBook {
		return math.MaxInt64
	}
	if s, ok := r.backlog.get(at.Height + 1); ok {
		return time.Since(s.committed)
	}
	return 0
}

// IsAdvancing reports whether the book is being read from the disk, or has lately reached a new height.
func (r *Replica) IsAdvancing() bool {
	at, movedAt := r.Position.Load(), r.movedAt.Load()
	return at.Restoring || at.HasBook && movedAt != nil && time.Since(*movedAt) < patience
}

// IsCatchingUp reports whether the book is far behind, and on its way.
func (r *Replica) IsCatchingUp() bool {
	return r.IsAdvancing() && r.Position.Load().Height+r.backlog.farBehind() < r.backlog.newest.Load()
}

// Backlog is how much trading the book has yet to follow: Lag, or the time between the cuts of the oldest such block
// and of the newest. That is the longer after a restart, when the blocks of a minute have been committed here in seconds.
func (r *Replica) Backlog() time.Duration {
	next, _ := r.backlog.get(r.Position.Load().Height + 1)
	if next.header == nil {
		return r.Lag()
	}
	_, newest := r.backlog.head()
	return max(r.Lag(), (newest.Time() - next.header.Time).Duration())
}

// MatchingLag is Lag without a block that the book has matched already. Following that takes no work, but
// must wait for a match of the next block to end. A book that is so busy is as far ahead as any can be.
func (r *Replica) MatchingLag() time.Duration {
	at := r.Position.Load()
	next, isCommitted := r.backlog.get(at.Height + 1)
	if !isCommitted || next.after == nil || !at.Expects(at.Height+1, next.after.Root()) {
		return r.Lag()
	}
	if afterNext, ok := r.backlog.get(at.Height + 2); ok {
		return time.Since(afterNext.committed)
	}
	return 0
}

func (r *Replica) reset(height unit.Height, after *ledger.State) {
	r.cfg.Logger.Warn("the book was reset: no resting order survived", "height", height)
	r.startEmpty(height, after)
	r.cfg.Publish(height, new(match.Result)) // Only now has the old book published its last.
}

// Follow applies committed blocks to the book, and keeps it on disk, until ctx ends, the book drifts or the disk fails.
func (r *Replica) Follow(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.followBlocks(ctx) })
	if r.cfg.Disk != nil {
		group.Go(func() error { return r.saveCheckpoints(ctx) })
		group.Go(func() error { return r.awaitFailure(ctx) })
	}
	return group.Wait()
}

func (r *Replica) followBlocks(ctx context.Context) error {
	for {
		if err := r.awaitSlowDisk(ctx); err != nil {
			return err
		}
		at, err := r.Position.Await(ctx, func(p Position) bool { return p.HasBook || p.Restoring })
		if err != nil {
			return err
		}
		if at.Restoring {
			if err := r.restore(at.Height); err != nil {
				return err
			}
			continue
		}
		r.spent.review(r.cfg.Logger, at.Height, r.backlog.newest.Load(), r.backlog.farBehind())
		if _, err := r.backlog.newest.Await(ctx, func(h unit.Height) bool { return h > at.Height }); err != nil {
			return err
		}
		if err := r.follow(ctx, at.Height+1); err != nil {
			return err
		}
	}
}

// follow makes one attempt at the block of that height.
func (r *Replica) follow(ctx context.Context, height unit.Height) error {
	s, kept := r.backlog.get(height)
	if !kept {
		r.lose(height, "it trails the ledger too far")
		return nil
	}
	if s.header == nil {
		r.followEmpty(height)
		return nil
	}
	from, tried, ok := r.prepare(s)
	if !ok {
		return nil
	}
	if tried && r.saveCut(s, from)() == nil { // As a witness it has nearly always saved the cut already.
		r.commitIfTried(s)
		return nil
	}
	attempt, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	next, _ := r.backlog.get(height + 1)
	began := time.Now()
	span, err := r.ahead.read(attempt, r.cfg.Lanes, from, s, next)
	count(&r.spent.reading, began)
	switch {
	case err == nil:
		return r.followWith(s, from, s.input(span))
	case attempt.Err() == nil:
		return fmt.Errorf("reading the cut of committed block %d: %w", height, err)
	case r.Position.Load().At(height-1) && r.cfg.Lanes.Forgotten(height, r.blank()):
		r.lose(height, "its peers no longer keep the gossip that it needs")
	}
	return ctx.Err()
}

func (r *Replica) followEmpty(height unit.Height) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.Position.Load().At(height - 1) {
		return // a reset came first
	}
	height = r.backlog.lastOldEmpty(height)
	r.matcher.PassEmpty(height - 1) // The changes of any heights that were passed over do not belong to this one.
	depth := r.matcher.PassEmpty(height)
	r.trials = nil
	r.Mirrors.PassedEmpty(height)
	r.cfg.Publish(height, &match.Result{Depth: depth})
	r.arrive(height, r.state)
}

// prepare returns the cut that s follows, and whether s has been tried already. It is not ok if the book is not at the block before.
func (r *Replica) prepare(s step) (from block.Cut, tried, ok bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !r.Position.Load().At(s.header.Height - 1) {
		return nil, false, false
	}
	return r.state.Cut(), r.tried(s), true
}

// followWith matches a block while its cut is saved, and commits it once both are done.
func (r *Replica) followWith(s step, from block.Cut, in match.Input) error {
	awaitSaved := r.saveCut(s, from)
	driftErr := r.repeatMatch(s, in)
	began := time.Now()
	saveErr := awaitSaved()
	count(&r.spent.saving, began)
	switch {
	case driftErr != nil && in.Height <= r.saving.replaysTo:
		r.distrustSavedBook(driftErr)
		r.lose(in.Height, "the saved one does not give the committed block")
	case driftErr != nil:
		return driftErr
	case errors.Is(saveErr, lane.ErrNotHeld):
		// Gossip has dropped the batches since they were read, so the next attempt must fetch them again.
	case saveErr != nil:
		return fmt.Errorf("following block %d: %w", in.Height, saveErr)
	default:
		r.commitIfTried(s)
	}
	return nil
}

// repeatMatch leaves the matcher holding the match of s, unless the book has moved or drifted.
func (r *Replica) repeatMatch(s step, in match.Input) error {
	defer count(&r.spent.matching, time.Now())
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.Position.Load().At(in.Height-1) || r.tried(s) {
		return nil
	}
	r.trials = []trial{r.try(r.matcher.Run, r.state, in)}
	if !r.tried(s) {
		return fmt.Errorf("%w: block %d is %+v, but this book gives %+v", ErrDrift, in.Height, *s.header, r.trials[0].Header)
	}
	return nil
}

// commitIfTried does nothing if the book has moved, or has tried another block, while the cut was being saved.
func (r *Replica) commitIfTried(s step) {
	defer count(&r.spent.publishing, time.Now())
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Position.Load().At(s.header.Height-1) && r.tried(s) {
		r.commit(s)
	}
}

// tried reports whether the matcher holds exactly the match of s.
func (r *Replica) tried(s step) bool { return len(r.trials) > 0 && r.trials[0].Header == *s.header }

func (r *Replica) commit(s step) {
	trial, began := r.trials[0], time.Now()
	r.Mirrors.Committing(r.matcher, s.header.Height)
	r.matcher.Commit()
	r.trials = slices.Clone(r.trials[1:])
	r.cfg.Publish(s.header.Height, trial.Result)
	r.tellLanes(trial)
	state := s.after // equal to the trial's, but shares its memory with the ledger
	if state == nil {
		state = trial.State
	}
	r.noteProgress(trial, trial.took+time.Since(began))
	r.arrive(s.header.Height, state)
}

// arrive records that the matcher now holds the committed book of that height.
func (r *Replica) arrive(height unit.Height, state *ledger.State) {
	r.state = state
	r.movedAt.Store(new(time.Now()))
	r.backlog.pass(height)
	r.serveCaptures(height)
	r.cfg.Lanes.Followed(height, state.Cut())
	r.noteReplayed(height)
	r.announce(height)
}

// lose gives up a book that cannot follow the block of that height.
func (r *Replica) lose(height unit.Height, why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Position.Load().At(height - 1) {
		r.drop(why)
	}
}

// drop needs the lock.
func (r *Replica) drop(why string) {
	height := r.Position.Load().Height
	r.cfg.Logger.Warn("giving up the book: "+why, "height", height+1)
	r.Mirrors.Interrupt()
	r.matcher, r.state, r.trials = nil, nil, nil
	r.backlog.loseBook()
	r.endReplay()
	r.Position.Store(Position{Height: height})
}
