package link

import (
	"bytes"
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halyard-exchange/halyard/internal/base/rawio"
)

const (
	// tick is how often a relay looks at its sockets. Looking on a beat, instead
	// of being woken, spares every sender the cost of waking it.
	tick = time.Millisecond

	readSize = 256 << 10

	// maxRetryWait is the longest wait before offering bytes again to a
	// receiver that would not take them.
	maxRetryWait = 50 * time.Millisecond
)

type route struct {
	Route
	fault Fault
}

// A relay serves many routes from one goroutine, which must call step every tick.
type relay struct {
	routes    []*route
	listeners map[int]*route // by descriptor
	pipes     map[int]*pipe  // by descriptor
	poller    *poller
	schedule  schedule
	random    *rand.Rand
	stats     Stats

	born    time.Time
	polled  time.Duration
	ready   []int
	scratch []byte
}

func newRelay(routes []Route, seed uint64) (*relay, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	r := &relay{
		listeners: map[int]*route{}, pipes: map[int]*pipe{}, poller: poller,
		random: rand.New(rand.NewPCG(seed, 0)), born: time.Now(), scratch: make([]byte, readSize),
	}
	for _, spec := range routes {
		fd, err := listen(spec.Listen)
		if err == nil {
			r.listeners[fd] = &route{Route: spec}
			r.routes = append(r.routes, r.listeners[fd])
			err = poller.watch(fd)
		}
		if err != nil {
			r.stop()
			return nil, err
		}
	}
	return r, nil
}

func (r *relay) stop() {
	for _, p := range r.pipes {
		r.close(p)
	}
	for fd := range r.listeners {
		_ = unix.Close(fd)
	}
	r.poller.close()
}

func (r *relay) now() time.Duration { return time.Since(r.born) }

// step takes in all that has arrived and passes on all that is due. An error
// means that the relay cannot be faithful any more, as when descriptors run out.
func (r *relay) step() (err error) {
	previous := r.polled
	r.polled = r.now()
	if r.ready, err = r.poller.ready(r.ready[:0]); err != nil && !notYet(err) {
		return fmt.Errorf("poll: %w", err)
	}
	for _, fd := range r.ready {
		if p := r.pipes[fd]; p != nil {
			r.read(p, previous)
		} else if route := r.listeners[fd]; route != nil {
			if err := r.accept(fd, route); err != nil {
				return fmt.Errorf("relay to %v: %w", route.Target, err)
			}
		}
	}
	for now := r.now(); len(r.schedule) > 0 && r.schedule[0].wake <= now; {
		p := r.schedule[0]
		if err := r.deliver(p, r.now()); err != nil {
			return err
		}
		if len(p.queue) == 0 {
			heap.Pop(&r.schedule)
		} else {
			heap.Fix(&r.schedule, 0)
		}
	}
	return nil
}

func (r *relay) accept(listener int, route *route) error {
	for {
		fd, _, err := unix.Accept(listener)
		if notYet(err) || err == unix.ECONNABORTED {
			return nil
		}
		if err != nil {
			return err
		}
		if prepare(fd) != nil {
			continue // the dialler has gone already
		}
		if err := r.join(fd, route); err != nil {
			return err
		}
	}
}

// join connects an accepted socket to the route's target.
func (r *relay) join(fd int, route *route) error {
	// The kernel has answered the handshake at once, so the first bytes pay for it.
	now, rtt, cut := r.now(), route.Path.RTT, route.fault.Cut
	out := &pipe{route: route, fd: fd, dialler: true, severed: cut, floor: now + rtt*3/2}
	back := &pipe{route: route, fd: closedFD, reverse: out, severed: cut, floor: now + 2*rtt}
	out.reverse = back
	r.pipes[fd] = out
	if !cut {
		target, err := dial(cmp.Or(route.fault.Detour, route.Target))
		if err != nil {
			return err
		}
		back.fd, r.pipes[target] = target, back
		if err := r.watch(back); err != nil {
			return err
		}
	}
	return r.watch(out)
}

func (r *relay) read(p *pipe, lastLooked time.Duration) {
	n, err := rawio.Read(p.fd, r.scratch)
	if notYet(err) {
		return
	}
	n = max(0, n)
	p.ended = n == 0
	if p.severed {
		if p.ended {
			r.close(p)
		}
		return
	}
	now, transit := r.now(), p.route.Path.transit(n, r.random)
	if p.dialler {
		transit += p.route.fault.Delay
	}
	// On average bytes wait half a tick to be read, and half to be written.
	p.floor = max(p.floor, now+transit-tick)
	p.queue = append(p.queue, chunk{data: bytes.Clone(r.scratch[:n]), due: p.floor, unseen: now - lastLooked})
	if len(p.queue) == 1 {
		p.wake = p.floor
		heap.Push(&r.schedule, p)
	}
	if p.held += n; p.ended || p.held >= window {
		r.ignore(p)
	}
}

// deliver writes what is due, and sets when to wake for the rest.
func (r *relay) deliver(p *pipe, now time.Duration) error {
	if p.severed || p.fd == closedFD {
		p.queue, p.held = nil, 0
	}
	for len(p.queue) > 0 {
		c := &p.queue[0]
		if c.due > now {
			p.wake = c.due
			break
		}
		if len(c.data) == 0 {
			r.close(p)
			r.close(p.reverse)
			p.queue = nil
			break
		}
		if !r.write(p, c, now) {
			p.wake = now + min(max(tick/2, (now-p.blocked)/4), maxRetryWait)
			break
		}
		p.dropFirst()
	}
	return r.watch(p)
}

// write reports whether it is done with c.
func (r *relay) write(p *pipe, c *chunk, now time.Duration) bool {
	n, err := rawio.Write(p.reverse.fd, c.data)
	if err != nil && !notYet(err) {
		n = len(c.data) // the receiver has gone, and the reverse pipe will bring the news
	}
	n = max(0, n)
	c.data, p.held = c.data[n:], p.held-n
	r.stats.Bytes += uint64(n)
	if len(c.data) > 0 {
		if p.blocked == 0 {
			p.blocked = now
		}
		return false
	}
	if p.blocked != 0 {
		p.blocked, p.resumed = 0, now
	}
	r.stats.Writes++
	if c.due > p.resumed {
		r.stats.Lateness.note(now - c.due - tick + c.unseen)
	}
	return true
}

// watch has the poller watch p, if p can take more.
func (r *relay) watch(p *pipe) error {
	if p.watched || p.ended || p.fd == closedFD || p.held >= window {
		return nil
	}
	p.watched = true
	return r.poller.watch(p.fd)
}

func (r *relay) ignore(p *pipe) {
	if p.watched {
		p.watched = false
		r.poller.ignore(p.fd)
	}
}

func (r *relay) close(p *pipe) {
	if p.fd != closedFD {
		r.ignore(p)
		delete(r.pipes, p.fd)
		_ = unix.Close(p.fd)
		p.fd = closedFD
	}
}

// setFaults takes one Fault for each route.
func (r *relay) setFaults(faults []Fault) {
	for i, fault := range faults {
		r.routes[i].fault = fault
	}
	for _, p := range r.pipes {
		if p.route.fault.Cut {
			p.severed = true
		} else if p.severed {
			r.close(p)
		}
	}
}

func (r *relay) snapshot() Stats {
	stats := r.stats
	for _, p := range r.pipes {
		if p.dialler {
			stats.Connections++
		}
	}
	return stats
}
