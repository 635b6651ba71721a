// Package grow appends to lists that one block can make many times longer.
package grow

import (
	"slices"
	"unsafe"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
)

// Append is append, but doubles a full slice. Left to append, a long one grows
// by a quarter, and is copied four times as much.
//
// It also asks for the room of later items. A block appends to more lists in turn than the processor follows by itself.
func Append[T any](s []T, item T) []T {
	if needsRoom(s) {
		s = makeRoom(s)
	}
	return append(s, item)
}

// Extend is Append for an item that the caller writes in place, which is quicker for one of many small fields. It may hold anything until then.
func Extend[T any](s *[]T) *T {
	n := len(*s)
	if needsRoom(*s) {
		*s = makeRoom(*s)
	}
	*s = (*s)[:n+1]
	return &(*s)[n]
}

// bytesAhead is about how much room is asked for at a time, and how far on it is.
const bytesAhead = 256

func needsRoom[T any](s []T) bool {
	return len(s) == cap(s) || uintptr(len(s))*unsafe.Sizeof(s[0])%bytesAhead < unsafe.Sizeof(s[0])
}

// makeRoom doubles s if it is full, and asks for the room of later items.
func makeRoom[T any](s []T) []T {
	if len(s) == cap(s) {
		s = slices.Grow(s, len(s)+1)
	}
	items := 1 + bytesAhead/max(int(unsafe.Sizeof(s[0])), 1)
	prefetch.Slice(s[min(len(s)+items, cap(s)):min(len(s)+2*items, cap(s))])
	return s
}

// maxReused is the most items for which Reuse keeps room that is not in use.
const maxReused = 1 << 15

// Reuse empties a slice for the next block. It lets a very long one go once a block has made little use of it: a list that
// is kept for each shard could otherwise be made that long in each, one by one.
func Reuse[T any](s []T) []T {
	if isWasteful(cap(s), len(s)) {
		return nil
	}
	return s[:0]
}

func isWasteful(room, items int) bool { return room > max(maxReused, 4*items) }

// Resize is Reuse for a list whose length is known. The caller must write every item.
func Resize[T any](s []T, n int) []T {
	if n > cap(s) || isWasteful(cap(s), n) {
		return make([]T, n, n+n/4)
	}
	return s[:n]
}

// A Slab hands out items that are all dropped together, many to an allocation. The zero Slab is ready for use.
type Slab[T any] struct{ room []T }

// leastSlab is how many items a Slab first makes room for.
const leastSlab = 8

// New returns an item that is zero.
func (s *Slab[T]) New() *T { return &s.Take(1)[0] }

// Take returns n items that are zero. They never move.
func (s *Slab[T]) Take(n int) []T {
	if cap(s.room)-len(s.room) < n {
		s.room = make([]T, 0, max(n, 2*cap(s.room), leastSlab))
	}
	first := len(s.room)
	s.room = s.room[:first+n]
	return s.room[first : first+n : first+n]
}

// Reuse lets the Slab hand out its latest room again. Nobody may still use an item from before.
func (s *Slab[T]) Reuse() {
	clear(s.room)
	s.room = Reuse(s.room)
}
