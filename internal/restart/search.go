// Package restart is the operator's side of restarting a halted chain: `halyard recover`. It looks for later blocks than
// a validator has, says what a go-ahead would give up, and refuses one that does not name all of that.
//
// The node itself searches nothing. It only heeds the commits that it is shown, and rule 10 of package signguard has the rest.
package restart

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	theStore = "the cold store"
	// clockSlack is how far behind the chain's time the clock of a node that began a file may have been.
	clockSlack = time.Minute
	// The search of the newest files ends after enoughNewerFiles that have higher blocks, or cannot be read. Those stop a go-ahead too.
	enoughNewerFiles = 8
)

// Sources are the places on a validator's side that may hold later blocks than it has.
type Sources struct {
	Copies []string // folders that are laid out as data/ is
	// Store is nil if the settings name none. MovedFiles are those of its files that are known to have no later block.
	Store      coldstore.Lister
	MovedFiles []string
	// Scratch is a folder with room for one of the store's files.
	Scratch string
}

// A Finding is what one source holds.
type Finding struct {
	Source string
	// Height is that of its highest block, or 0. Commit is the highest that can be read, and Seats any proof of its signers.
	Height        unit.Height
	Commit, Seats []byte
	// IsOfLaterTimeline says that the validator's own newest block was given up for that one, which may be lower.
	IsOfLaterTimeline bool
	// WasGivenUp says that an earlier restart has given that block up. Only a store's is reported, which may hide true ones.
	WasGivenUp bool
	// Unread says why it may hold higher blocks still.
	Unread error
}

// Search reads every source, and returns those that have, or may have, blocks after the newest in a validator's report.
func Search(ctx context.Context, in Sources, r *health.Report) (found []Finding) {
	note := func(f Finding) {
		if f.Height <= r.Ledger.Height && !f.IsOfLaterTimeline {
			f.Height, f.Commit, f.WasGivenUp = 0, nil, false
		}
		if f.Height > 0 || f.Unread != nil {
			found = append(found, f)
		}
	}
	for _, folder := range in.Copies {
		note(searchCopy(folder, r))
	}
	if in.Store != nil {
		highest, newest := searchStore(ctx, in, r), searchNewestFiles(ctx, in, r)
		highest.Unread, newest.Unread = cmp.Or(highest.Unread, newest.Unread), nil
		if newest.IsOfLaterTimeline || highest.WasGivenUp {
			note(newest)
		}
		note(highest)
	} else if r.Storage.StoredBytes > 0 {
		note(Finding{Source: theStore, Unread: errors.New("this validator has moved files to one, but its settings have no store.location")})
	}
	return found
}

// searchCopy reads both the engine and the archive, since either may be ahead in a torn copy.
func searchCopy(folder string, r *health.Report) Finding {
	f, hasOpened := Finding{Source: folder}, false
	f.Seats, _ = os.ReadFile(filepath.Join(folder, "archive", seating.FileName)) // There is none until the seats change.
	for _, part := range []struct {
		name       string
		newest     func(dir string) ([]byte, error)
		hasNoBlock func(dir string) bool
	}{{"engine", newestDecided, storage.HasNoBlock}, {"archive", newestArchived, archive.HasNoBlock}} {
		dir := filepath.Join(folder, part.name)
		if entries, err := os.ReadDir(dir); len(entries) == 0 && (err == nil || errors.Is(err, os.ErrNotExist)) {
			continue
		}
		hasOpened = true
		commit, err := part.newest(dir)
		if err == nil {
			err = f.take(commit, r)
		}
		if err != nil && !part.hasNoBlock(dir) {
			f.Unread = fmt.Errorf("%s cannot be checked: %w", dir, err)
		}
	}
	if !hasOpened {
		f.Unread = errors.New("it is empty, as one that is still being unpacked")
	}
	return f
}

// take keeps a commit if it is the furthest so far, unless an earlier restart has given its block up.
func (f *Finding) take(commit []byte, r *health.Report) error {
	header, err := handover.ParseHeader(r.ChainID, commit)
	if err != nil {
		return err
	}
	place := timeline.PlaceOf(&header, header.Hash())
	isOfOwnChain := slices.ContainsFunc(r.Ledger.Timelines.Starts, func(s timeline.Start) bool { return s.ID == place.Timelines.Newest() })
	isOfLaterTimeline := place.Timelines.Last().Began > r.Ledger.Timelines.Last().Began && !isOfOwnChain
	isOfLaterTimeline = isOfLaterTimeline && place.Timelines.Last().Kept < r.Ledger.Height
	isFurther := place.Height > f.Height
	if isOfLaterTimeline != f.IsOfLaterTimeline { // The heights of two timelines do not compare.
		isFurther = isOfLaterTimeline
	}
	if isFurther && !wasGivenUp(place, r) {
		f.Height, f.Commit, f.IsOfLaterTimeline = place.Height, commit, isOfLaterTimeline
	}
	return nil
}

func wasGivenUp(place timeline.Place, r *health.Report) bool {
	return place.Timelines.Last().Began < r.Ledger.Timelines.Last().Began && r.Ledger.Timelines.RulesOut(place)
}

func newestDecided(dir string) ([]byte, error) {
	blocks, err := storage.OpenCopy(dir)
	if err != nil {
		return nil, err
	}
	defer blocks.Close()
	return blocks.NewestCommit()
}

func newestArchived(dir string) ([]byte, error) {
	blocks, err := archive.OpenCopy(dir, nil)
	if err != nil {
		return nil, err
	}
	defer blocks.Close()
	newest, err := blocks.Block(blocks.Height())
	if err != nil {
		return nil, err
	}
	return newest.Commit, nil
}

// searchStore counts a block that was given up before, too. Its files are mixed with later ones, which it may hide.
func searchStore(ctx context.Context, in Sources, r *health.Report) Finding {
	f, known := Finding{Source: theStore}, r.Storage
	// This comes first, so that a store which is mounted meanwhile is not taken for an empty one.
	switch hasMark, err := archive.ListsMark(ctx, in.Store); {
	case err != nil:
		f.Unread = err
	case !hasMark:
		f.Unread = errors.New("it lacks the mark that a validator leaves there, as when it is not mounted, is half copied or has never been used")
	case known.WrongStore != "":
		f.Unread = errors.New(known.WrongStore)
	case known.LacksFiles() || !known.Surveyed:
		f.Unread = errors.New("the validator has not found all there that it moved there")
	}
	scratch, err := os.MkdirTemp(in.Scratch, "search-")
	if err == nil {
		var newest *archive.Record
		if newest, f.Height, err = archive.NewestStored(ctx, scratch, in.Store, in.MovedFiles...); newest != nil {
			header, err := handover.ParseHeader(r.ChainID, newest.Commit)
			f.Commit, f.WasGivenUp = newest.Commit, err == nil && newest.Height == f.Height && wasGivenUp(timeline.PlaceOf(&header, header.Hash()), r)
		}
	}
	f.Unread = cmp.Or(err, f.Unread)
	return f
}

// searchNewestFiles reads the store's files that were begun after the validator's newest block. Given-up files may be higher.
func searchNewestFiles(ctx context.Context, in Sources, r *health.Report) Finding {
	if r.Ledger.Height == 0 { // Every block is then a higher one.
		return Finding{}
	}
	scratch, err := os.MkdirTemp(in.Scratch, "search-")
	if err != nil {
		return Finding{Source: theStore, Unread: err}
	}
	f, newer := Finding{Source: theStore}, 0
	for newest, err := range archive.StoredSince(ctx, scratch, in.Store, r.Ledger.Time.Clock().Add(-clockSlack), in.MovedFiles) {
		if err == nil {
			err = f.take(newest.Commit, r)
		}
		if f.Unread = cmp.Or(f.Unread, err); f.IsOfLaterTimeline {
			return f
		}
		if err != nil || newest.Height > r.Ledger.Height {
			if newer++; newer == enoughNewerFiles {
				break
			}
		}
	}
	return f
}

// covers returns nil if each source has been read or is given up by name, and each block found there is given up.
func (g GoAhead) covers(found []Finding) error {
	for _, f := range found {
		switch {
		case f.Unread != nil && f.Source != theStore:
			return fmt.Errorf("%s may hold later blocks: %w. To go on without them, move it out of data/", f.Source, f.Unread)
		case f.IsOfLaterTimeline && f.Height > g.GivenUpTo:
			return fmt.Errorf("%s holds block %d of a later timeline, so this validator's newest blocks were given up: restore that copy, or revert its timeline with --give-up %[2]d", f.Source, f.Height)
		case f.WasGivenUp && f.Height > g.GivenUpTo:
			return fmt.Errorf("%s holds block %d, which an earlier restart gave up. It may hide true blocks: revert any with --give-up %[2]d", f.Source, f.Height)
		case f.Height > max(g.Height, g.GivenUpTo):
			return fmt.Errorf("%s holds block %d: restore its blocks, or revert blocks %d to %[2]d with --give-up %[2]d", f.Source, f.Height, g.Height+1)
		case f.Unread != nil && !g.GivesUpStore:
			return fmt.Errorf("%s may hold later blocks: %w. Put that right and try again, or revert all that it may hold with --give-up-store", f.Source, f.Unread)
		}
	}
	return nil
}
