package book

import (
	"hash/maphash"
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
)

// A table maps keys other than zero to values that hold no pointers. It differs from a Go map in that the place of
// a value follows from its key by arithmetic alone. So a lookup is one cache miss, which can be asked for ahead.
//
// It probes linearly, and is never more than two thirds full. The zero table is empty. A pointer to a value lasts until
// the next insert or delete.
type table[K key, V any] struct {
	slots []slot[K, V]
	len   int
}

// A key is a few numbers.
type key interface {
	[1]uint64 | [2]uint64 | [3]uint64
}

// isSame is ==, which would make a call for the longest.
func isSame[K key](x, y *K) bool {
	middle, last := len(*x)/2, len(*x)-1
	return (*x)[0]^(*y)[0]|((*x)[middle]^(*y)[middle])|((*x)[last]^(*y)[last]) == 0
}

// isVacant reports whether a slot has the zero key.
func (s *slot[K, V]) isVacant() bool { return isSame(&s.key, new(K)) }

type slot[K key, V any] struct {
	key   K
	value V
}

// leastSlots is the size of the smallest table.
const leastSlots = 3

// tableSeed keeps traders from choosing keys that collide. No result depends on it: whatever lists a table sorts the list.
var tableSeed = maphash.Comparable(maphash.MakeSeed(), 0)

// home is where the search for a key begins.
func (t *table[K, V]) home(key K) int {
	hash := scramble(key[0] ^ tableSeed)
	for i := 1; i < len(key); i++ {
		hash = scramble(key[i] ^ hash)
	}
	i, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(i)
}

func scramble(word uint64) uint64 {
	high, low := bits.Mul64(word, golden)
	return high ^ low
}

func (t *table[K, V]) after(i int) int {
	if i+1 == len(t.slots) {
		return 0
	}
	return i + 1
}

// search returns the slot that has a key, or else the vacant one where it belongs. The table must have slots.
func (t *table[K, V]) search(key K) int {
	i := t.home(key)
	for !isSame(&t.slots[i].key, &key) && !t.slots[i].isVacant() {
		i = t.after(i)
	}
	return i
}

// find returns nil if the key has no value.
func (t *table[K, V]) find(key K) *V {
	if t.len > 0 {
		if s := &t.slots[t.search(key)]; !s.isVacant() {
			return &s.value
		}
	}
	return nil
}

// insert is find, but first gives the key a zero value if it has none.
func (t *table[K, V]) insert(key K) *V {
	if t.isFull() {
		t.keepOnly(nil)
	}
	return t.fill(&t.slots[t.search(key)], key)
}

// fill gives a key the slot at which its search has ended, unless it has that already.
func (t *table[K, V]) fill(s *slot[K, V], key K) *V {
	if s.isVacant() {
		s.key = key
		t.len++
	}
	return &s.value
}

// delete removes a key that is there. Later keys move into the gap if a search would otherwise stop short of them.
func (t *table[K, V]) delete(key K) {
	gap := t.search(key)
	for i := t.after(gap); !t.slots[i].isVacant(); i = t.after(i) {
		if t.distance(t.home(t.slots[i].key), i) >= t.distance(gap, i) {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	t.slots[gap] = slot[K, V]{}
	t.len--
	if 8*t.len < len(t.slots) && len(t.slots) > 32 {
		t.keepOnly(nil)
	}
}

// distance is how many steps a search takes from one slot to another.
func (t *table[K, V]) distance(from, to int) int {
	if to < from {
		to += len(t.slots)
	}
	return to - from
}

func (t *table[K, V]) isFull() bool { return 3*t.len >= 2*len(t.slots) }

// keepOnly builds the table anew from the values that pass a test, or from all if that is nil. It leaves room for half as many again.
func (t *table[K, V]) keepOnly(passes func(*V) bool) {
	old := t.slots
	isKept := func(s *slot[K, V]) bool { return !s.isVacant() && (passes == nil || passes(&s.value)) }
	if passes != nil {
		t.len = 0
		for i := range old {
			if isKept(&old[i]) {
				t.len++
			}
		}
	}
	t.slots = make([]slot[K, V], t.len*9/4+leastSlots)
	for i := range old {
		if isKept(&old[i]) {
			t.slots[t.search(old[i].key)] = old[i]
		}
	}
}

// near is the slots in which a search for a key nearly always ends. It reads none of them.
func (t *table[K, V]) near(key K) []slot[K, V] {
	i := t.home(key)
	return t.slots[i:min(i+3, len(t.slots))]
}

func (t *table[K, V]) prefetch(key K) { prefetch.Slice(t.near(key)) }

// first is the slot at which a search for a key begins, or nil if there are none.
func (t *table[K, V]) first(key K) *slot[K, V] {
	if len(t.slots) == 0 {
		return nil
	}
	return &t.slots[t.home(key)]
}
