package book

import (
	"cmp"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/offheap"
)

// An order is stored in two parts, under one ref. Its record belongs to its account's shard, and its place to its
// ladder. So a step that is split by shard and one that is split by ladder each wait for one cache line of it.

// A ref names an order, or a string in the arena. The zero ref names nothing.
type ref uint32

// A record fills one cache line. From its commit until it is freed, only Size, Left, Visibility and isOpen
// change: a checkpoint reads the rest without a lock.
type record struct {
	Order
	account accountIndex

	// These are its Evidence, laid out so as to leave room for isOpen.
	own, common ref
	ownLength   uint16
	labels      labels

	isOpen bool
}

func (r *record) evidence() Evidence { return Evidence{r.own, r.common, r.ownLength, r.labels} }

// A place is where an order stands in the queue at its price.
type place struct {
	arrival    uint64 // or notArrived
	prev, next ref
}

// notArrived is the arrival number of an order that is not yet linked to its level.
const notArrived = math.MaxUint64

// pageSize is the number of orders by which a store grows.
const pageSize = 1 << 13

// A store holds orders in pages that never move, so growing copies none and the garbage collector has nothing to scan.
//
// A view may be read from another goroutine while the store grows, as long as the orders that it reads are not freed.
type store struct {
	records  [][]record // not pointers to arrays, whose nil check would read a second cold line
	places   [][]place
	expiries []*expiryPage
	last     ref   // the highest ref handed out so far
	freed    []ref // reused newest first
	pool     offheap.Pool
}

func (s *store) at(r ref) *record { return &s.records[r/pageSize][r%pageSize] }

func (s *store) place(r ref) *place { return &s.places[r/pageSize][r%pageSize] }

func (s *store) view() store { return store{records: s.records, places: s.places, pool: s.pool} }

// reserve grows the store until it can hand out n more refs.
func (s *store) reserve(n int) {
	for highest := int(s.last) + n - len(s.freed); highest >= len(s.records)*pageSize; {
		if highest > int(^ref(0)) {
			panic("book: the store of orders is full")
		}
		s.records = append(s.records, offheap.Make[record](&s.pool, pageSize))
		s.places = append(s.places, offheap.Make[place](&s.pool, pageSize))
		s.expiries = append(s.expiries, new(expiryPage))
	}
}

// alloc hands out a ref that has been reserved. Its record still holds whatever it held when it was freed.
func (s *store) alloc() ref {
	if len(s.freed) > 0 {
		return pop(&s.freed)
	}
	s.last++
	return s.last
}

// pop takes the last of some refs.
func pop(refs *[]ref) ref {
	last := len(*refs) - 1
	r := (*refs)[last]
	*refs = (*refs)[:last]
	return r
}

// A stock is a section's free refs of one size. A section frees about as many as it uses, and keeps those. So sections
// seldom meet at the lock of the storage that they share, where a goroutine that has to wait would be put to sleep.
type stock struct {
	refs  []ref // the last is used first
	ready int   // how many of the last have had their memory asked for
	used  int   // since the last commit
}

const (
	readyAtOnce = 8   // hints that come together overlap their cache misses
	maxRefill   = 256 // refs that a stock takes from the shared storage at a time
)

// refill is for an empty stock. It takes more the more it has used, and while alloc has any refs that were freed, only those.
func (s *stock) refill(most, freed int, alloc func() ref) {
	s.refs = append(s.refs, make([]ref, min(1+s.used, most, cmp.Or(freed, most)))...)
	for i := range slices.Backward(s.refs) {
		s.refs[i] = alloc()
	}
}

// take returns the next ref of a stock that is not empty, and any whose memory should now be asked for. That keeps a batch ahead.
func (s *stock) take() (next ref, soon []ref) {
	if s.ready <= readyAtOnce {
		unready := s.refs[:len(s.refs)-s.ready]
		soon = lastOf(unready, min(1+s.used, readyAtOnce))
		s.ready += len(soon)
	}
	s.ready--
	s.used++
	return pop(&s.refs), soon
}

// giveBack moves to a list of free refs all that the stock has beyond twice what it has just used.
func (s *stock) giveBack(freed *[]ref) {
	kept := min(len(s.refs), 2*s.used)
	*freed = append(*freed, s.refs[kept:]...)
	if s.refs, s.ready, s.used = s.refs[:kept], 0, 0; cap(s.refs) > max(maxFreedAtOnce, 4*kept) {
		s.refs = slices.Clone(s.refs)
	}
}

func (b *Book) newRef(s *section) ref {
	if len(s.spareOrders.refs) == 0 {
		if !b.sharded {
			b.orders.reserve(maxRefill)
		}
		b.storageMu.Lock()
		s.spareOrders.refill(maxRefill, len(b.orders.freed), b.orders.alloc)
		b.storageMu.Unlock()
	}
	r, soon := s.spareOrders.take()
	b.orders.prefetchSpares(soon)
	return r
}
