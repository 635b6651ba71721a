package mirror

import (
	"context"
	"iter"
	"reflect"
	"sync"

	"github.com/tidwall/btree"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Snapshot is a market's orders after one block. It shares with its mirror whatever has not changed since.
type Snapshot struct {
	Height unit.Height
	orders *btree.BTreeG[book.Queued]
}

// IsEmpty reports whether it has no order.
func (s *Snapshot) IsEmpty() bool { return s.orders.Len() == 0 }

// Pages yields the bids and then the asks, as they would fill. The last page is the only one
// with fewer than size, and may have none. A page lasts until the next.
func (s *Snapshot) Pages(size int) iter.Seq[[]book.Queued] {
	return func(yield func([]book.Queued) bool) {
		var page []book.Queued
		for q := range s.orders.Scan {
			page = append(page, q)
			if len(page) < size {
				continue
			}
			if !yield(page) {
				return
			}
			page = page[:0]
		}
		yield(page)
	}
}

// An Update is what one block did to a market. All its subscribers share it, and none may change it.
type Update struct {
	Height  unit.Height
	Changes []Change // by arrival, so a new order goes behind all others at its price

	renderings sync.Map
}

// A Change is an order as a block left it.
type Change struct {
	book.Queued
	Before unit.Lots // what was left of it before the block, or 0 if it was not in the depth
	// InFrontOf is the next order at its price, once the changes before this one are made, or 0.
	// An order that enters the depth has one only if it was hidden, and so has kept its place.
	InFrontOf unit.ID
}

// Render calls render once for all the subscribers who want the update as a T.
func Render[T any](u *Update, render func() T) T {
	once, _ := u.renderings.LoadOrStore(reflect.TypeFor[T](), sync.OnceValue(render))
	return once.(func() T)()
}

// A Subscription gets an Update for every block, or ends.
type Subscription struct {
	life    context.Context
	end     context.CancelCauseFunc
	updates chan *Update
}

// offer never waits.
func (s *Subscription) offer(u *Update) {
	select {
	case s.updates <- u:
	default:
		s.end(errSlowReader)
	}
}

// Err says why the subscription has ended, or is nil.
func (s *Subscription) Err() error { return context.Cause(s.life) }

// Next waits for the next block.
func (s *Subscription) Next() (*Update, error) {
	select {
	case u := <-s.updates:
		if s.Err() == nil { // nothing may follow a gap
			return u, nil
		}
	case <-s.life.Done():
	}
	return nil, s.Err()
}
