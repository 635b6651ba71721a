package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
)

// A keyedIndex is the index of an item in some list, under the number by which to sort that item.
type keyedIndex uint64

func keyed(key uint32, index int) keyedIndex { return keyedIndex(key)<<32 | keyedIndex(index) }

func (k keyedIndex) key() uint32 { return uint32(k >> 32) }

func (k keyedIndex) index() int { return int(uint32(k)) }

// A sorter is room in which to sort them.
type sorter struct{ spare []keyedIndex }

// sort puts a list that is in order of index in order of key, and then of index. A radix sort
// is several times quicker than comparing, for the thousands that a desk has.
func (s *sorter) sort(list []keyedIndex) {
	const few = 96
	if len(list) <= few {
		slices.Sort(list)
		return
	}
	var differing keyedIndex
	for _, k := range list {
		differing |= k ^ list[0]
	}
	s.spare = grow.Resize(s.spare, len(list))
	from, to := list, s.spare
	for shift := 32; shift < 64 && differing>>shift != 0; shift += 8 {
		var next [256]int32 // where the next with each digit goes
		for _, k := range from {
			next[byte(k>>shift)]++
		}
		var place int32
		for digit := range next {
			next[digit], place = place, place+next[digit]
		}
		for _, k := range from {
			to[next[byte(k>>shift)]] = k
			next[byte(k>>shift)]++
		}
		from, to = to, from
	}
	copy(list, from)
}
