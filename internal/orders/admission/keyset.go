package admission

import (
	"maps"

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

	// horizon is the second up to which leases have run out.
	horizon lease
}

// A bucket's slot holds a key in its high bits and a lease in the rest, or else 0.
type bucket [8]uint64

// A lease is the second in which a key is forgotten, counted round in 15 bits, or else forever.
type lease uint64

const (
	leaseMask        = 1<<16 - 1
	forever    lease = 1 << 15
	firstShift       = 64 - 10
)

func leaseUntil(t unit.Time) lease { return lease(t/unit.Second+1) % forever }

func newKeySet() *keySet {
	return &keySet{buckets: make([]bucket, 1<<(64-firstShift)), shift: firstShift, spilled: map[key]lease{}}
}

func (s *keySet) holds(l lease) bool {
	remaining := (l - s.horizon) % forever
	return l == forever || 0 < remaining && remaining < forever/2
}

// fetch brings a key's bucket into the cache. Its result means nothing, but must be kept,
// or the compiler would leave the read out.
func (s *keySet) fetch(k key) uint64 { return s.buckets[k>>s.shift][0] }

// find returns a key's lease, and false if the set does not hold it.
func (s *keySet) find(k key) (lease, bool) {
	k &^= leaseMask
	for _, slot := range &s.buckets[k>>s.shift] {
		if key(slot&^leaseMask) == k {
			return lease(slot & leaseMask), s.holds(lease(slot & leaseMask))
		}
	}
	l, spilled := s.spilled[k]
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
	free := -1
	for i, slot := range b {
		if key(slot&^leaseMask) == k {
			if lease(slot&leaseMask) == forever {
				return true
			}
			b[i] = uint64(k) | uint64(l)
			return false
		}
		if slot == 0 || !s.holds(lease(slot&leaseMask)) {
			free = i
		}
	}
	before, spilled := s.spilled[k]
	switch {
	case spilled && before == forever:
		return true
	case spilled || free < 0:
		s.spilled[k] = l
	default:
		b[free] = uint64(k) | uint64(l)
	}
	if len(s.spilled) > len(s.buckets)/16 {
		s.grow()
	}
	return false
}

// remove reports whether the key was held forever.
func (s *keySet) remove(k key) (wasForever bool) {
	k &^= leaseMask
	b := &s.buckets[k>>s.shift]
	for i, slot := range b {
		if key(slot&^leaseMask) == k {
			b[i] = 0
			return lease(slot&leaseMask) == forever
		}
	}
	l := s.spilled[k]
	delete(s.spilled, k)
	return l == forever
}

// grow doubles the buckets.
func (s *keySet) grow() {
	buckets, spilled := s.buckets, s.spilled
	s.buckets = make([]bucket, 2*len(buckets))
	s.shift--
	s.spilled = map[key]lease{}
	for i := range buckets {
		for _, slot := range &buckets[i] {
			if l := lease(slot & leaseMask); slot != 0 && s.holds(l) {
				s.put(key(slot), l)
			}
		}
	}
	for k, l := range spilled {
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
	maps.DeleteFunc(s.spilled, func(_ key, l lease) bool { return !s.holds(l) })
}
