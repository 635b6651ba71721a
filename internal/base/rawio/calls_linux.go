//go:build !race

package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is read(2) for a non-blocking socket.
func Read(fd int, p []byte) (int, error) { return call(unix.SYS_RECVFROM, fd, p, 0) }

// Write is write(2) for a non-blocking socket.
func Write(fd int, p []byte) (int, error) { return call(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

// call uses the calls for sockets, which spare the kernel its checks on files.
func call(number uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(number, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
