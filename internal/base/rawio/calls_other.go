//go:build !linux || race

package rawio

import "syscall"

// Only Linux keeps the numbers of its calls stable. And it is from the ordinary calls that
// the race detector learns that a message was sent before it was received.

// Read is read(2) for a non-blocking socket.
func Read(fd int, p []byte) (int, error) { return syscall.Read(fd, p) }

// Write is write(2) for a non-blocking socket.
func Write(fd int, p []byte) (int, error) { return syscall.Write(fd, p) }
