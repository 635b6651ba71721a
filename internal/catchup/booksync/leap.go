package booksync

// This file chooses between replaying and fetching, for a book that is behind: the replica's, or one that is being made.
//
// A snapshot is worth having if the book, at its present pace, would not reach it in the time that it takes to get.
// That is asked before a download begins, and again before the book is given up for it. It ends no download, since
// liars could then have one thrown away by serving batches for a while. Only a book that has passed a snapshot does.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// leapCosts stands for all that a snapshot costs beyond its download and its reading: the new book is saved,
	// the streams of depth are broken, and the outcomes of the blocks that it skips must be fetched.
	leapCosts = 5 * time.Second
	// A book's pace is that of the last paceSpan. It is unknown until the book has been watched for leastPaceSpan.
	paceSpan, leastPaceSpan = 5 * time.Second, 2 * time.Second
	// Until a download of timedChunks has been timed, a chunk is expected to take half of an ordinary cloud volume's time.
	usualChunkTime, timedChunks = 8 * time.Millisecond, 16
)

// paces are those of the book and of downloads. The zero paces have measured nothing. They are safe for concurrent use.
type paces struct {
	mu         sync.Mutex
	sightings  []sighting // of the book, oldest first
	chunkTakes time.Duration
}

type sighting struct {
	at     time.Time
	height unit.Height
}

func (p *paces) noteBook(height unit.Height) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isOfNoUse := func(s sighting) bool { return time.Since(s.at) > paceSpan || s.height > height }
	p.sightings = append(slices.DeleteFunc(p.sightings, isOfNoUse), sighting{time.Now(), height})
}

// forgetBook is for a book that is not replaying, or has been replaced.
func (p *paces) forgetBook() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sightings = nil
}

// blocksIn is how many the book would follow in that time.
func (p *paces) blocksIn(span time.Duration) (blocks unit.Height, isKnown bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sightings) == 0 {
		return 0, false
	}
	first, last := p.sightings[0], p.sightings[len(p.sightings)-1]
	watched := last.at.Sub(first.at)
	if watched < leastPaceSpan {
		return 0, false
	}
	return unit.Height(float64(last.height-first.height) * span.Seconds() / watched.Seconds()), true
}

func (p *paces) noteDownload(chunks uint32, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if chunks >= timedChunks {
		p.chunkTakes = min(took/time.Duration(chunks), chunkTime)
	}
}

func (p *paces) timeFor(chunks uint32) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Duration(chunks) * cmp.Or(p.chunkTakes, usualChunkTime)
}

// leapTime is what a snapshot costs once it is here.
func (s *seeker) leapTime() time.Duration { return leapCosts + s.Replica.ReadingTime() }

// isFarBehind reports whether the replica's book has more trading to follow than any snapshot would cost.
func (s *seeker) isFarBehind() bool { return s.Replica.Backlog() > s.leapTime() }

// foremost is the position of the book that a snapshot must beat, and the try that is making that, if any.
func (s *seeker) foremost() (replica.Position, *transfer.Try) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m := s.making; m != nil {
		return replica.Position{HasBook: true, Height: m.height}, m.try
	}
	return s.Replica.Position.Load(), nil
}

// watchBook measures the foremost book, and ends the tries that it has passed.
func (s *seeker) watchBook() {
	at, kept := s.foremost()
	if !at.HasBook {
		s.paces.forgetBook()
		return
	}
	s.paces.noteBook(at.Height)
	s.fetcher.Cancel(func(try *transfer.Try) bool { return try != kept && try.Height <= at.Height })
}

// leastOfUse is the oldest height of which a snapshot is worth having, if so many of its chunks have yet to come.
func (s *seeker) leastOfUse(chunks uint32) unit.Height {
	at, _ := s.foremost()
	if !at.HasBook {
		return 0
	}
	blocks, isKnown := s.paces.blocksIn(s.leapTime() + s.paces.timeFor(chunks))
	if !isKnown {
		return math.MaxUint64
	}
	return at.Height + blocks + 1
}

// awaitUse holds back a snapshot that has come, for as long as the book is about to reach it.
func (s *seeker) awaitUse(ctx context.Context, height unit.Height) error {
	for height < s.leastOfUse(0) && watch.Sleep(ctx, peering.AskEvery/2) == nil {
	}
	return ctx.Err()
}
