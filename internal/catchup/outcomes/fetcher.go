package outcomes

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// grace is how long a block may wait for this validator's own book before peers are asked.
	grace = 300 * time.Millisecond
	// maxSought is how far below the newest block statements are still sought.
	maxSought = 512
	// The newest liveHeights are fetched at once, liveFetches at a time. Older ones,
	// as after a restart, must not hold those up nor swamp the donors: one starts each tick.
	liveHeights = 16
	liveFetches = 8
	oldFetches  = 4
	tick        = 100 * time.Millisecond
)

// fetcher decides which heights to fetch, and when.
type fetcher struct {
	Config
	checking sync.Mutex // one answer is decoded at a time, which bounds what liars can make it allocate

	mu       sync.Mutex
	seen     unit.Height              // the newest block considered
	missing  map[unit.Height]bool     // up to seen
	requests map[unit.Height]*request // those of missing that are being fetched
	peers    *peering.Ranking
}

func newFetcher(cfg Config) *fetcher {
	f := &fetcher{
		Config: cfg, seen: cfg.Archive.BookHeight(), missing: map[unit.Height]bool{},
		requests: map[unit.Height]*request{}, peers: peering.NewRanking(terms),
	}
	for peer := range unit.Validator(cfg.Validators) {
		f.peers.Of(peer)
	}
	f.seen = min(f.seen, cfg.Archive.Height())
	f.review(cfg.Archive.Height())
	return f
}

func (f *fetcher) run(ctx context.Context, syncing func() bool) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	var lastOld time.Time
	missedUpTo := f.Archive.Height() // the blocks that were committed before this node was current
	for ctx.Err() == nil {
		head := f.Archive.Height()
		if syncing() {
			missedUpTo = head
		}
		due := f.BookLag() >= grace
		if err := f.takeWitnessed(head, due); err != nil {
			return err
		}
		waiting := f.review(head)
		for _, h := range waiting {
			live := h+f.blocks(liveHeights) > head && !syncing()
			if (!due && h > f.Archive.BookHeight()) || (!live && time.Since(lastOld) < tick) {
				continue
			}
			if !live && h <= missedUpTo && f.willBeReplayed(h) {
				continue
			}
			r, settled := f.open(h, live)
			if r != nil {
				fetching.Go(func() { f.fetch(ctx, r) })
			}
			if !live && !settled {
				lastOld = time.Now()
			}
		}
		f.awaitChange(ctx, head, len(waiting) > 0)
	}
	return ctx.Err()
}

// willBeReplayed reports whether the book is on its way to a height. It replays about as fast as old statements are fetched,
// so to fetch those too would only take its cores.
func (f *fetcher) willBeReplayed(h unit.Height) bool {
	return h > f.Archive.BookHeight() && f.BookAdvances != nil && f.BookAdvances()
}

// takeWitnessed lets this validator be its own first donor, for the blocks that it witnessed and its book has not followed.
func (f *fetcher) takeWitnessed(head unit.Height, bookIsLate bool) error {
	if bookIsLate {
		return f.Archive.SettleWitnessed(head)
	}
	return f.Archive.SettleWitnessed(f.Archive.BookHeight())
}

// awaitChange waits for the next block, or for a tick if there is work left.
func (f *fetcher) awaitChange(ctx context.Context, head unit.Height, workLeft bool) {
	if workLeft {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, tick)
		defer cancel()
	}
	_ = f.Archive.AwaitBlock(ctx, head+1) // the caller looks at ctx
}

// review takes in the blocks up to head, drops the heights that are no longer
// sought, and returns in order those for which nobody has been asked.
func (f *fetcher) review(head unit.Height) (waiting []unit.Height) {
	oldest := head - min(head, f.blocks(maxSought)) + 1
	var added []unit.Height
	for h := max(f.seen+1, oldest); h <= head; h++ { // only this goroutine changes seen
		if !f.Archive.HasOutcomes(h) {
			added = append(added, h)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, h := range added {
		f.missing[h] = true
	}
	f.seen = head
	maps.DeleteFunc(f.missing, func(h unit.Height, _ bool) bool { return h < oldest || f.Archive.JustFollowed(h) })
	f.announce()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.missing)), func(h unit.Height) bool { return f.requests[h] != nil })
}

// announce tells the archive which heights its readers should wait for.
func (f *fetcher) announce() {
	seen, missing := f.seen, maps.Clone(f.missing)
	f.Archive.Seek(func(h unit.Height) bool { return h > seen || missing[h] })
}

// open returns a new request, unless there is no room or no header yet, or the
// height is settled without one.
func (f *fetcher) open(h unit.Height, live bool) (r *request, settled bool) {
	if !f.hasRoom(live) {
		return nil, false
	}
	record, err := f.Archive.Block(h)
	if err != nil {
		return nil, false // it was jumped over, and its header is being fetched
	}
	if record.Header.Statements.Count == 0 || !f.needs(h) {
		f.finish(h)
		return nil, true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.requests[h] = newRequest(record, live)
	return f.requests[h], false
}

func (f *fetcher) hasRoom(live bool) bool {
	room := oldFetches
	if live {
		room = liveFetches
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.requests {
		if r.live == live {
			room--
		}
	}
	return room > 0
}

// finish ends the search for a height, found or not.
func (f *fetcher) finish(h unit.Height) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.missing, h)
	delete(f.requests, h)
	f.announce()
}
