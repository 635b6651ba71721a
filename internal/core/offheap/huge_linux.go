package offheap

import "syscall"

// adviseHugePages is only advice: a kernel that refuses it gives ordinary pages.
func adviseHugePages(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) }

// populate has the kernel back some memory now, and changes none of it. A kernel before 5.14 refuses, and then does so on first use.
func populate(memory []byte) {
	const madvPopulateWrite = 23
	_ = syscall.Madvise(memory, madvPopulateWrite)
}
