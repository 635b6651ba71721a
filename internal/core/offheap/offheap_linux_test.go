package offheap

import (
	"os"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestPagesAreZeroAndApartAndOutliveCollections(t *testing.T) {
	const words = 100_001 // a size that divides nothing
	var p Pool
	var pages [][]uint64
	for len(p.regions) < 2 {
		page := Make[uint64](&p, words)
		if page[0] != 0 || page[words-1] != 0 || cap(page) != words {
			t.Fatalf("page %d is not %d zeros", len(pages), words)
		}
		pages = append(pages, page)
		page[0], page[words-1] = uint64(len(pages)), uint64(len(pages))
	}
	if total := len(pages) * words * 8; p.onHeap+p.Mapped() < total || p.onHeap > 2*heapBytes {
		t.Errorf("of %d bytes, %d are on the heap and %d mapped", total, p.onHeap, p.Mapped())
	}
	kept := p
	p = Pool{}
	runtime.GC()
	runtime.GC()
	for i, page := range pages {
		if want := uint64(i + 1); !slices.Equal([]uint64{page[0], page[words-1]}, []uint64{want, want}) {
			t.Fatalf("page %d was overwritten", i)
		}
	}
	runtime.KeepAlive(&kept)
}

// Something else may be mapped at the same addresses afterwards, so the test looks for the pool's own contents at both ends.
func TestADroppedPoolIsUnmapped(t *testing.T) {
	const mark = "this is the pool's memory"
	self, err := os.Open("/proc/self/mem") // Reading through it fails, and does not crash, where nothing is mapped.
	if err != nil {
		t.Fatal(err)
	}
	defer self.Close()
	isMarked := func(address int64) bool {
		found := make([]byte, len(mark))
		_, err := self.ReadAt(found, address)
		return err == nil && string(found) == mark
	}

	pool := &Pool{onHeap: heapBytes}
	memory := Make[byte](pool, regionBytes)
	var ends []int64
	for _, at := range []int{0, regionBytes - len(mark)} {
		copy(memory[at:], mark)
		ends = append(ends, int64(uintptr(unsafe.Pointer(&memory[at]))))
	}
	if !isMarked(ends[0]) || !isMarked(ends[1]) {
		t.Fatal("the marks cannot be read while the pool is kept")
	}
	runtime.KeepAlive(pool)

	for start := time.Now(); slices.ContainsFunc(ends, isMarked); runtime.GC() {
		if time.Since(start) > time.Minute {
			t.Fatal("the memory is still mapped")
		}
	}
}

func TestOnlyALargePoolHasItsNextRegionBackedAhead(t *testing.T) {
	p := Pool{onHeap: heapBytes}
	if Make[byte](&p, regionBytes); p.next != nil {
		t.Fatal("a pool of one region has a second")
	}
	Make[byte](&p, regionBytes)
	next := p.next
	if next == nil {
		t.Fatal("a pool of two regions has no third")
	}
	if err := unix.Madvise(next.memory[:1], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skip("this kernel cannot back pages ahead:", err)
	}
	for start := time.Now(); !isBacked(t, next.memory); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the third region is not backed")
		}
	}
	if third := Make[byte](&p, 1); &third[0] != &next.memory[0] || p.next == next {
		t.Error("the pool did not go on to the region that was ready, and ready another")
	}
}

func isBacked(t *testing.T, memory []byte) bool {
	pages := make([]byte, len(memory)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	return !slices.ContainsFunc(pages, func(state byte) bool { return state&1 == 0 })
}
