package book

import (
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/offheap"
)

// A ref names a record in a slab. The zero ref names nothing.
type ref uint32

// pageSize is the number of records by which a slab grows.
const pageSize = 1 << 12

// A slab holds pointer-free records in pages that never move, so growing copies
// no record and the garbage collector has nothing to scan.
//
// A view may be read from another goroutine while the slab grows, as long as
// the records that it reads are neither freed nor written.
type slab[T any] struct {
	pages [][]T // not pointers to arrays, whose nil check would read a second cold line
	last  ref   // the highest ref handed out so far
	freed []ref // reused newest first, while still in the cache
	pool  offheap.Pool
}

func (s *slab[T]) at(r ref) *T { return &s.pages[r/pageSize][r%pageSize] }

func (s *slab[T]) view() slab[T] { return slab[T]{pages: s.pages, pool: s.pool} }

// sparesAtOnce is how many records or strings a section or a ladder takes from the shared storage
// at a time. So they seldom meet at its lock, and their cache misses overlap.
const sparesAtOnce = 16

// reserve grows the slab until it can hand out n more records.
func (s *slab[T]) reserve(n int) {
	for highest := int(s.last) + n - len(s.freed); highest >= len(s.pages)*pageSize; {
		if highest > int(^ref(0)) {
			panic("book: slab is full")
		}
		s.pages = append(s.pages, offheap.Make[T](&s.pool, pageSize))
	}
}

// takeSpares appends sparesAtOnce records, which must have been reserved. They still hold
// whatever they held when they were freed.
func (s *slab[T]) takeSpares(spares []ref) []ref {
	reused := min(len(s.freed), sparesAtOnce)
	spares = append(spares, s.freed[len(s.freed)-reused:]...)
	s.freed = s.freed[:len(s.freed)-reused]
	for fresh := ref(sparesAtOnce - reused); fresh > 0; fresh-- {
		spares = append(spares, s.last+fresh) // the lowest last, since that is used first
	}
	s.last += ref(sparesAtOnce - reused)
	return spares
}

// pop takes the last of some refs.
func pop(refs *[]ref) ref {
	last := len(*refs) - 1
	r := (*refs)[last]
	*refs = (*refs)[:last]
	return r
}

func (s *slab[T]) free(r ref) { s.freed = grow.Append(s.freed, r) }
