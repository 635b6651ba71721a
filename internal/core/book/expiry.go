package book

// No index lists the orders by expiry: nearly all end before then, and each would cost two insertions' worth of cache
// misses for nothing. Instead each group of neighbouring records has a bound, before which none of its orders expires,
// and so has each row of groups, and each page. An order that opens lowers them if it must, and one that ends leaves them alone.
// A search reads the groups whose bounds it has reached, and makes those bounds exact again.

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// groupSize is how many records have their bounds in common.
const groupSize = 16

// bounds are the soonest expiry that is a height, and the soonest that is a deadline. Each is kept with its bits
// inverted, so that zero means never. They are atomic because a group can have orders of several shards.
type bounds [2]atomic.Uint64

// rowSize is how many groups make a row.
const rowSize = 16

type expiryPage struct {
	all    bounds
	rows   [pageSize / groupSize / rowSize]bounds
	groups [pageSize / groupSize]bounds
}

func (s *store) boundsOf(r ref) *bounds { return &s.expiries[r/pageSize].groups[r%pageSize/groupSize] }

// cover makes the bounds the soonest of some others.
func (b *bounds) cover(others []bounds) {
	var soonest [len(bounds{})]uint64
	for i := range others {
		soonest[0], soonest[1] = max(soonest[0], others[i][0].Load()), max(soonest[1], others[i][1].Load())
	}
	b.set(soonest)
}

func (b *bounds) set(soonest [len(bounds{})]uint64) {
	for kind := range soonest {
		if b[kind].Load() != soonest[kind] {
			b[kind].Store(soonest[kind])
		}
	}
}

func kindOfExpiry(expiry unit.Height) int {
	if expiry >= envelope.FirstDeadline {
		return 1
	}
	return 0
}

// lower makes the bounds cover an expiry, and reports whether they had to change.
func (b *bounds) lower(expiry unit.Height) bool {
	bound := &b[kindOfExpiry(expiry)]
	for old := bound.Load(); old < ^uint64(expiry); old = bound.Load() {
		if bound.CompareAndSwap(old, ^uint64(expiry)) {
			return true
		}
	}
	return false
}

// noteExpiry is for an order that opens.
func (s *store) noteExpiry(r ref, expiry unit.Height) {
	if p := s.expiries[r/pageSize]; s.boundsOf(r).lower(expiry) && p.rows[r%pageSize/groupSize/rowSize].lower(expiry) {
		p.all.lower(expiry)
	}
}

// An expiryRange is the expiries that are at least first and below limit.
type expiryRange struct{ first, limit unit.Height }

// reaches is false if no order within those bounds can expire in the range.
func (e expiryRange) reaches(b *bounds) bool {
	hasHeights := e.first < envelope.FirstDeadline
	return hasHeights && ^b[0].Load() < uint64(e.limit) || ^b[1].Load() < uint64(e.limit)
}

// An expiringOrder has all that decides its turn.
type expiringOrder struct {
	expiry  unit.Height
	arrival uint64
	order   Handle
	shard   uint8
}

func (x *expiringOrder) compare(y *expiringOrder) int {
	if x.expiry != y.expiry {
		return cmp.Compare(x.expiry, y.expiry)
	}
	return cmp.Compare(x.arrival, y.arrival)
}

// searchPage returns a page's orders that expire in a range.
func (s *store) searchPage(page int, within expiryRange) (found []expiringOrder) {
	p := s.expiries[page]
	rows := make([]int, 0, len(p.rows))
	for i := range p.rows {
		if within.reaches(&p.rows[i]) {
			rows = append(rows, i)
			prefetch.Slice(p.groups[i*rowSize:][:rowSize])
		}
	}
	groups := make([]int, 0, 2*rowSize)
	for _, row := range rows {
		for i := row * rowSize; i < (row+1)*rowSize; i++ {
			if within.reaches(&p.groups[i]) {
				groups = append(groups, i)
			}
		}
	}
	const groupsAhead = 4
	for i := range len(groups) + groupsAhead {
		if i < len(groups) {
			prefetch.Slice(s.records[page][groups[i]*groupSize:][:groupSize])
		}
		if i >= groupsAhead {
			found = s.searchGroup(found, ref(page*pageSize+groups[i-groupsAhead]*groupSize), within)
		}
	}
	for _, row := range rows {
		p.rows[row].cover(p.groups[row*rowSize:][:rowSize])
	}
	p.all.cover(p.rows[:])
	for i := range found {
		found[i].arrival = s.place(ref(found[i].order)).arrival
	}
	return found
}

func (s *store) searchGroup(found []expiringOrder, first ref, within expiryRange) []expiringOrder {
	var soonest [len(bounds{})]uint64
	for r := first; r < first+groupSize; r++ {
		rec := s.at(r)
		if !rec.isOpen {
			continue
		}
		kind := kindOfExpiry(rec.Expiry)
		soonest[kind] = max(soonest[kind], ^uint64(rec.Expiry))
		if within.first <= rec.Expiry && rec.Expiry < within.limit {
			prefetch.Line(s.place(r))
			found = append(found, expiringOrder{expiry: rec.Expiry, order: Handle(r), shard: uint8(rec.account.shard())})
		}
	}
	s.boundsOf(first).set(soonest)
	return found
}

// pagesPerHelper is how many pages are worth another goroutine's search.
const pagesPerHelper = 16

// search returns the orders that expire in a range, by shard, and a crew that suits their number.
// Every staged order must have arrived, or been unstaged.
func (b *Book) search(within expiryRange) (ofShard [shard.Count][]expiringOrder, crew shard.Crew) {
	var pages []int
	for i, p := range b.orders.expiries {
		if within.first < within.limit && within.reaches(&p.all) {
			pages = append(pages, i)
		}
	}
	if len(pages) == 0 {
		return ofShard, 1
	}
	b.LinkPostponed() // which gives them their arrival numbers
	found := make([][]expiringOrder, len(pages))
	b.crewOf(len(pages)/pagesPerHelper).Each(len(pages), func(i int) { found[i] = b.orders.searchPage(pages[i], within) })

	var counts [shard.Count]int
	total := 0
	for _, some := range found {
		total += len(some)
		for i := range some {
			counts[some[i].shard]++
		}
	}
	room := make([]expiringOrder, total)
	for i, count := range counts {
		ofShard[i], room = room[:0:count], room[count:]
	}
	for _, some := range found {
		for _, o := range some {
			ofShard[o.shard] = append(ofShard[o.shard], o)
		}
	}
	return ofShard, b.crewFor(total)
}

// Expiring yields the orders whose expiry is at least first and below limit, each after its shard: soonest first, and
// then in order of arrival. No order may be added or removed meanwhile.
func (b *Book) Expiring(first, limit unit.Height) iter.Seq2[int, Handle] {
	return func(yield func(int, Handle) bool) {
		ofShard, crew := b.search(expiryRange{first, limit})
		lists := slices.DeleteFunc(ofShard[:], func(orders []expiringOrder) bool { return len(orders) == 0 })
		crew.Each(len(lists), func(i int) {
			slices.SortFunc(lists[i], func(x, y expiringOrder) int { return x.compare(&y) })
		})
		for len(lists) > 0 {
			soonest := 0
			for i := range lists {
				if lists[i][0].compare(&lists[soonest][0]) < 0 {
					soonest = i
				}
			}
			if o := &lists[soonest][0]; !yield(int(o.shard), o.order) {
				return
			}
			if lists[soonest] = lists[soonest][1:]; len(lists[soonest]) == 0 {
				lists = slices.Delete(lists, soonest, soonest+1)
			}
		}
	}
}

// MarkExpired marks as dead the orders that expire before a height, or before a deadline.
// No order may come later that expires so soon, unless it is marked already.
func (b *Book) MarkExpired(height, deadline unit.Height) {
	var dying [shard.Count][]Handle
	for _, within := range []expiryRange{{b.markedHeight, height}, {max(b.markedDeadline, envelope.FirstDeadline), deadline}} {
		ofShard, _ := b.search(within)
		for i, orders := range ofShard {
			dying[i] = slices.Grow(dying[i], len(orders))
			for _, o := range orders {
				dying[i] = append(dying[i], o.order)
			}
		}
	}
	b.MarkAllDead(dying)
	b.markedHeight = height
	b.markedDeadline = deadline
}

// MarkedBelow is a height such that every order which expires before it is marked as dead.
func (b *Book) MarkedBelow() unit.Height { return b.markedHeight }
