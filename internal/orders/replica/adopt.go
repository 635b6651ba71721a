package replica

// This file makes a fetched checkpoint the book.

import (
	"fmt"
	"io"
	"runtime"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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

// A Keeper is a file in which the caller of AdoptInto keeps a fetched checkpoint.
type Keeper interface {
	io.Writer
	io.ReaderAt
	// Commit syncs the file, which must never change afterwards, and returns its path. The ledger is the checkpoint's.
	Commit(*ledger.State) (path string, err error)
}

// scratch is the Keeper of a checkpoint that nobody keeps.
type scratch struct{ vfs.File }

func (scratch) Commit(*ledger.State) (string, error) { return "", nil }

// Adopt reads a checkpoint, for which the caller vouches, and makes it the
// book. It leaves alone a book that has got as far. The old book stands still
// meanwhile: to replay what it missed would cost it and its peers as much again.
func (r *Replica) Adopt(height unit.Height, checkpoint io.Reader) error {
	return r.AdoptInto(nil, height, checkpoint)
}

// AdoptInto is Adopt for a caller that keeps the checkpoint. It is then written only once: the saved book has it as its base.
func (r *Replica) AdoptInto(kept Keeper, height unit.Height, checkpoint io.Reader) error {
	if at := r.Position.Load(); at.HasBook && at.Height >= height {
		return nil
	}
	s, _ := r.backlog.get(height)
	if s.after == nil {
		return fmt.Errorf("the ledger of height %d is not at hand", height)
	}
	r.adopting.Store(true)
	defer r.adopting.Store(false)
	checksum := savedbook.NewChecksum()
	checkpoint = io.TeeReader(checkpoint, checksum)
	if r.Position.Load().HasBook {
		// Two books would take a third more memory. So the old one goes first, but only once the new one is safely here.
		if kept == nil {
			file, err := durable.Scratch(r.cfg.Dir)
			if err != nil {
				return err
			}
			defer file.Close()
			kept = scratch{file}
		}
		size, err := io.Copy(kept, checkpoint)
		if err != nil {
			return fmt.Errorf("fetching the book of height %d: %w", height, err)
		}
		r.makeWayFor(height)
		checkpoint = io.NewSectionReader(kept, 0, size)
	} else if kept != nil {
		checkpoint = io.TeeReader(checkpoint, kept)
	}
	base := savedbook.BaseFile{}
	matcher, adopted, err := r.readBook(s.after.Genesis(), nil, checkpoint)
	if err == nil && kept != nil {
		base.Path, err = kept.Commit(s.after)
	}
	if base.Checksum = checksum.Sum32(); err == nil {
		base, err = r.saveFetched(height, s.after, matcher, base)
	}
	if err != nil {
		return fmt.Errorf("restoring the book of height %d: %w", height, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.matcher == nil || r.Position.Load().Height < height {
		matcher.PassEmpty(height) // The checkpoint may be of an empty block.
		r.Mirrors.Interrupt()
		r.matcher, r.trials = matcher, nil
		r.saving.base.Store(&baseOf{base, weak.Make(matcher)})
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

// makeWayFor frees a book that has not reached that height.
func (r *Replica) makeWayFor(height unit.Height) {
	if at := r.Position.Load(); at.Height < height {
		r.lose(at.Height+1, "a newer one has been fetched")
		runtime.GC() // The book's memory is outside Go's heap, but only a collection gives it back.
	}
}
