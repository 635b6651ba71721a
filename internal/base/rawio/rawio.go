// Package rawio reads and writes non-blocking sockets without telling Go's scheduler.
//
// Go assumes that a system call may block. So the first call after a pause wakes the runtime's monitor thread, which
// then looks every 20 µs for a call to take the processor from. A non-blocking socket needs none of that, and for a
// small message it costs more than the call does. journal/decisions/consensus/cheaper-quiet-blocks.md has the measurements.
package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Wrap returns a connection that uses Read and Write, or c itself if it is not a socket. Deadlines and Close work as before.
//
// The collector cannot stop a goroutine within such a call, so the connection suits writes of a few dozen kilobytes, as TLS makes.
func Wrap(c net.Conn) net.Conn {
	socket, isSocket := c.(syscall.Conn)
	if !isSocket {
		return c
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return c
	}
	return &conn{Conn: c, in: newDirection("read", raw.Read, Read), out: newDirection("write", raw.Write, Write)}
}

type conn struct {
	net.Conn
	in, out *direction
}

func (c *conn) Read(p []byte) (int, error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.in.transfer(p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = c.out.transfer(p[written:])
		written += n
	}
	return written, err
}

// A direction is the reading or the writing half of a connection. It holds the call's arguments and results, so
// that no closure is allocated for each.
type direction struct {
	mu        sync.Mutex
	name      string
	whenReady func(attempt func(fd uintptr) (done bool)) error
	attempt   func(fd uintptr) (done bool)

	buffer []byte
	moved  int
	err    error
}

func newDirection(name string, whenReady func(func(uintptr) bool) error, call func(int, []byte) (int, error)) *direction {
	d := &direction{name: name, whenReady: whenReady}
	d.attempt = func(fd uintptr) bool {
		for {
			if d.moved, d.err = call(int(fd), d.buffer); d.err != syscall.EINTR {
				return d.err != syscall.EAGAIN
			}
		}
	}
	return d
}

// transfer waits until the socket is ready, and moves as much of p as one call does. It needs d.mu.
func (d *direction) transfer(p []byte) (int, error) {
	d.buffer = p
	err := d.whenReady(d.attempt)
	d.buffer = nil
	if err != nil {
		return 0, err
	}
	if d.err != nil {
		return 0, os.NewSyscallError(d.name, d.err)
	}
	return d.moved, nil
}
