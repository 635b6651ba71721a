package hlapi

// Hyperliquid's lists have no place to name a gap. So each list and snapshot goes
// through checkCovered, and is either whole or refused.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// clockSlack is how far ahead of this validator's clock a client's "now" may be.
const clockSlack = 500 * time.Millisecond

var errSpanOpen = refusal.Errorf(refusal.CatchingUp, "this validator has no block as late as the endTime yet; ask again, ask another, or send no endTime")

// confirm waits until this validator can answer a query, and returns the height that the answer must take in.
func (s *Server) confirm(ctx context.Context, q *query, takes arguments) (unit.Height, error) {
	if takes&theBook != 0 {
		return s.Port.ConfirmBook(ctx)
	}
	height, err := s.Port.ConfirmCurrent(ctx)
	if err != nil || takes&aSpan == 0 || q.End == 0 {
		return height, err
	}
	return s.awaitEnd(ctx, q.end())
}

// awaitEnd waits for a block at or after the end of a span, and returns its height. A client does not ask again
// for a time that has passed, so no later block may fall in it. An end that is still to come means the present.
func (s *presenter) awaitEnd(ctx context.Context, end unit.Time) (unit.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, s.times.trail+clockSlack)
	defer cancel()
	isToCome := time.Until(end.Clock()) > clockSlack
	for {
		state, height := s.Node.Ledger()
		if isToCome || state.Time() >= end {
			return height, nil
		}
		if s.Archive.AwaitBlock(ctx, height+1) != nil {
			return 0, errSpanOpen
		}
	}
}

// awaitTotals waits until the accounts' valuations take in a height.
func (s *presenter) awaitTotals(ctx context.Context, height unit.Height) error {
	patience, cancel := context.WithTimeout(ctx, s.times.trail)
	defer cancel()
	if s.History.AwaitValuations(patience, height) != nil {
		return errNoHistory
	}
	return nil
}

// checkCovered refuses a list that lacks part of its span up to a height. What is
// too old to be kept does not count, nor does a reset of the book, of which no node lists anything.
func checkCovered[T any](list history.List[T], upTo unit.Height) error {
	for _, gap := range list.Gaps {
		switch {
		case gap.Cause == history.Trailing && list.Height < upTo:
			return errNoHistory
		case gap.Cause == history.Missed:
			return refusal.Errorf(refusal.NotKept, "this validator's history has a gap from %d; ask another, or for a later time", millis(gap.From))
		}
	}
	return nil
}

// A source reads a page of one subject's history.
type source[S, T any] func(context.Context, S, history.Page) (history.List[T], error)

// whole reads a page that lacks nothing up to a height.
func whole[S, T any](ctx context.Context, read source[S, T], subject S, page history.Page, upTo unit.Height) (history.List[T], error) {
	page.AsksPeers = true
	list, err := read(ctx, subject, page)
	if err != nil {
		return list, err
	}
	return list, checkCovered(list, upTo)
}

// An event is an item of history.
type event interface{ Where() history.Place }

// A pagedEvent is one from which a later page can go on.
type pagedEvent interface {
	event
	Cursor() []byte
}

// maxRecordsRead bounds the work of making one page of entries.
const maxRecordsRead = 100_000

// tooManyRecords refuses a list that would have to be made from over maxRecordsRead. Its client must be able to get
// past them, so it names the millisecond at which the reading stopped.
func tooManyRecords(at unit.Time) error {
	const text = "this list would have to be made from over %d records of history, up to the time %d. " +
		"Ask with an endTime of %d, and with a startTime of %d; the native API has that millisecond in pages"
	return refusal.Errorf(refusal.NotKept, text, maxRecordsRead, millis(at), millis(at)-1, millis(at)+1)
}

// entriesOf is the source of a list that leaves out or joins some of history's records. A page's limit counts
// entries and not records, so that a short page means that there are no more, and its last entry is whole.
// add returns the entries so far with one more record taken in.
func entriesOf[S any, R pagedEvent, E any](read source[S, R], add func([]E, R) []E) source[S, E] {
	return func(ctx context.Context, subject S, page history.Page) (entries history.List[E], _ error) {
		limit := page.Limit
		page.Limit++ // only the start of one more entry shows that the last is whole
		var lastTaken R
		for recordsRead := 0; recordsRead < maxRecordsRead; {
			records, err := read(ctx, subject, page)
			if err != nil {
				return history.List[E]{}, err
			}
			if recordsRead == 0 || page.Oldest { // this page has the newest records so far
				entries.Height = records.Height
			}
			entries.Gaps = append(entries.Gaps, records.Gaps...)
			for _, record := range records.Items {
				entries.Items = add(entries.Items, record)
				if len(entries.Items) > limit {
					entries.Items = entries.Items[:limit]
					entries.Next = lastTaken.Cursor()
					entries.Gaps = gapsBeforeCut(entries.Gaps, lastTaken.Where().Time, page.Oldest)
					return entries, nil
				}
				lastTaken = record
			}
			if records.Next == nil {
				return entries, nil
			}
			recordsRead += page.Limit
			page.After, page.Limit = records.Next, history.MaxLimit
			api.GiveWay(ctx)
		}
		return history.List[E]{}, tooManyRecords(lastTaken.Where().Time)
	}
}

// only is a source of the records that pass a test.
func only[S any, R pagedEvent](read source[S, R], passes func(*R) bool) source[S, R] {
	return entriesOf(read, func(entries []R, record R) []R {
		if !passes(&record) {
			return entries
		}
		return append(entries, record)
	})
}

// gapsBeforeCut leaves out the gaps that lie beyond the time at which a list is cut.
func gapsBeforeCut(gaps []history.Gap, cut unit.Time, oldestFirst bool) []history.Gap {
	if oldestFirst {
		return gapsUpTo(gaps, cut)
	}
	return slices.DeleteFunc(gaps, func(g history.Gap) bool { return g.To < cut })
}

// latest lists the newest events, newest first.
func latest[S any, T event](ctx context.Context, read source[S, T], subject S, limit int, r request) ([]T, error) {
	list, err := whole(ctx, read, subject, history.Page{Limit: limit}, r.confirmed)
	if err := cmp.Or(err, api.Reserve(ctx, len(list.Items))); err != nil {
		return nil, err
	}
	return list.Items, nil
}

// inSpan lists a request's span, oldest first unless it is reversed. If that has too many events,
// it gives those next to its start, or the latest if it is reversed or names no start.
func inSpan[S any, T event](ctx context.Context, read source[S, T], subject S, r request) ([]T, error) {
	fromOldest := r.Start != nil && !r.Reversed
	events, err := fromOneEnd(ctx, read, subject, r, fromOldest)
	if err != nil {
		return nil, err
	}
	if !fromOldest && !r.Reversed {
		slices.Reverse(events)
	}
	return events, nil
}

// fromOneEnd lists events from the oldest of a request's span on, or from its newest back.
//
// A client goes on from the time of the last event that it got, or from the next millisecond. So beyond
// maxListed the reply still runs to the end of a millisecond, and of another one than it began with.
func fromOneEnd[S any, T event](ctx context.Context, read source[S, T], subject S, r request, fromOldest bool) ([]T, error) {
	var events []T
	millisOf := func(i int) int64 { return millis(events[i].Where().Time) }
	mayEndBefore := func(next T) bool {
		last := len(events) - 1
		return len(events) >= maxListed && millisOf(0) != millisOf(last) && millisOf(last) != millis(next.Where().Time)
	}
	for page := r.page(maxListed, fromOldest); ; {
		page.AsksPeers = true
		list, err := read(ctx, subject, page)
		if err := cmp.Or(err, api.Reserve(ctx, len(list.Items))); err != nil {
			return nil, err
		}
		for _, next := range list.Items {
			if mayEndBefore(next) {
				list.Gaps = gapsBeforeCut(list.Gaps, events[len(events)-1].Where().Time, fromOldest)
				return events, checkCovered(list, r.confirmed)
			}
			if len(events) == maxRecordsRead {
				return nil, tooManyRecords(next.Where().Time)
			}
			events = append(events, next)
		}
		if err := checkCovered(list, r.confirmed); err != nil || list.Next == nil {
			return events, err
		}
		page.After, page.Limit = list.Next, history.MaxLimit-1 // entriesOf reads one more
		api.GiveWay(ctx)
	}
}

func gapsUpTo(gaps []history.Gap, end unit.Time) []history.Gap {
	return slices.DeleteFunc(gaps, func(g history.Gap) bool { return g.From > end })
}

// backlogOf is a channel's snapshot: the latest events up to a height, oldest first.
func backlogOf[S any, T event](ctx context.Context, read source[S, T], subject S, upTo unit.Height) ([]T, error) {
	for page := (history.Page{Limit: backlogItems}); ; {
		list, err := whole(ctx, read, subject, page, upTo)
		if err != nil {
			return nil, err
		}
		slices.Reverse(list.Items)
		tooNew := slices.IndexFunc(list.Items, func(e T) bool { return e.Where().Height > upTo })
		if tooNew < 0 {
			return list.Items, nil
		}
		page.To = list.Items[tooNew].Where().Time - 1 // the feed will send those
	}
}
