package ledger

// This file compares and sorts by address, faster than the library would.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func compareAddresses(a, b unit.Address) int {
	// The first eight bytes nearly always decide, and are much faster to compare as a number.
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return bytes.Compare(a[8:], b[8:])
}

// dealToShards copies each item to the list of its address's shard, in order.
func dealToShards[T any](items []T, addressOf func(*T) *unit.Address) (ofShard [shard.Count][]T) {
	const itemsAhead = 16
	shards := make([]uint8, len(items))
	var counts [shard.Count]int
	for i := range items {
		prefetch.Line(addressOf(&items[min(i+itemsAhead, len(items)-1)]))
		shards[i] = uint8(shard.Of(*addressOf(&items[i])))
		counts[shards[i]]++
	}
	room := make([]T, len(items))
	for i, count := range counts {
		ofShard[i], room = room[:0:count], room[count:]
	}
	for i, own := range shards {
		ofShard[own] = append(ofShard[own], items[i])
	}
	return ofShard
}

// dealOut deals the items of some parts into piles, side by side. A pile has them in the order of the parts, and is never nil.
// It calls items twice for each part, which must give the same.
func dealOut[T any](parts, piles int, items func(part int, deal func(pile int, item T))) [][]T {
	crew := min(scanCrew, shard.Crew(parts))
	places := make([]int32, int(crew)*piles) // by goroutine and pile: at first how many it has, and then where the next goes
	inTurn := func(deal func(own []int32) func(int, T)) {
		crew.Each(int(crew), func(i int) {
			own := deal(places[i*piles:][:piles])
			for part := parts * i / int(crew); part < parts*(i+1)/int(crew); part++ {
				items(part, own)
			}
		})
	}
	inTurn(func(own []int32) func(int, T) { return func(pile int, _ T) { own[pile]++ } })
	var total int32
	ends := make([]int32, piles+1)
	for pile := range piles {
		for i := pile; i < len(places); i += piles {
			places[i], total = total, total+places[i]
		}
		ends[pile+1] = total
	}
	all, dealt := make([]T, total), make([][]T, piles)
	inTurn(func(own []int32) func(int, T) {
		return func(pile int, item T) {
			all[own[pile]] = item
			own[pile]++
		}
	})
	for pile := range dealt {
		dealt[pile] = slices.Clip(all[ends[pile]:ends[pile+1]])
	}
	return dealt
}

// withinShard is the part of a list, which is in order of address, that is in one shard.
func withinShard[T any](items []T, addressOf func(*T) *unit.Address, own int) []T {
	first := func(own int) int {
		return sort.Search(len(items), func(i int) bool { return shard.Of(*addressOf(&items[i])) >= own })
	}
	return items[first(own):first(own+1)]
}

// sortByAddress is slices.SortFunc for a comparison that begins with an address. It sorts numbers in place
// of items, which is several times as fast, and compares only those whose addresses begin alike.
func sortByAddress[T any](items []T, addressOf func(*T) *unit.Address, compare func(a, b T) int) {
	numbers := make([]uint64, len(items)) // the first four bytes, and the index
	for i := range items {
		numbers[i] = uint64(binary.BigEndian.Uint32(addressOf(&items[i])[:]))<<32 | uint64(i)
	}
	slices.Sort(numbers)
	unsorted := slices.Clone(items)
	for first, i := 0, 0; i < len(items); i++ {
		items[i] = unsorted[uint32(numbers[i])]
		if endsRun := i+1 == len(items) || numbers[i+1]>>32 != numbers[i]>>32; endsRun {
			if i > first {
				slices.SortFunc(items[first:i+1], compare)
			}
			first = i + 1
		}
	}
}

func itsOwnAddress(a *unit.Address) *unit.Address { return a }

// union merges two lists that are in order.
func union(a, b []unit.Address) []unit.Address {
	merged := make([]unit.Address, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		order := compareAddresses(a[0], b[0])
		if order < 0 {
			merged = append(merged, a[0])
		} else {
			merged, b = append(merged, b[0]), b[1:]
		}
		if order <= 0 {
			a = a[1:]
		}
	}
	return append(append(merged, a...), b...)
}
