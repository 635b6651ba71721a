package grow

import "unsafe"

// A Pile is a Slab that is never used again. Its allocations stay small, so that it wastes
// little, and the last items of each are still in the cache when they are handed out. The zero Pile is ready for use.
type Pile[T any] struct{ room []T }

// mostPileBytes bounds an allocation, unless one Take needs more.
const mostPileBytes = 16 << 10

// New returns an item that is zero.
func (p *Pile[T]) New() *T { return &p.Take(1)[0] }

// Take returns n items that are zero. They never move.
func (p *Pile[T]) Take(n int) []T {
	if cap(p.room)-len(p.room) < n {
		most := mostPileBytes / int(unsafe.Sizeof(*new(T)))
		p.room = make([]T, 0, max(n, min(2*cap(p.room), most)))
	}
	first := len(p.room)
	p.room = p.room[:first+n]
	return p.room[first : first+n : first+n]
}
