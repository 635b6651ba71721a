package replica

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"weak"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// capture is a wish for the book as it will be at a height.
type capture struct {
	height unit.Height
	taken  chan *captured // receives once: nil if the book skipped the height
}

// captured is the book and the ledger of one height.
type captured struct {
	*match.Checkpoint
	state *ledger.State
	of    weak.Pointer[match.Matcher]
}

// WriteCheckpoint waits for the book to reach a height that it has not yet
// passed, and writes the whole book as it is there. Every honest validator
// writes the same bytes. Matching goes on meanwhile.
func (r *Replica) WriteCheckpoint(ctx context.Context, height unit.Height, w io.Writer) error {
	_, err := r.WriteBase(ctx, height, w)
	return err
}

// WriteBase is WriteCheckpoint for a caller that keeps the bytes in a file. Once that is synced, the caller passes its
// path to keptAt, and must never change it. The saved book then leaves out what is there.
func (r *Replica) WriteBase(ctx context.Context, height unit.Height, w io.Writer) (keptAt func(path string), err error) {
	checkpoint := r.capture(ctx, height)
	if checkpoint == nil {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return nil, refusal.Errorf(refusal.NotKept, "the book is past height %d", height)
	}
	defer checkpoint.Release()
	checksum := savedbook.NewChecksum()
	if _, err := checkpoint.WriteTo(background.Writer(io.MultiWriter(checksum, w))); err != nil {
		return nil, err
	}
	base, of := savedbook.Base{Arrivals: checkpoint.Arrivals(), Checksum: checksum.Sum32()}, checkpoint.of
	return func(path string) { r.saving.base.Store(&baseOf{savedbook.BaseFile{Base: base, Path: path}, of}) }, nil
}

// capture waits for the book to reach a height. It returns nil if the book passes over it, or ctx ends first.
func (r *Replica) capture(ctx context.Context, height unit.Height) *captured {
	c := capture{height, make(chan *captured, 1)}
	r.mu.Lock()
	r.captures = append(r.captures, c)
	if at := r.Position.Load(); at.HasBook {
		r.serveCaptures(at.Height)
		r.announce(at.Height)
	}
	r.mu.Unlock()

	defer context.AfterFunc(ctx, func() { r.withdraw(c) })()
	return <-c.taken
}

// withdraw answers c with nothing, unless it has been answered.
func (r *Replica) withdraw(c capture) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(r.captures, c); i >= 0 {
		r.captures = slices.Delete(r.captures, i, i+1)
		c.taken <- nil
	}
}

func (r *Replica) captureAwaits(height unit.Height) bool {
	return slices.ContainsFunc(r.captures, func(c capture) bool { return c.height == height })
}

// serveCaptures answers those that are due, the book being at that height.
func (r *Replica) serveCaptures(height unit.Height) {
	r.captures = slices.DeleteFunc(r.captures, func(c capture) bool {
		switch {
		case c.height == height:
			r.trials = nil // taking a checkpoint undoes them
			c.taken <- &captured{r.matcher.Checkpoint(), r.state, weak.Make(r.matcher)}
		case c.height < height:
			c.taken <- nil
		}
		return c.height <= height
	})
}

// LedgerAt is the ledger after a recent block that the book has not passed, or after the
// newest whose height is a multiple of LedgerPeriod. It may be nil for any other.
func (r *Replica) LedgerAt(height unit.Height) *ledger.State {
	s, _ := r.backlog.get(height)
	return s.after
}

// AdoptsFrom is the oldest height of which Adopt could use a checkpoint.
func (r *Replica) AdoptsFrom() unit.Height {
	if at := r.Position.Load(); at.HasBook {
		return max(at.Height+1, r.backlog.oldestState())
	}
	return r.backlog.oldestState()
}

// CanAdopt reports whether Adopt could begin with a checkpoint of that height.
func (r *Replica) CanAdopt(height unit.Height) bool {
	return height >= r.AdoptsFrom() && r.LedgerAt(height) != nil
}

// Adopt reads a checkpoint, for which the caller vouches, and makes it the
// book. It leaves alone a book that has got as far. The old book stands still
// meanwhile: to replay what it missed would cost it and its peers as much again.
func (r *Replica) Adopt(height unit.Height, checkpoint io.Reader) error {
	return r.AdoptAfter(height, checkpoint, func(*ledger.State) error { return nil })
}

// AdoptAfter is Adopt, but calls whenRead with the checkpoint's ledger before the book is saved or used.
func (r *Replica) AdoptAfter(height unit.Height, checkpoint io.Reader, whenRead func(*ledger.State) error) error {
	if at := r.Position.Load(); at.HasBook && at.Height >= height {
		return nil
	}
	s, _ := r.backlog.get(height)
	if s.after == nil {
		return fmt.Errorf("the ledger of height %d is not at hand", height)
	}
	r.adopting.Store(true)
	defer r.adopting.Store(false)
	if r.Position.Load().HasBook {
		// Two books would take a third more memory. So the old one goes first, but only once the new one is safely here.
		file, err := spool(r.cfg.Dir, checkpoint)
		if err != nil {
			return fmt.Errorf("fetching the book of height %d: %w", height, err)
		}
		defer file.Close()
		r.makeWayFor(height)
		checkpoint = file
	}
	var matcher *match.Matcher
	var adopted func(unit.Time)
	err := r.saveAsRead(height, s.after, checkpoint, func(book io.Reader) (err error) {
		matcher, adopted, err = r.readBook(s.after.Genesis(), nil, book)
		if err != nil {
			return err
		}
		return whenRead(s.after)
	})
	if err != nil {
		return fmt.Errorf("restoring the book of height %d: %w", height, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.matcher == nil || r.Position.Load().Height < height {
		matcher.PassEmpty(height) // The checkpoint may be of an empty block.
		r.Mirrors.Interrupt()
		r.matcher, r.trials = matcher, nil
		adopted(s.after.Time())
		r.beginPeriod()
		r.endReplay() // Any replay has been given up.
		r.adoptedAt.Store(uint64(height))
		r.arrive(height, s.after)
	}
	return nil
}

// AdoptedAt is the height of the last checkpoint that became the book, or 0. The book has skipped blocks only up to there.
func (r *Replica) AdoptedAt() unit.Height { return unit.Height(r.adoptedAt.Load()) }

// readBook makes a matcher from a checkpoint. If that becomes the book, the caller calls adopted, for the sake of admission.
func (r *Replica) readBook(g *genesis.Genesis, base, checkpoint io.Reader) (matcher *match.Matcher, adopted func(cutTime unit.Time), err error) {
	adopted = r.cfg.Lanes.Summarise(func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool)) {
		matcher, err = match.RestoreListing(g, base, checkpoint, add)
	})
	return matcher, adopted, err
}

// spool copies r to a file, and returns that for reading.
func spool(dir string, r io.Reader) (io.ReadCloser, error) {
	file, err := durable.Scratch(dir)
	if err != nil {
		return nil, err
	}
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), r); err != nil { // That leaves the file's position at its start.
		file.Close()
		return nil, err
	}
	return file, nil
}

// makeWayFor frees a book that has not reached that height.
func (r *Replica) makeWayFor(height unit.Height) {
	if at := r.Position.Load(); at.Height < height {
		r.lose(at.Height+1, "a newer one has been fetched")
		runtime.GC() // The book's memory is outside Go's heap, but only a collection gives it back.
	}
}
