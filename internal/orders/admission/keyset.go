package admission

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/offheap"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A keySet holds keys, each either until it is removed or until some time.
//
// Every order passes through it three times, and Go's own map would wait for memory
// several times in each. Here a key has one bucket, of one cache line, which a caller
// can fetch ahead of its use. The few keys whose bucket is full go into a map.
//
// It grows a few buckets at a time. All validators hold the same keys, so to move millions
// at once would stop every lane at the same moment, just as the load is rising.
type keySet struct {
	table
	spilled map[key]lease
	// hasSpilled has a bit for each bucket, so that few searches go on to the map.
	hasSpilled []uint64

	// While the set grows, the keys of the smaller table's buckets from the index moved on are still there.
	// Once those have gone, the keys that had spilled by then are tried again.
	smaller table
	moved   int
	untried []key
	puts    int

	// horizon is the second up to which leases have run out.
	horizon lease
}

type table struct {
	buckets []bucket
	shift   int          // by which a key's highest bits become the index of its bucket
	memory  offheap.Pool // of the buckets
}

func (t *table) fetch(k key) { prefetch.Line(&t.buckets[k>>t.shift]) }

func newTable(shift int) table {
	t := table{shift: shift}
	t.buckets = offheap.MakeTable[bucket](&t.memory, 1<<(64-shift))
	return t
}

// A bucket's slot holds a key in its high bits and a lease in the rest, or else 0.
type bucket [8]uint64

// A lease is the second in which a key is forgotten, counted round in 15 bits. Or else it is forever, and those bits are the caller's.
type lease uint64

const (
	leaseMask        = 1<<16 - 1
	forever    lease = 1 << 15
	firstShift       = 64 - 10

	// A set that grows moves one bucket for every putsPerMove, and movesPerSpill for each key that finds no room.
	putsPerMove   = 4
	movesPerSpill = 4
)

func leaseUntil(t unit.Time) lease { return lease(t/unit.Second+1) % forever }

func (l lease) isForever() bool { return l&forever != 0 }

func newKeySet() *keySet {
	s := &keySet{table: newTable(firstShift), spilled: map[key]lease{}}
	s.hasSpilled = make([]uint64, len(s.buckets)/64)
	return s
}

func (s *keySet) isGrowing() bool { return s.smaller.buckets != nil || len(s.untried) > 0 }

func (s *keySet) bucketOf(k key) *bucket {
	if i := int(k >> s.smaller.shift); s.smaller.buckets != nil && i >= s.moved {
		return &s.smaller.buckets[i]
	}
	return &s.buckets[k>>s.shift]
}

func (s *keySet) holds(l lease) bool {
	remaining := (l - s.horizon) % forever
	return l.isForever() || 0 < remaining && remaining < forever/2
}

// fetch asks for a key's bucket ahead of its use.
func (s *keySet) fetch(k key) {
	prefetch.Line(s.bucketOf(k))
	prefetch.Line(&s.hasSpilled[k>>s.shift/64])
}

// slotOf is the index of a key's slot, or -1.
func (b *bucket) slotOf(k key) int {
	for i, slot := range b {
		if key(slot&^leaseMask) == k {
			return i
		}
	}
	return -1
}

// freeSlot is the index of a slot that is empty or whose lease has run out, or -1.
func (s *keySet) freeSlot(b *bucket) int {
	for i, slot := range b {
		if slot == 0 || !s.holds(lease(slot&leaseMask)) {
			return i
		}
	}
	return -1
}

func (s *keySet) findSpilled(k key) (_ lease, isThere bool) {
	if i := k >> s.shift; s.hasSpilled[i/64]>>(i%64)&1 == 0 {
		return 0, false
	}
	l, isThere := s.spilled[k]
	return l, isThere
}

func (s *keySet) markSpilled(k key) {
	i := k >> s.shift
	s.hasSpilled[i/64] |= 1 << (i % 64)
}

// find returns a key's lease, and false if the set does not hold it.
func (s *keySet) find(k key) (lease, bool) {
	k &^= leaseMask
	b := s.bucketOf(k)
	if i := b.slotOf(k); i >= 0 {
		return lease(b[i] & leaseMask), s.holds(lease(b[i] & leaseMask))
	}
	l, spilled := s.findSpilled(k)
	return l, spilled && s.holds(l)
}

func (s *keySet) has(k key) bool {
	_, held := s.find(k)
	return held
}

// put adds a key or renews its lease, unless it is held forever. It reports whether it was.
func (s *keySet) put(k key, l lease) (wasForever bool) {
	if s.puts++; s.isGrowing() && s.puts%putsPerMove == 0 {
		s.move(1)
	}
	k &^= leaseMask
	b := s.bucketOf(k)
	if i := b.slotOf(k); i >= 0 {
		if wasForever = lease(b[i]).isForever(); !wasForever {
			b[i] = uint64(k) | uint64(l)
		}
		return wasForever
	}
	before, spilled := s.findSpilled(k)
	if before.isForever() {
		return true
	}
	if i := s.freeSlot(b); i >= 0 && !spilled {
		b[i] = uint64(k) | uint64(l)
		return false
	}
	s.spilled[k] = l
	s.markSpilled(k)
	if s.isGrowing() {
		s.move(movesPerSpill)
	} else if len(s.spilled) > len(s.buckets)/16 {
		s.grow()
	}
	return false
}

// remove reports whether the key was held forever.
func (s *keySet) remove(k key) (wasForever bool) {
	k &^= leaseMask
	b := s.bucketOf(k)
	if i := b.slotOf(k); i >= 0 {
		wasForever, b[i] = lease(b[i]).isForever(), 0
		return wasForever
	}
	l, spilled := s.findSpilled(k)
	if spilled {
		delete(s.spilled, k)
	}
	return l.isForever()
}

// grow begins to double the buckets.
func (s *keySet) grow() {
	s.smaller, s.table, s.moved = s.table, newTable(s.shift-1), 0
	s.hasSpilled = make([]uint64, len(s.buckets)/64)
	s.reviewSpilled()
}

// move takes so many steps of the growth.
func (s *keySet) move(steps int) {
	for ; steps > 0 && s.isGrowing(); steps-- {
		if s.smaller.buckets != nil {
			s.splitBucket()
		} else {
			s.houseSpilled()
		}
	}
}

// splitBucket moves the next of the smaller table's buckets into two, which are still empty.
func (s *keySet) splitBucket() {
	for i, slot := range &s.smaller.buckets[s.moved] {
		if slot != 0 {
			s.buckets[key(slot)>>s.shift][i] = slot
		}
	}
	if s.moved++; s.moved == len(s.smaller.buckets) {
		s.smaller, s.untried = table{}, slices.AppendSeq(make([]key, 0, len(s.spilled)), maps.Keys(s.spilled))
	}
}

// houseSpilled takes the next untried key out of the map, if its bucket now has room.
func (s *keySet) houseSpilled() {
	k := s.untried[0]
	if s.untried = s.untried[1:]; len(s.untried) == 0 {
		s.untried = nil
	}
	b := s.bucketOf(k)
	l, isThere := s.spilled[k]
	if i := s.freeSlot(b); isThere && i >= 0 {
		b[i] = uint64(k) | uint64(l)
		delete(s.spilled, k)
	}
}

// expire forgets the keys whose leases ended before t.
func (s *keySet) expire(t unit.Time) {
	horizon := lease(t/unit.Second) % forever
	if horizon == s.horizon {
		return
	}
	s.horizon = horizon
	s.reviewSpilled()
}

func (s *keySet) reviewSpilled() {
	clear(s.hasSpilled)
	for k, l := range s.spilled {
		if s.holds(l) {
			s.markSpilled(k)
		} else {
			delete(s.spilled, k)
		}
	}
}
