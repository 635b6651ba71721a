package backfill

// This file fetches again the blocks and endings that the node's cold store has lost.
//
// A lost file may be put back, and may be the last copy. So nothing is deleted and no gap is made: a reference
// stays until a checked value takes its place, in one durable write.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A refetch goes in rounds. In each, every peer is asked for all that is still lost.
type refetch struct {
	files    []volume.Sealed // that were lost when the last round began
	searches []*lostSearch   // of the round in hand
	retryAt  time.Time       // zero unless the last round has ended with something still lost
	// hasNewRecords is set when a round ends that has brought blocks, and cleared by reopenUnread.
	hasNewRecords bool
	// sought is the files of the last round that ended. Any goroutine may read it.
	sought atomic.Pointer[[]volume.Sealed]
}

// A lostSearch is one part's share of a round.
type lostSearch struct {
	search
	runs      []archive.Gap // the heights that are still lost, lowest first
	hasStored bool
}

// IsRefetching reports whether some peer has yet to be asked for what the cold store has lost. It is safe for concurrent use.
func (b *Backfill) IsRefetching() bool {
	files, sought := b.archive.LostFiles(), b.refetch.sought.Load()
	return len(files) > 0 && (sought == nil || !slices.Equal(files, *sought))
}

// refetchSome asks at most one peer about each part.
func (b *Backfill) refetchSome(ctx context.Context) (isBusy bool, err error) {
	r := &b.refetch
	isDue := !r.retryAt.IsZero() && time.Now().After(r.retryAt)
	if files := b.archive.LostFiles(); isDue || !slices.Equal(files, r.files) {
		if err := b.beginRefetch(files); err != nil {
			return false, err
		}
	}
	for _, s := range r.searches {
		for peer, left := range s.sweep.left {
			s.sweep.left[peer] = s.highestLost(left, b.archive.KeptFrom())
		}
		if s.isSweeping() {
			isBusy = true
			if err := b.askForLost(ctx, s); err != nil && !errors.Is(err, coldstore.ErrUnavailable) {
				return false, err
			}
		}
	}
	if !isBusy && r.searches != nil {
		b.endRefetch()
	}
	return isBusy, nil
}

func (b *Backfill) beginRefetch(files []volume.Sealed) error {
	var searches []*lostSearch
	for _, part := range []archive.Part{archive.Blocks, archive.Endings} {
		runs, err := b.archive.LostHeights(part)
		if err != nil {
			return err
		}
		s := &lostSearch{search: search{part: part, turn: b.searchFor(part).turn}, runs: runs}
		b.beginSweep(&s.search, uint64(b.archive.Height()))
		searches = append(searches, s)
	}
	b.refetch.files, b.refetch.searches, b.refetch.retryAt = files, searches, time.Time{}
	return nil
}

func (b *Backfill) endRefetch() {
	r := &b.refetch
	for _, s := range r.searches {
		stillLost := s.highestLost(uint64(b.archive.Height()), b.archive.KeptFrom())
		if stillLost != 0 {
			r.retryAt = time.Now().Add(b.askAgainAfter)
		}
		if s.hasStored {
			r.hasNewRecords = r.hasNewRecords || s.part == archive.Blocks
			b.Logger.Info("fetched again what the cold store had lost", "part", s.part, "all", stillLost == 0)
		}
	}
	r.searches = nil
	r.sought.Store(new(r.files))
}

// askForLost takes one page from the peer whose turn it is. One that is silent, or cannot tell yet, keeps its place.
func (b *Backfill) askForLost(ctx context.Context, s *lostSearch) error {
	peer, found := b.nextSweptPeer(s.sweep, time.Now())
	if !found {
		return watch.Sleep(ctx, pageGap)
	}
	top := s.sweep.left[peer]
	if !slices.Contains(b.sources(), peer) {
		s.sweep.left[peer] = 0 // It has retired since the round began.
		return nil
	}
	source, from := b.peerSource(peer), uint64(s.runs[0].From)
	items, _ := source(ctx, getPage{Part: s.part, From: from, To: top})
	items = items[:min(uint64(len(items)), top-from+1)]
	s.sweep.left[peer] -= uint64(len(items))

	var records []*archive.Record
	endings := map[unit.Height][]byte{}
	trace := b.tracedBy(ctx, source)
	for i, item := range items {
		h := unit.Height(top) - unit.Height(i)
		if len(item) == 0 || s.highestLost(uint64(h), b.archive.KeptFrom()) != uint64(h) {
			continue
		}
		if s.part == archive.Endings {
			if b.areOwnEndings(h, item) {
				endings[h] = item
			}
		} else if record, err := b.checkLostBlock(h, item, trace); err == nil {
			records = append(records, record)
		} else {
			s.sweep.left[peer] = 0
			break
		}
	}
	return b.replaceLost(s, records, endings)
}

// checkLostBlock is stricter than the check for a gap: not even an empty block that was given up may replace the node's own.
func (b *Backfill) checkLostBlock(h unit.Height, item []byte, trace ancestryCheck) (*archive.Record, error) {
	record, err := archive.DecodeBlock(archive.Blocks, h, item)
	if err != nil {
		return nil, err
	}
	if err := b.checkCommit(record, record.Matches); err != nil {
		return nil, err
	}
	if err := b.checkNotGivenUp(record); err != nil {
		return nil, err
	}
	return record, trace(record)
}

// areOwnEndings reports whether an item is the one that was lost. The archive keeps its hash on the disk.
func (b *Backfill) areOwnEndings(h unit.Height, item []byte) bool {
	own, _ := b.archive.EndingsHash(h) // The archive reports its own damage.
	hash := unit.Sum(item)
	return bytes.Equal(own, hash[:])
}

func (b *Backfill) replaceLost(s *lostSearch, records []*archive.Record, endings map[unit.Height][]byte) (err error) {
	if len(records) > 0 {
		err = b.archive.FillRecords(records) // with their transactions
	} else if len(endings) > 0 {
		err = b.archive.FillEndings(endings)
	}
	if err != nil {
		return err
	}
	for _, record := range records {
		s.noteStored(record.Height)
	}
	for h := range endings {
		s.noteStored(h)
	}
	return nil
}

// runUpTo is the index of the last run that begins at or below a height, or -1.
func (s *lostSearch) runUpTo(h unit.Height) int {
	return sort.Search(len(s.runs), func(i int) bool { return s.runs[i].From > h }) - 1
}

// highestLost is the highest height, up to top, that is lost and still to be kept, or 0.
func (s *lostSearch) highestLost(top uint64, keptFrom unit.Height) uint64 {
	i := s.runUpTo(unit.Height(top))
	if i < 0 || min(s.runs[i].To, unit.Height(top)) < keptFrom {
		return 0
	}
	return min(uint64(s.runs[i].To), top)
}

// noteStored takes a height out of its run.
func (s *lostSearch) noteStored(h unit.Height) {
	i := s.runUpTo(h)
	halves := []archive.Gap{{From: s.runs[i].From, To: h - 1}, {From: h + 1, To: s.runs[i].To}}
	s.runs = slices.Replace(s.runs, i, i+1, slices.DeleteFunc(halves, func(g archive.Gap) bool { return g.From > g.To })...)
	s.hasStored = true
}
