package mirror

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// pieceOrders is how many orders are read from the book at once. A match may have to wait for one piece.
	pieceOrders = 512
	// maxBlocksBehind bounds how far a mirror may trail the book, and a subscriber its mirror. Beyond that it is ended.
	maxBlocksBehind = 128
)

// A mirror is one market's orders, as far as they are in the depth.
type mirror struct {
	market   unit.Market
	life     context.Context
	end      context.CancelCauseFunc
	steps    chan step
	progress *watch.Value[progress]
	users    int // belongs to the Set's lock

	mu          sync.Mutex // The book never takes it.
	orders      *btree.BTreeG[book.Queued]
	subscribers map[*Subscription]bool
}

// A step is what one committed block did to the market.
type step struct {
	height  unit.Height
	changed []book.Queued
	isEmpty bool
}

type progress struct {
	height  unit.Height
	isWhole bool // the orders are exactly those of that height
}

func newMirror(market unit.Market) *mirror {
	isAhead := func(x, y book.Queued) bool { return book.ComparePriority(x, y) < 0 }
	m := &mirror{
		market: market, steps: make(chan step, maxBlocksBehind), progress: watch.New(progress{}),
		orders: btree.NewBTreeGOptions(isAhead, btree.Options{NoLocks: true}), subscribers: map[*Subscription]bool{},
	}
	m.life, m.end = context.WithCancelCause(context.Background())
	return m
}

// offer never waits.
func (m *mirror) offer(s step) {
	select {
	case m.steps <- s:
	default:
		m.end(errOverrun)
	}
}

func (m *mirror) run(s *Set) {
	m.end(contain.Panics(func() error {
		first, last, err := m.list(s)
		if err != nil {
			return err
		}
		return m.follow(first, last)
	}))
}

// list copies the market from the book. Blocks commit meanwhile, so it returns the heights of its first piece and its last.
func (m *mirror) list(s *Set) (first, last unit.Height, _ error) {
	s.listing.Lock()
	defer s.listing.Unlock()
	var heights []unit.Height
	for _, side := range []unit.Side{unit.Buy, unit.Sell} {
		var piece []book.Queued
		for hasMore := true; hasMore; hasMore = len(piece) > 0 {
			err := s.readBook(func(matcher *match.Matcher, height unit.Height) {
				piece = matcher.NextInQueue(m.market, side, piece, pieceOrders)
				heights = append(heights, height)
			})
			if err := cmp.Or(err, m.life.Err()); err != nil {
				return 0, 0, err
			}
			for _, q := range piece {
				m.set(q)
			}
		}
	}
	return heights[0], heights[len(heights)-1], nil
}

// follow applies every block after the first piece's. A step gives whole sizes and not differences, so to apply one that
// a piece had already taken in does no harm, and the mirror is whole once it has passed the last piece's height.
func (m *mirror) follow(height, wholeFrom unit.Height) error {
	m.progress.Store(progress{height, height >= wholeFrom})
	for {
		select {
		case <-m.life.Done():
			return nil
		case s := <-m.steps:
			if s.height > height+1 || m.life.Err() != nil { // after an interruption, a step may be of another book
				return errInterrupted
			}
			if s.height == height+1 {
				height++
				m.advance(s, height >= wholeFrom)
			}
		}
	}
}

func (m *mirror) advance(s step, isWhole bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.isEmpty {
		s.changed = m.lapsedBy(s.height)
	}
	update := &Update{Height: s.height, Changes: m.apply(s.changed)}
	for sub := range m.subscribers {
		sub.offer(update)
	}
	m.progress.Store(progress{s.height, isWhole})
}

// lapsedBy lists the orders that an empty block has outlived, with nothing left. The book removes them only at its next match.
func (m *mirror) lapsedBy(height unit.Height) (lapsed []book.Queued) {
	for q := range m.orders.Scan {
		if q.Expiry <= height {
			q.Left = 0
			lapsed = append(lapsed, q)
		}
	}
	return lapsed
}

// apply returns the net changes, in order of arrival.
func (m *mirror) apply(changed []book.Queued) []Change {
	slices.SortStableFunc(changed, func(x, y book.Queued) int { return cmp.Compare(x.Arrival, y.Arrival) })
	changes := make([]Change, 0, len(changed))
	for i, q := range changed {
		if isOverruled := i+1 < len(changed) && changed[i+1].Arrival == q.Arrival; isOverruled {
			continue
		}
		if before := m.set(q); before != q.Left {
			changes = append(changes, Change{q, before, m.nextAtPrice(q)})
		}
	}
	return changes
}

// nextAtPrice is the ID of the order behind q at its price, or 0 if there is none or q has gone.
func (m *mirror) nextAtPrice(q book.Queued) (id unit.ID) {
	if q.Left == 0 {
		return 0
	}
	q.Arrival++
	m.orders.Ascend(q, func(next book.Queued) bool {
		if next.Side == q.Side && next.Price == q.Price {
			id = next.ID
		}
		return false
	})
	return id
}

// set returns what was left of the order before.
func (m *mirror) set(q book.Queued) unit.Lots {
	var old book.Queued
	if q.Left == 0 {
		old, _ = m.orders.Delete(q)
	} else {
		old, _ = m.orders.Set(q)
	}
	return old.Left
}

func (m *mirror) add(sub *Subscription) *Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.subscribers[sub] = true
	return &Snapshot{Height: m.progress.Load().height, orders: m.orders.Copy()}
}

func (m *mirror) remove(sub *Subscription) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.subscribers, sub)
}
