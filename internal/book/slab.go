package book

import (
	"github.com/halyard-exchange/halyard/internal/grow"
	"github.com/halyard-exchange/halyard/internal/offheap"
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

// alloc returns a record that still holds whatever it held when it was freed.
func (s *slab[T]) alloc() (ref, *T) {
	if n := len(s.freed); n > 0 {
		r := s.freed[n-1]
		s.freed = s.freed[:n-1]
		return r, s.at(r)
	}
	s.last++
	if s.last == 0 {
		panic("book: slab is full")
	}
	if int(s.last/pageSize) == len(s.pages) {
		s.pages = append(s.pages, offheap.Make[T](&s.pool, pageSize))
	}
	return s.last, s.at(s.last)
}

func (s *slab[T]) free(r ref) { s.freed = grow.Append(s.freed, r) }
