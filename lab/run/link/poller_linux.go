package link

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller says which of many descriptors can be read.
type poller struct {
	epoll  int
	events []unix.EpollEvent // room for every descriptor watched
	count  int
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{epoll: fd, events: make([]unix.EpollEvent, 1)}, err
}

func (p *poller) watch(fd int) error {
	if p.count++; p.count > len(p.events) {
		p.events = make([]unix.EpollEvent, 2*p.count)
	}
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (p *poller) ignore(fd int) {
	p.count--
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, fd, nil) // fails only if fd is not watched
}

// ready appends the readable descriptors to fds, without waiting.
func (p *poller) ready(fds []int) ([]int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return fds, errno
	}
	for _, event := range p.events[:n] {
		fds = append(fds, int(event.Fd))
	}
	return fds, nil
}

func (p *poller) close() { _ = unix.Close(p.epoll) }

// pause waits for the next tick, or less if a signal comes. Like the relay's other calls it goes past Go's scheduler, for
// which each tick would wake two threads (see package rawio).
func pause(d time.Duration) {
	if d > 0 {
		length := unix.NsecToTimespec(d.Nanoseconds())
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
	}
}
