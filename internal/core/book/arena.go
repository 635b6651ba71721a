package book

import (
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/offheap"
)

const (
	grain          = 16 // bytes to a ref
	arenaPageBytes = 1 << 18
	grainsPerPage  = arenaPageBytes / grain

	// Lengths are rounded up to a size class: to whole grains as far as
	// fineBytes, and then to powers of two.
	fineBytes   = 512
	sizeClasses = fineBytes/grain + 8

	// A class with more than glut free rooms has more than a block will reuse.
	glut = 1 << 14
)

// An arena holds byte strings, each in one piece, in pages that never move. A
// freed string's room goes to the next of its size class. Neither freeing nor
// reusing it reads that memory, which is usually cold. When traders turn to
// shorter strings, the rooms of the longer ones are split before the arena grows.
//
// Like a store, it has a view that another goroutine may read while it grows.
type arena struct {
	pages [][]byte
	next  ref // the first grain never handed out
	freed [sizeClasses][]ref
	pool  offheap.Pool
}

func (a *arena) view() arena { return arena{pages: a.pages, pool: a.pool} }

func sizeClass(length uint16) (class int, grains ref) {
	if length <= fineBytes {
		class = (max(int(length), 1) + grain - 1) / grain
		return class, ref(class)
	}
	doublings := bits.Len16((length - 1) / fineBytes)
	return fineBytes/grain + doublings, fineBytes / grain << doublings
}

func (a *arena) alloc(length uint16) ref {
	class, grains := sizeClass(length)
	if len(a.freed[class]) > 0 {
		return a.reuse(class)
	}
	for larger := class + 1; larger <= fineBytes/grain; larger++ {
		if len(a.freed[larger]) > glut {
			r := a.reuse(larger)
			a.freed[larger-class] = append(a.freed[larger-class], r+grains) // a fine class is its count of grains
			return r
		}
	}
	if end := len(a.pages) * grainsPerPage; int(a.next)+int(grains) > end {
		if end+grainsPerPage > int(^ref(0)) {
			panic("book: the arena is full")
		}
		a.pages, a.next = append(a.pages, offheap.Make[byte](&a.pool, arenaPageBytes)), max(ref(end), 1)
	}
	a.next += grains
	return a.next - grains
}

func (a *arena) reuse(class int) ref {
	last := len(a.freed[class]) - 1
	r := a.freed[class][last]
	a.freed[class] = a.freed[class][:last]
	return r
}

// from is the bytes from the start of a string to the end of its page.
func (a *arena) from(r ref) []byte { return a.pages[r/grainsPerPage][r%grainsPerPage*grain:] }

func (a *arena) bytes(r ref, length uint16) []byte { return a.from(r)[:length] }
