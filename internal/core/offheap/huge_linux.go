package offheap

import "syscall"

// adviseHugePages is only advice: a kernel that refuses it gives ordinary pages.
func adviseHugePages(memory []byte) { _ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) }
