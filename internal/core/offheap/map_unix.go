//go:build unix

package offheap

import "syscall"

func mapMemory(size int) ([]byte, error) {
	memory, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err == nil {
		adviseHugePages(memory)
	}
	return memory, err
}

// unmapMemory can fail only for lack of kernel memory, and the region then stays mapped.
func unmapMemory(memory []byte) { _ = syscall.Munmap(memory) }
