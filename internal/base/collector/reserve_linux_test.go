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
	r := reserve{start: uintptr(unsafe.Pointer(&memory[0])), size: 96 * mib}
	if err := populate(r.start, 1); err != nil {
		t.Skip("this kernel cannot warm pages:", err)
	}
	memory[mib] = 7
	debug.FreeOSMemory() // or Go might give back as much meanwhile
	before := resident()
	for _, step := range []struct {
		name         string
		wanted, warm uint64
		hasSpare     bool
	}{
		{"memory is short", 200, 0, false},
		{"one review warms only so much", 200, 32, true},
		{"and no more than is wanted", 40, 40, true},
		{"the load rises", 200, 72, true},
		{"the reserve ends", 200, 96, true},
		{"the load dips", 60, 96, true},
		{"the load falls", 10, 20, true},
	} {
		if r.approach(step.wanted*mib, func() bool { return step.hasSpare }, time.Hour); r.warm != step.warm*mib {
			t.Errorf("%s: %d MiB are warm, want %d", step.name, r.warm/mib, step.warm)
		}
	}
	if grown := int64(resident() - before); grown < 64*mib || memory[mib] != 7 {
		t.Errorf("warming took %d MiB, and left a 7 as %d", grown/mib, memory[mib])
	}
}
