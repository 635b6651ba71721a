package match

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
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

// leadOf is the first bits of an address that its shard leaves open. They nearly always decide its place there.
func leadOf(account *unit.Address) uint32 {
	return uint32(binary.BigEndian.Uint64(account[:]) * shard.Count >> 32)
}

// sortByAddress is sort by the whole address, for the items of one shard. They are listed under their leads.
func (s *sorter) sortByAddress(list []keyedIndex, addressOf func(keyedIndex) *unit.Address) {
	s.sort(list)
	for first, end := 0, 0; first < len(list); first = end {
		isMixed := false
		for end = first + 1; end < len(list) && list[end].key() == list[first].key(); end++ {
			isMixed = isMixed || !addressOf(list[end]).Is(addressOf(list[first]))
		}
		if isMixed {
			slices.SortStableFunc(list[first:end], func(x, y keyedIndex) int { return bytes.Compare(addressOf(x)[:], addressOf(y)[:]) })
		}
	}
}
