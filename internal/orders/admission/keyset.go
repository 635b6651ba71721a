package admission

import (
	"runtime"

	"github.com/halyard-exchange/halyard/internal/core/offheap"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A keySet holds keys, each either until it is removed or until some time.
//
// Every order passes through it three times, and Go's own map would wait for memory
// several times in each. Here a key has one bucket, of one cache line, which a caller
// can fetch ahead of its use. The few keys whose bucket is full go into a map.
type keySet struct {
	buckets []bucket
	shift   int // by which a key's highest bits become the index of its bucket
	spilled map[key]lease
	// hasSpilled has a bit for each bucket, so that few searches go on to the map.
	hasSpilled []uint64
	memory     offheap.Pool // of the buckets

	// horizon is the second up to which leases have run out.
	horizon lease
}

// A bucket's slot holds a key in its high bits and a lease in the rest, or else 0.
type bucket [8]uint64

// A lease is the second in which a key is forgotten, counted round in 15 bits. Or else it is forever, and those bits are the caller's.
type lease uint64

const (
	leaseMask        = 1<<16 - 1
	forever    lease = 1 << 15
	firstShift       = 64 - 10
)

func leaseUntil(t unit.Time) lease { return lease(t/unit.Second+1) % forever }

func (l lease) isForever() bool { return l&forever != 0 }

func newKeySet() *keySet {
	s := new(keySet)
	s.makeEmpty(firstShift)
	return s
}

func (s *keySet) makeEmpty(shift int) {
	count := 1 << (64 - shift)
	*s = keySet{shift: shift, spilled: map[key]lease{}, hasSpilled: make([]uint64, count/64), horizon: s.horizon}
	s.buckets = offheap.MakeTable[bucket](&s.memory, count)
}

func (s *keySet) holds(l lease) bool {
	remaining := (l - s.horizon) % forever
	return l.isForever() || 0 < remaining && remaining < forever/2
}

// fetch asks for a key's bucket ahead of its use.
func (s *keySet) fetch(k key) { prefetch.Line(&s.buckets[k>>s.shift]) }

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
	b := &s.buckets[k>>s.shift]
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
	k &^= leaseMask
	b := &s.buckets[k>>s.shift]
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
	if s.markSpilled(k); len(s.spilled) > len(s.buckets)/16 {
		s.grow()
	}
	return false
}

// remove reports whether the key was held forever.
func (s *keySet) remove(k key) (wasForever bool) {
	k &^= leaseMask
	b := &s.buckets[k>>s.shift]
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

// grow doubles the buckets.
func (s *keySet) grow() {
	old := *s
	s.makeEmpty(s.shift - 1)
	for i := range old.buckets {
		for _, slot := range &old.buckets[i] {
			if l := lease(slot & leaseMask); slot != 0 && s.holds(l) {
				s.put(key(slot), l)
			}
		}
	}
	runtime.KeepAlive(old.memory)
	for k, l := range old.spilled {
		s.put(k, l)
	}
}

// expire forgets the keys whose leases ended before t.
func (s *keySet) expire(t unit.Time) {
	horizon := lease(t/unit.Second) % forever
	if horizon == s.horizon {
		return
	}
	s.horizon = horizon
	clear(s.hasSpilled)
	for k, l := range s.spilled {
		if s.holds(l) {
			s.markSpilled(k)
		} else {
			delete(s.spilled, k)
		}
	}
}
