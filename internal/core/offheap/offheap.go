// Package offheap supplies memory that the garbage collector does not count.
//
// The collector lets the heap grow in proportion to what is live, so a gigabyte
// of resting orders on the heap would license as much garbage again. Memory
// mapped here does not, and can be given huge pages, which make random reads
// cheaper. Where the system offers no mapping, it comes from the heap after all.
package offheap

import (
	"runtime"
	"unsafe"
)

const (
	// heapBytes is how much a Pool takes from the heap before it maps any. So a
	// small book costs no huge page, and the race detector sees all of it.
	heapBytes = 4 << 20
	// regionBytes is how much is mapped at once. Only what is touched is resident.
	regionBytes = 64 << 20
	// hugePageBytes is the usual size of a huge page, and a Pool's unit of accounting.
	hugePageBytes = 2 << 20
	cacheLine     = 64
)

// A Pool hands out memory, and takes all of it back some time after the Pool and
// its copies have become unreachable. A slice of that memory does not keep it:
// whoever reads or writes one must keep the Pool reachable meanwhile.
//
// The zero Pool is ready for use. A copy serves only to keep the memory.
type Pool struct {
	// Warmers is how many goroutines have each region backed ahead of its use, if one is too few. It is for a Pool that
	// is being filled at full speed.
	Warmers int

	onHeap  int
	regions []*region
	next    *region // or nil: see take
}

type region struct {
	memory []byte
	used   int
}

// Make returns n zero values of T, which must hold no pointers.
func Make[T any](p *Pool, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if p.onHeap >= heapBytes && size > 0 && size <= regionBytes {
		if b := p.take(size); b != nil {
			return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), n)
		}
	}
	p.onHeap += size
	return make([]T, n)
}

// MakeTable is Make for one large table, which gets a region of its own.
func MakeTable[T any](p *Pool, n int) []T {
	if size := n * int(unsafe.Sizeof(*new(T))); size >= heapBytes {
		if r := newRegion(size); r != nil {
			r.used, p.regions = size, append(p.regions, r)
			return unsafe.Slice((*T)(unsafe.Pointer(&r.memory[0])), n)
		}
	}
	return make([]T, n)
}

// newRegion returns nil if there is no memory to be mapped.
func newRegion(size int) *region {
	memory, err := mapMemory(size)
	if err != nil {
		return nil
	}
	r := &region{memory: memory}
	runtime.AddCleanup(r, unmapMemory, memory)
	return r
}

// warmRegion is newRegion for one that so many goroutines begin to have backed.
func warmRegion(warmers int) *region {
	r := newRegion(regionBytes)
	for first := 0; r != nil && first < warmers; first++ {
		go r.warm(first, warmers)
	}
	return r
}

// take returns mapped memory, or nil if there is none to be had.
//
// In a virtual machine the first touch of a page takes far longer than filling it, and a match would wait for that.
// So a Pool that has outgrown its first region always has its next one backed already.
func (p *Pool) take(size int) []byte {
	if n := len(p.regions); n == 0 || p.regions[n-1].used+size > len(p.regions[n-1].memory) {
		r := p.next
		if r == nil {
			r = warmRegion(p.Warmers)
		}
		if r == nil {
			return nil
		}
		if p.regions = append(p.regions, r); n > 0 {
			p.next = warmRegion(max(p.Warmers, 1))
		}
	}
	r := p.regions[len(p.regions)-1]
	b := r.memory[r.used:][:size]
	r.used += roundUp(size, cacheLine)
	return b
}

// warm has every step-th huge page backed, from the first on.
func (r *region) warm(first, step int) {
	for start := first * hugePageBytes; start < regionBytes; start += step * hugePageBytes {
		populate(r.memory[start:][:hugePageBytes])
	}
	runtime.KeepAlive(r)
}

// Mapped is how many bytes the Pool has handed out from outside the heap.
func (p *Pool) Mapped() (bytes int) {
	for _, r := range p.regions {
		bytes += roundUp(r.used, hugePageBytes)
	}
	return bytes
}

func roundUp(n, step int) int { return (n + step - 1) / step * step }
