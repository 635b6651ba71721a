package offheap

import (
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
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

func TestADroppedPoolIsUnmapped(t *testing.T) {
	memory := Make[byte](&Pool{onHeap: heapBytes}, regionBytes)
	// Advice on a range fails if any of it is unmapped, and touches none of it.
	for start := time.Now(); syscall.Madvise(memory, syscall.MADV_NORMAL) == nil; runtime.GC() {
		if time.Since(start) > time.Minute {
			t.Fatal("the memory is still mapped")
		}
	}
}
