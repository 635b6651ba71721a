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
	"time"

	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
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
	// IsOfLaterTimeline says that it is of another chain than the validator's newest block, and was not given up. It may be lower.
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
		note(searchCopy(datadir.Folder(folder), r))
	}
	if in.Store != nil {
		in.Store = coldstore.Impatient(in.Store)
		highest, newest := searchStore(ctx, in, r), searchNewestFiles(ctx, in, r)
		highest.Unread, newest.Unread = cmp.Or(highest.Unread, newest.Unread), nil
		if newest.IsOfLaterTimeline {
			note(newest)
		}
		if highest.WasGivenUp {
			hidden, isAllRead := searchBelowGivenUp(ctx, in, r)
			if isAllRead { // The given-up files hide nothing more, and so need no --give-up.
				hidden.Unread, highest = highest.Unread, Finding{}
			} else if !newest.IsOfLaterTimeline && newest.Height > hidden.Height {
				hidden = newest
			}
			note(hidden)
		}
		note(highest)
	} else if r.Storage.StoredBytes > 0 {
		note(Finding{Source: theStore, Unread: errors.New("this validator has moved files to one, but its settings have no store.location")})
	}
	return found
}

// searchCopy reads both the engine and the archive, since either may be ahead in a torn copy.
func searchCopy(folder datadir.Folder, r *health.Report) Finding {
	f := Finding{Source: string(folder)}
	if folder.HasOnlyOtherStores() {
		return f
	}
	f.Seats, _ = os.ReadFile(folder.Path(manifest.Archive, seating.FileName)) // There is none until the seats change.
	tips, done := folder.ReadTips(nil, r.ChainID)
	defer done()
	for name, tip := range map[string]datadir.Tip{manifest.Engine: tips.Engine, manifest.Archive: tips.Archive} {
		if tip.Unread != nil {
			f.Unread = errors.Join(f.Unread, fmt.Errorf("%s cannot be checked: %w", folder.Path(name), tip.Unread))
		} else if tip.Height > 0 {
			f.weigh(tip.Place, tip.Commit, r)
		}
	}
	if f.Unread == nil && folder.Place(manifest.Engine).IsEmpty() && folder.Place(manifest.Archive).IsEmpty() {
		f.Unread = errors.New("it is empty, as one that is still being unpacked")
	}
	return f
}

// take is weigh for a commit whose place is not known yet.
func (f *Finding) take(commit []byte, r *health.Report) error {
	header, err := handover.ParseHeader(r.ChainID, commit)
	if err == nil {
		f.weigh(timeline.PlaceOf(&header, header.Hash()), commit, r)
	}
	return err
}

// weigh keeps a commit if it is the furthest so far of those that a go-ahead would give up.
func (f *Finding) weigh(place timeline.Place, commit []byte, r *health.Report) {
	own, isOfLaterTimeline := newestOf(r), false
	switch relation := timeline.Compare(place, own); relation {
	case timeline.Same, timeline.Before:
		return
	case timeline.After:
	case timeline.Forked, timeline.Unknown:
		if wasGivenUp(place, r) {
			return
		}
		isOfLaterTimeline = relation == timeline.Forked || place.Follows(own) && place.Timelines.Last().Kept < own.Height
	}
	isFurther := place.Height > f.Height
	if isOfLaterTimeline != f.IsOfLaterTimeline { // The heights of two timelines do not compare.
		isFurther = isOfLaterTimeline
	}
	if isFurther {
		f.Height, f.Commit, f.IsOfLaterTimeline = place.Height, commit, isOfLaterTimeline
	}
}

// newestOf is the validator's newest block. It has no hash if an earlier release gave the report.
func newestOf(r *health.Report) timeline.Place {
	if l := r.Ledger; l.Newest.Height != l.Height {
		return timeline.Place{Height: l.Height, Time: l.Time, Timelines: l.Timelines}
	}
	return r.Ledger.Newest
}

func wasGivenUp(place timeline.Place, r *health.Report) bool {
	own := newestOf(r).Timelines
	return place.Timelines.Last().Began < own.Last().Began && own.RulesOut(place)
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

// searchBelowGivenUp reads the store's files that reach above the validator's newest block, whenever they were begun.
func searchBelowGivenUp(ctx context.Context, in Sources, r *health.Report) (f Finding, isAllRead bool) {
	f.Source = theStore
	scratch, err := os.MkdirTemp(in.Scratch, "search-")
	if err != nil {
		return f, false
	}
	isAllRead = true
	for newest, err := range archive.StoredAbove(ctx, scratch, in.Store, r.Ledger.Height, in.MovedFiles) {
		if err != nil || f.take(newest.Commit, r) != nil {
			isAllRead = false
		}
	}
	return f, isAllRead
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
			return fmt.Errorf("%s may hold later blocks: %w. To go on without them, copy it elsewhere with cp -rL, and remove it from data/", f.Source, f.Unread)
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
