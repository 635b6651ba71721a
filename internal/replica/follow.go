package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/match"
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

// reset replaces whatever book there is, however far behind, with an empty one.
func (r *Replica) reset(height unit.Height, after *ledger.State) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cfg.Logger.Warn("the book was reset: no resting order survived", "height", height)
	r.cfg.Publish(height, nil, nil, nil)
	r.startEmpty(height, after)
}

// Follow applies committed blocks to the book until ctx ends or the book drifts.
func (r *Replica) Follow(ctx context.Context) error {
	for {
		if _, err := r.adopting.Await(ctx, func(adopting bool) bool { return !adopting }); err != nil {
			return err
		}
		at, err := r.Position.Await(ctx, func(p Position) bool { return p.HasBook })
		if err != nil {
			return err
		}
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
	from, needed := r.followWithoutGossip(height, s)
	if !needed {
		return nil
	}
	attempt, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	span, err := r.cfg.Lanes.Read(attempt, from, s.cut, s.proposer)
	switch {
	case err == nil:
		return r.followWith(s, InputOf(height, s.header.Time, s.cut, span))
	case attempt.Err() == nil:
		return fmt.Errorf("reading the cut of committed block %d: %w", height, err)
	case r.cfg.Lanes.Forgotten(height):
		r.lose(height, "its peers no longer keep the gossip that it needs")
	}
	return ctx.Err()
}

// followWithoutGossip follows a block that is empty or has been tried already.
// For any other it returns the cut from which gossip is needed.
func (r *Replica) followWithoutGossip(height unit.Height, s step) (from block.Cut, needed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !r.Position.Load().At(height - 1): // a reset came first
	case s.header == nil:
		r.matcher.Undo()
		r.trials = nil
		r.cfg.Publish(height, nil, nil, nil)
		r.arrive(height, r.state)
	case r.tried(s):
		r.commit(s)
	default:
		return r.state.Cut(), true
	}
	return nil, false
}

func (r *Replica) followWith(s step, in match.Input) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.Position.Load().At(in.Height - 1) {
		return nil
	}
	if !r.tried(s) {
		r.trials = []trial{r.try(r.matcher.Run, r.state, in)}
	}
	if !r.tried(s) {
		return fmt.Errorf("%w: block %d is %+v, but this book gives %+v", ErrDrift, in.Height, *s.header, r.trials[0].Header)
	}
	r.commit(s)
	return nil
}

// tried reports whether the matcher holds exactly the match of s.
func (r *Replica) tried(s step) bool { return len(r.trials) > 0 && r.trials[0].Header == *s.header }

func (r *Replica) commit(s step) {
	trial := r.trials[0]
	r.matcher.Commit()
	r.trials = slices.Clone(r.trials[1:])
	r.cfg.Publish(s.header.Height, trial.Statements, trial.Terms, trial.Depth)
	r.cfg.Lanes.Took(s.header.Time, trial.envelopes, trial.Statements)
	state := s.after // equal to the trial's, but shares its memory with the ledger
	if state == nil {
		state = trial.State
	}
	r.arrive(s.header.Height, state)
}

// arrive records that the matcher now holds the committed book of that height.
func (r *Replica) arrive(height unit.Height, state *ledger.State) {
	r.state = state
	r.backlog.pass(height)
	r.serveCaptures(height)
	r.cfg.Lanes.Followed(height, state.Cut())
	r.announce(height)
}

// lose gives up a book that cannot follow the block of that height.
func (r *Replica) lose(height unit.Height, why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Position.Load().At(height - 1) {
		r.cfg.Logger.Warn("giving up the book: "+why, "height", height)
		r.matcher, r.state, r.trials = nil, nil, nil
		r.Position.Store(Position{Height: height - 1})
	}
}
