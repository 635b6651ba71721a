package collector

import (
	"bytes"
	"runtime"
	"syscall"
	"testing"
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
