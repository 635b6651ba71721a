package collector

import (
	"bytes"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newReserve finds the addresses into which the heap will grow from now on, and asks for huge pages there if the
// kernel gives them only to those who ask. On a virtual machine a new gigabyte of small pages can take seconds.
//
// Go has no setting for either. But it never unmaps its heap, so the addresses of a large
// object, which is never touched, outlast the object, and so does advice on them.
func newReserve(given uint64) reserve {
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if bytes.HasPrefix(overcommit, []byte("2")) || given == 0 {
		return reserve{}
	}
	below := heapBytes()
	object := untouched(int(min(given/2, mostReserved)))
	r := reserve{below: below, start: uintptr(unsafe.Pointer(unsafe.SliceData(object))), size: uint64(len(object))}
	if policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); bytes.Contains(policy, []byte("[madvise]")) {
		_ = unix.Madvise(object, unix.MADV_HUGEPAGE) // refused, it leaves small pages
	}
	debug.FreeOSMemory()
	return r
}

// heapBytes is the extent of the heap's addresses, whether in use or not.
func heapBytes() (sum uint64) {
	const heap = "/memory/classes/heap/"
	for _, bytes := range values(heap+"objects:bytes", heap+"unused:bytes", heap+"free:bytes", heap+"released:bytes", heap+"stacks:bytes") {
		sum += bytes
	}
	return sum
}

// populate has the kernel put memory behind some addresses, as a write would. It changes no byte, so Go may be using them.
func populate(start, size uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, size, unix.MADV_POPULATE_WRITE); errno != 0 {
		return errno
	}
	return nil
}

// untouched allocates without clearing, as only a strings.Builder does. If an
// object begins in pages that have been used, make writes to every byte of it.
func untouched(size int) []byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0) // an empty string has no address
	return unsafe.Slice(unsafe.StringData(b.String()), size)
}
