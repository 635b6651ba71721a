package book

import (
	"hash/maphash"
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
)

// A table maps numbers other than zero to values that hold no pointers. It differs from a Go map in that the place of
// a value follows from its key by arithmetic alone. So a lookup is one cache miss, which can be asked for ahead.
//
// It probes linearly, and is never more than two thirds full. The zero table is empty. A pointer to a value lasts until
// the next insert or delete.
type table[V any] struct {
	slots []slot[V]
	len   int
}

type slot[V any] struct {
	key   uint64 // zero if the slot is vacant
	value V
}

// leastSlots is the size of the smallest table.
const leastSlots = 16

// tableSeed keeps traders from choosing prices that collide. No result depends on it, since nothing lists a table.
var tableSeed = maphash.Comparable(maphash.MakeSeed(), 0)

// home is where the search for a key begins.
func (t *table[V]) home(key uint64) int {
	high, low := bits.Mul64(key^tableSeed, golden)
	i, _ := bits.Mul64(high^low, uint64(len(t.slots)))
	return int(i)
}

func (t *table[V]) after(i int) int {
	if i+1 == len(t.slots) {
		return 0
	}
	return i + 1
}

// search returns the slot that has a key, or else the vacant one where it belongs. The table must have slots.
func (t *table[V]) search(key uint64) int {
	i := t.home(key)
	for t.slots[i].key != key && t.slots[i].key != 0 {
		i = t.after(i)
	}
	return i
}

// find returns nil if the key has no value.
func (t *table[V]) find(key uint64) *V {
	if t.len > 0 {
		if s := &t.slots[t.search(key)]; s.key == key {
			return &s.value
		}
	}
	return nil
}

// insert is find, but first gives the key a zero value if it has none.
func (t *table[V]) insert(key uint64) *V {
	if 3*t.len >= 2*len(t.slots) {
		t.resize(max(len(t.slots)*3/2, leastSlots))
	}
	s := &t.slots[t.search(key)]
	if s.key == 0 {
		s.key = key
		t.len++
	}
	return &s.value
}

// delete removes a key that is there. Later keys move into the gap if a search would otherwise stop short of them.
func (t *table[V]) delete(key uint64) {
	gap := t.search(key)
	for i := t.after(gap); t.slots[i].key != 0; i = t.after(i) {
		if t.distance(t.home(t.slots[i].key), i) >= t.distance(gap, i) {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	t.slots[gap] = slot[V]{}
	t.len--
	if 8*t.len < len(t.slots) && len(t.slots) >= 2*leastSlots {
		t.resize(len(t.slots) / 2)
	}
}

// distance is how many steps a search takes from one slot to another.
func (t *table[V]) distance(from, to int) int {
	if to < from {
		to += len(t.slots)
	}
	return to - from
}

func (t *table[V]) resize(slots int) {
	old := t.slots
	t.slots = make([]slot[V], slots)
	for i := range old {
		if old[i].key != 0 {
			t.slots[t.search(old[i].key)] = old[i]
		}
	}
}

// near is the slots in which a search for a key nearly always ends. It reads none of them.
func (t *table[V]) near(key uint64) []slot[V] {
	i := t.home(key)
	return t.slots[i:min(i+3, len(t.slots))]
}

func (t *table[V]) prefetch(key uint64) { prefetch.Slice(t.near(key)) }

// first is the slot at which a search for a key begins, or nil if there are none.
func (t *table[V]) first(key uint64) *slot[V] {
	if len(t.slots) == 0 {
		return nil
	}
	return &t.slots[t.home(key)]
}
