// Package mirror keeps order-by-order copies of the committed book, for the markets that somebody follows.
//
// Subscribers read a copy and never the book, so the book's work is the same for one of them as for a thousand, and it
// waits for none. It lists a market once, in short pieces, and then hands over each block's changes. A market that
// nobody follows has no copy.
package mirror

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	errInterrupted = refusal.Errorf(refusal.CatchingUp, "this node's book was reset, or has skipped blocks; subscribe again for a new snapshot")
	errOverrun     = refusal.Errorf(refusal.Overloaded, "this node is too busy to follow the book order by order; try another")
	errSlowReader  = refusal.Errorf(refusal.Overloaded, "this subscriber is over %d blocks behind; subscribe again for a new snapshot", maxBlocksBehind)
)

// A Reader calls read with the book and its committed height, and keeps the book from changing meanwhile. It fails if there is no book.
type Reader func(read func(*match.Matcher, unit.Height)) error

// A Set is one book's mirrors. It is safe for concurrent use.
// The book's owner calls Committing, PassedEmpty and Interrupt, while it shuts out its Reader.
type Set struct {
	readBook Reader
	listing  sync.Mutex // one market is listed at a time, so that subscribers can take one core at most

	mu      sync.Mutex // is never held for long
	mirrors map[unit.Market]*mirror
}

// NewSet returns one with no mirrors.
func NewSet(readBook Reader) *Set {
	return &Set{readBook: readBook, mirrors: map[unit.Market]*mirror{}}
}

func (s *Set) all() []*mirror {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mirrors) == 0 {
		return nil
	}
	return slices.Collect(maps.Values(s.mirrors))
}

// Committing must come just before the matcher commits the block of that height.
func (s *Set) Committing(matcher *match.Matcher, height unit.Height) {
	mirrors := s.all()
	if len(mirrors) == 0 {
		return
	}
	markets := make([]unit.Market, len(mirrors))
	for i, m := range mirrors {
		markets[i] = m.market
	}
	for i, changed := range matcher.QueueChanges(markets) {
		mirrors[i].offer(step{height: height, changed: changed})
	}
}

// PassedEmpty says that the book has followed an empty block.
func (s *Set) PassedEmpty(height unit.Height) {
	for _, m := range s.all() {
		m.offer(step{height: height, isEmpty: true})
	}
}

// Interrupt ends every subscription, because the book is being dropped or replaced.
func (s *Set) Interrupt() {
	for _, m := range s.all() {
		m.end(errInterrupted)
	}
}

// Subscribe returns a market's orders as of a height that is at least the given one, and a subscription to every
// block after that. The subscription lasts until ctx ends, which it must, even after an error.
func (s *Set) Subscribe(ctx context.Context, market unit.Market, atLeast unit.Height) (*Snapshot, *Subscription, error) {
	m := s.join(market)
	ctx, end := context.WithCancelCause(ctx)
	unlink := context.AfterFunc(m.life, func() { end(context.Cause(m.life)) })
	sub := &Subscription{life: ctx, end: end, updates: make(chan *Update, maxBlocksBehind)}
	leave := func() {
		unlink()
		m.remove(sub)
		s.leave(m)
	}
	defer func() { context.AfterFunc(ctx, leave) }() // only after add, which it undoes
	isReady := func(p progress) bool { return p.isWhole && p.height >= atLeast }
	if _, err := m.progress.Await(ctx, isReady); err != nil {
		return nil, nil, context.Cause(ctx)
	}
	return m.add(sub), sub, nil
}

func (s *Set) join(market unit.Market) *mirror {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.mirrors[market]
	if m == nil || m.life.Err() != nil {
		m = newMirror(market)
		s.mirrors[market] = m
		go m.run(s)
	}
	m.users++
	return m
}

func (s *Set) leave(m *mirror) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m.users--
	if m.users > 0 {
		return
	}
	m.end(nil)
	if s.mirrors[m.market] == m {
		delete(s.mirrors, m.market)
	}
}
