package collector

import (
	"bytes"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mostAdvised is several times the heap that the design peak needs.
const mostAdvised = 8 << 30

// askForHugePages does that for the addresses into which the heap will grow from now on, if the kernel gives them only to
// those who ask. On a virtual machine a new gigabyte of small pages can take seconds.
//
// Go has no setting for it. But it never unmaps its heap, so the addresses of a large
// object, which is never touched, outlast the object, and so does advice on them.
func askForHugePages(given uint64) {
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if bytes.HasPrefix(overcommit, []byte("2")) || given == 0 || !bytes.Contains(policy, []byte("[madvise]")) {
		return
	}
	_ = unix.Madvise(untouched(int(min(given/2, mostAdvised))), unix.MADV_HUGEPAGE) // refused, it leaves small pages
	debug.FreeOSMemory()
}

// untouched allocates without clearing, as only a strings.Builder does. If an
// object begins in pages that have been used, make writes to every byte of it.
func untouched(size int) []byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0) // an empty string has no address
	return unsafe.Slice(unsafe.StringData(b.String()), size)
}
