package book

// A ref names a record in a slab. The zero ref names nothing.
type ref uint32

// pageSize is the number of records by which a slab grows.
const pageSize = 1 << 12

// A slab holds pointer-free records in pages that never move, so growing copies
// no record and the garbage collector has nothing to scan.
//
// A copy of a slab may be read from another goroutine while the original grows,
// as long as the records that it reads are neither freed nor written.
type slab[T any] struct {
	pages []*[pageSize]T
	last  ref   // the highest ref handed out so far
	freed []ref // reused newest first, while still in the cache
}

func (s *slab[T]) at(r ref) *T { return &s.pages[r/pageSize][r%pageSize] }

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
		s.pages = append(s.pages, new([pageSize]T))
	}
	return s.last, s.at(s.last)
}

func (s *slab[T]) free(r ref) { s.freed = append(s.freed, r) }

// A cell is one cache line of a byte string.
type cell struct {
	next ref
	data [cellBytes]byte
}

const cellBytes = 60

// blobs stores byte strings as chains of cells. Strings of every length share
// one pool, so no mix of lengths can strand memory in a size class.
type blobs struct {
	cells slab[cell] // its free list holds whole chains
	spare ref        // the rest of the freed chain that is being reused
}

// put stores a copy of data. The caller remembers its length.
func (b *blobs) put(data []byte) (head ref) {
	link := &head
	for len(data) > 0 {
		r, c := b.nextCell()
		data = data[copy(c.data[:], data):]
		*link, link = r, &c.next
	}
	*link = 0
	return head
}

func (b *blobs) nextCell() (r ref, c *cell) {
	if b.spare == 0 {
		r, c = b.cells.alloc()
	} else {
		r, c = b.spare, b.cells.at(b.spare)
	}
	b.spare = c.next
	return r, c
}

// appendTo appends the n bytes stored at head to dst.
func (b *blobs) appendTo(dst []byte, head ref, n int) []byte {
	for r := head; n > 0; n -= cellBytes {
		c := b.cells.at(r)
		dst = append(dst, c.data[:min(n, cellBytes)]...)
		r = c.next
	}
	return dst
}

// free releases a string without touching its cells, which are usually cold.
func (b *blobs) free(head ref) {
	if head != 0 {
		b.cells.free(head)
	}
}
