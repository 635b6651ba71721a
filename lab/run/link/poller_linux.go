package link

import "golang.org/x/sys/unix"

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
	n, err := unix.EpollWait(p.epoll, p.events, 0)
	for _, event := range p.events[:max(0, n)] {
		fds = append(fds, int(event.Fd))
	}
	return fds, err
}

func (p *poller) close() { _ = unix.Close(p.epoll) }
