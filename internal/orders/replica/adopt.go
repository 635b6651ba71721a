package replica

// This file makes a book of a snapshot.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"
	"weak"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Snapshot is a whole book, for which the caller of Adopt vouches.
type Snapshot struct {
	Height unit.Height
	State  *ledger.State
	Book   io.Reader      // nil if it is empty
	Since  []archive.Step // the blocks that are not empty, up to a recent one
	// Keep, if set, puts the book's bytes on disk for good, and returns their path. The saved book has that file as its base.
	Keep func() (path string, err error)
	// Replayed, if set, is told of each later block that the book has matched, and of how much work that read.
	Replayed func(unit.Height, unit.Work)
}

// errOvertaken ends an adoption that is no longer needed.
var errOvertaken = errors.New("another book came first")

// Adopt replaces a book that has not reached the snapshot's height. There may be only one call at a time.
//
// Where there is no book, the new one first matches all the blocks since, and only then counts as this node's. Liars
// could otherwise hand out a true snapshot and keep its batches back, and the books that waited for those would prevent a reset.
// The error wraps ErrDrift if the snapshot does not give the committed blocks.
func (r *Replica) Adopt(ctx context.Context, s Snapshot) error {
	err := r.adopt(ctx, s)
	if err == nil || errors.Is(err, errOvertaken) {
		return nil
	}
	return fmt.Errorf("making the book of height %d: %w", s.Height, err)
}

func (r *Replica) adopt(ctx context.Context, s Snapshot) error {
	if _, err := r.backlog.newest.Await(ctx, func(h unit.Height) bool { return h >= s.Height }); err != nil {
		return err
	}
	hadBook, err := r.makeWayFor(s)
	if err != nil {
		return err
	}
	runtime.GC() // Two books would take a third more memory. It is outside Go's heap, but only a collection gives it back.
	b, checksum := &rebuilt{height: s.Height, state: s.State}, savedbook.NewChecksum()
	if s.Book != nil {
		s.Book = io.TeeReader(s.Book, checksum)
	}
	var summarised func(unit.Time)
	if b.matcher, summarised, err = r.readBook(s.State.Genesis(), s.Book); err != nil {
		return err
	}
	if err := r.unlessOvertaken(func() { summarised(s.State.Time()) }); err != nil {
		return err
	}
	captured := b.matcher.Checkpoint()
	base := savedbook.BaseFile{Base: savedbook.Base{Arrivals: captured.Arrivals(), Checksum: checksum.Sum32()}}
	captured.Release()
	if !hadBook {
		err = r.rebuild(ctx, b, s)
	}
	if err == nil && s.Keep != nil {
		base.Path, err = s.Keep()
	}
	if err == nil {
		err = r.saveAdopted(b, base)
	}
	if err != nil {
		return err
	}
	return r.unlessOvertaken(func() {
		b.matcher.PassEmpty(b.height) // The last block may be an empty one.
		r.matcher = b.matcher
		r.saving.bases.Store(&basesOf{[]savedbook.BaseFile{base}, weak.Make(b.matcher)})
		r.beginPeriod()
		r.adoptedAt.Store(uint64(b.height))
		r.arrive(b.height, b.state)
	})
}

// makeWayFor gives up the book, and has the batches after the snapshot fetched.
func (r *Replica) makeWayFor(s Snapshot) (hadBook bool, err error) {
	r.mu.Lock()
	at := r.Position.Load()
	if hadBook = at.HasBook && at.Height < s.Height; hadBook {
		r.drop("a newer one has been fetched")
	}
	r.mu.Unlock()
	since := make([]lane.Step, len(s.Since))
	for i, step := range s.Since {
		since[i] = lane.Step{Height: step.Header.Height, Cut: step.Cut, Usage: step.Usage}
	}
	return hadBook, r.unlessOvertaken(func() { r.cfg.Lanes.Rebuilding(s.Height, s.State.Cut(), since) })
}

// unlessOvertaken calls do with the lock, unless there is a book, as there is after a reset.
func (r *Replica) unlessOvertaken(do func()) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at := r.Position.Load(); at.HasBook || at.Restoring {
		return errOvertaken
	}
	do()
	return nil
}

// A rebuilt is a book that is not yet the replica's.
type rebuilt struct {
	matcher *match.Matcher
	height  unit.Height
	state   *ledger.State
	ahead   readAhead
}

// rebuild has a book follow the blocks since its snapshot, until it has caught up. It shows readers nothing.
func (r *Replica) rebuild(ctx context.Context, b *rebuilt, s Snapshot) error {
	given := map[unit.Height]step{}
	last := s.Height
	for i := range s.Since {
		last = s.Since[i].Header.Height
		given[last] = stepOf(&s.Since[i])
	}
	stepAt := func(height unit.Height) (step, bool) {
		if known, isKept := r.backlog.get(height); height > last && (isKept || height > r.backlog.first) {
			return known, isKept
		}
		return given[height], true
	}
	newest, committed := r.backlog.head()
	for ; b.height < newest; newest, committed = r.backlog.head() {
		next, isKept := stepAt(b.height + 1)
		if !isKept {
			return errors.New("it trails the ledger too far")
		}
		if next.header == nil {
			b.height++
			continue
		}
		after, _ := stepAt(b.height + 2)
		work, err := r.replay(ctx, b, next, after)
		if err != nil {
			return err
		}
		if b.height == next.header.Height && s.Replayed != nil {
			s.Replayed(b.height, work)
		}
	}
	// The steps may have come with another node's archive, of which only the newest ledger was checked against a commit.
	if committed.Root() != b.state.Root() {
		return fmt.Errorf("%w: its blocks do not lead to this chain's ledger", ErrDrift)
	}
	return nil
}

// replay makes one attempt at a block. It is no error if that comes to nothing for want of batches.
func (r *Replica) replay(ctx context.Context, b *rebuilt, s, next step) (work unit.Work, _ error) {
	attempt, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	span, err := b.ahead.read(attempt, r.cfg.Lanes, b.state.Cut(), s, next)
	if stop := errors.Join(ctx.Err(), r.unlessOvertaken(func() {})); stop != nil || err != nil && attempt.Err() != nil {
		return 0, stop
	} else if err != nil {
		return 0, fmt.Errorf("%w: the cut of block %d: %w", ErrDrift, s.header.Height, err)
	}
	awaitSaved := r.saveCut(s, b.state.Cut())
	t := r.try(b.matcher.Run, b.state, s.input(span))
	switch err := awaitSaved(); {
	case t.Header != *s.header:
		return 0, fmt.Errorf("%w: it does not give the header of block %d", ErrDrift, s.header.Height)
	case errors.Is(err, lane.ErrNotHeld):
		return 0, nil
	case err != nil:
		return 0, err
	}
	b.matcher.Commit()
	b.height, b.state = s.header.Height, cmp.Or(s.after, t.State)
	return t.work(), r.unlessOvertaken(func() {
		r.tellLanes(t)
		r.cfg.Lanes.Rebuilding(b.height, s.cut, nil)
	})
}

// AdoptedAt is the height at which the last snapshot became the book, or 0. The book has skipped blocks only up to there.
func (r *Replica) AdoptedAt() unit.Height { return unit.Height(r.adoptedAt.Load()) }

// readBook makes a matcher from a checkpoint, or from nil an empty one. The caller calls adopted, for the sake of admission.
func (r *Replica) readBook(g *genesis.Genesis, checkpoint io.Reader) (matcher *match.Matcher, adopted func(cutTime unit.Time), err error) {
	began := time.Now()
	adopted = r.cfg.Lanes.Summarise(func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool)) {
		if checkpoint == nil {
			matcher = match.New(g)
		} else {
			matcher, err = match.RestoreListing(g, nil, checkpoint, add)
		}
	})
	if err == nil {
		r.noteReading(matcher, time.Since(began))
	}
	return matcher, adopted, err
}

// Until a book of timedOrders has been read here, an order is expected to take what it does on a small cloud host.
const usualOrderTime, timedOrders = 1500 * time.Nanosecond, 100_000

func (r *Replica) noteReading(read *match.Matcher, took time.Duration) {
	if orders := read.Summary().Orders; orders >= timedOrders {
		r.orderTakes.Store(int64(took) / int64(orders))
	}
}

// ReadingTime is about how long this node would take to read the book of the newest block.
func (r *Replica) ReadingTime() time.Duration {
	return cmp.Or(time.Duration(r.orderTakes.Load()), usualOrderTime) * time.Duration(r.backlog.newestOrders())
}
