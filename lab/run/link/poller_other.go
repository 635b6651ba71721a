//go:build !linux

package link

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A poller says which of many descriptors can be read. This one looks at all of
// them every time, which suits only small networks.
type poller struct{ watched []unix.PollFd }

func newPoller() (*poller, error) { return new(poller), nil }

func (p *poller) watch(fd int) error {
	p.watched = append(p.watched, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (p *poller) ignore(fd int) {
	p.watched = slices.DeleteFunc(p.watched, func(w unix.PollFd) bool { return int(w.Fd) == fd })
}

// ready appends the readable descriptors to fds, without waiting.
func (p *poller) ready(fds []int) ([]int, error) {
	if _, err := unix.Poll(p.watched, 0); err != nil {
		return fds, err
	}
	for _, w := range p.watched {
		if w.Revents != 0 {
			fds = append(fds, int(w.Fd))
		}
	}
	return fds, nil
}

func (p *poller) close() {}

// pause waits for the next tick.
func pause(d time.Duration) { time.Sleep(d) }
