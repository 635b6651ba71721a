package collector

import (
	"bytes"
	"os"
	"runtime/debug"
	"strings"
	"syscall"
	"unsafe"
)

// mostHuge bounds the heap that is given huge pages. It is twice what the design peak needs.
const mostHuge = 8 << 30

// preferHugePages has the heap grow into huge pages from now on, where the
// kernel gives them only to those who ask. On a virtual machine a new gigabyte
// of small pages can take seconds, and the heap grows just when blocks are late.
//
// Go has no setting for it. But it never unmaps its heap, so advice on a large
// object, which is never touched, outlasts the object.
func preferHugePages(given uint64) {
	policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if !bytes.Contains(policy, []byte("[madvise]")) || bytes.HasPrefix(overcommit, []byte("2")) || given == 0 {
		return
	}
	size := min(given/2, mostHuge)
	_ = syscall.Madvise(untouched(int(size)), syscall.MADV_HUGEPAGE) // refused, it leaves small pages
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
