package collector

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"
	"unsafe"
)

func TestTheAdvisedObjectTakesNoMemory(t *testing.T) {
	const size = 1 << 30
	runtime.KeepAlive(bytes.Repeat([]byte{1}, size/16))
	runtime.GC() // the heap now ends in pages that are free, and have been used
	before := peakBytes(t)
	object := untouched(size)
	if grown := peakBytes(t) - before; len(object) != size || grown > size/4 {
		t.Errorf("an object of %d MiB took %d MiB", len(object)>>20, grown>>20)
	}
}

func peakBytes(t *testing.T) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return int64(usage.Maxrss) << 10
}

func TestTheReserveIsWarmedByDegreesAndOnlyWithMemoryToSpare(t *testing.T) {
	memory, err := syscall.Mmap(-1, 0, 96*mib, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Munmap(memory)
	r := reserve{below: 10 * mib, start: uintptr(unsafe.Pointer(&memory[0])), size: 96 * mib}
	if err := populate(r.start, 1); err != nil {
		t.Skip("this kernel cannot warm pages:", err)
	}
	memory[mib] = 7
	debug.FreeOSMemory() // or Go might give back as much meanwhile
	before := resident()
	for _, step := range []struct {
		name                string
		wanted, spare, heap uint64
		allowed             time.Duration
	}{
		{"memory is short", 200, 0, 0, time.Hour},
		{"time is short", 200, 200, 0, 0},
		{"only what is spare", 200, 16, 26, time.Hour},
		{"and no more than is wanted", 40, 200, 40, time.Hour},
		{"the reserve ends", 200, 200, 106, time.Hour},
		{"the load dips", 60, 0, 106, time.Hour},
		{"the load falls", 10, 0, 20, time.Hour},
		{"and comes back before Go has given the pages up", 200, 0, 106, time.Hour},
	} {
		if r.approach(step.wanted*mib, func() uint64 { return step.spare * mib }, step.allowed); r.warmHeap() != step.heap*mib {
			t.Errorf("%s: %d MiB are warm, want %d", step.name, r.warmHeap()/mib, step.heap)
		}
	}
	if grown := int64(resident() - before); grown < 64*mib || memory[mib] != 7 {
		t.Errorf("warming took %d MiB, and left a 7 as %d", grown/mib, memory[mib])
	}
}
