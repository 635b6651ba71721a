// Package simnet is TCP for a simulated clock: listeners and connections in memory, with latency, bandwidth
// and a window that makes a writer wait for a slow reader.
//
// It takes no locks, because it runs where a goroutine goes on until it blocks. See lab/sim/builder.
package simnet

import (
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	// window is how many bytes a connection holds each way before a write waits.
	window = 1 << 20
	// byteTime is how long a connection takes for one byte, which makes 400 Mbit/s.
	byteTime = 20 * time.Nanosecond

	backlog        = 1024
	firstLocalPort = 20000
)

// A Network connects hosts. The zero value has none.
type Network struct {
	// Loss is the chance that a write has to be sent again, which holds up all that follows it on its connection.
	Loss float64

	listeners map[netip.AddrPort]*listener
}

// A Host is one process's view of the network.
type Host struct {
	// StalledUntil holds back all that is sent to or from the host, as a lossy link would.
	StalledUntil time.Time

	network  *Network
	ip       netip.Addr
	distance time.Duration
	nextPort uint16
	open     []net.Conn
	dead     bool
	// silenced are the connections that it had when it was unplugged.
	silenced []*conn
}

// MoveTo gives the host another distance, for all that is sent from now on.
func (h *Host) MoveTo(distance time.Duration) { h.distance = distance }

// NewHost adds a host. A byte takes the sum of both ends' distances to arrive.
func (n *Network) NewHost(ip netip.Addr, distance time.Duration) *Host {
	if n.listeners == nil {
		n.listeners = map[netip.AddrPort]*listener{}
	}
	return &Host{network: n, ip: ip, distance: distance, nextPort: firstLocalPort}
}

// Kill closes the host's connections and frees its ports, as the death of a process does, and lets it open no more.
// A call of Accept goes on waiting, since CometBFT panics if one fails.
func (h *Host) Kill() {
	h.dead = true
	maps.DeleteFunc(h.network.listeners, func(_ netip.AddrPort, l *listener) bool { return l.host == h })
	for _, socket := range h.open {
		_ = socket.Close() // it may be closed already
	}
	h.open = nil
}

// Unplug makes a Kill that follows it a loss of power: the other ends of the host's connections are told nothing.
func (h *Host) Unplug() {
	for _, socket := range h.open {
		if c, direct := socket.(*conn); direct && c.in.hosts != nil {
			c.in.silent++
			c.out.silent++
			h.silenced = append(h.silenced, c)
		}
	}
}

// Replug lets them find out, as they do from a machine that has started again and knows none of its old connections.
func (h *Host) Replug() {
	for _, c := range h.silenced {
		for _, s := range []*stream{c.in, c.out} {
			s.silent--
			s.reader.wake()
			s.writer.wake()
		}
	}
	h.silenced = nil
}

// Listen binds an address, given as ip:port.
func (h *Host) Listen(address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	switch {
	case err != nil:
		return nil, err
	case h.dead:
		return nil, syscall.ENETDOWN
	case h.network.listeners[at] != nil:
		return nil, syscall.EADDRINUSE
	}
	l := &listener{host: h, at: at, waiting: make(chan net.Conn, backlog), closed: make(chan struct{})}
	h.network.listeners[at] = l
	return l, nil
}

// Dial connects to an address. If tap is not nil, it is given the server's end of the connection and returns
// what the server is to accept in its place.
func (h *Host) Dial(address string, tap func(net.Conn) net.Conn) (net.Conn, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	time.Sleep(time.Millisecond + 2*h.distance)
	l := h.network.listeners[at]
	if h.dead || l == nil || len(l.waiting) == backlog {
		return nil, syscall.ECONNREFUSED
	}
	h.nextPort = max(h.nextPort+1, firstLocalPort)
	local := net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.ip, h.nextPort))
	client, server := connect(local, l.Addr(), []*Host{h, l.host})
	h.open = append(h.open, client)
	l.host.open = append(l.host.open, server)
	if tap == nil {
		l.waiting <- server
		return client, nil
	}
	accepted := tap(server)
	l.host.open = append(l.host.open, accepted)
	l.waiting <- accepted
	return client, nil
}

// Extend returns a connection with no latency, whose far end has the addresses of c. A tap copies between
// c and the near end.
func Extend(c net.Conn) (near, far net.Conn) { return connect(c.RemoteAddr(), c.LocalAddr(), nil) }

type listener struct {
	host    *Host
	at      netip.AddrPort
	waiting chan net.Conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.waiting:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	select {
	case <-l.closed:
		return net.ErrClosed
	default:
	}
	if !l.host.dead {
		delete(l.host.network.listeners, l.at)
	}
	close(l.closed)
	for len(l.waiting) > 0 {
		_ = (<-l.waiting).Close() // Kill may have closed it already
	}
	return nil
}

// A stream is one direction of a connection.
type stream struct {
	hosts    []*Host // at its ends, or none if it has no latency
	segments []segment
	bytes    int
	busyTill time.Time // when the last byte written will have left

	silent int // how many of its ends are unplugged

	writerClosed, readerClosed bool
	reader, writer             waiter
}

type segment struct {
	data    []byte
	arrives time.Time
}

// arrival is when so many bytes, written now, can be read.
func (s *stream) arrival(bytes int) time.Time {
	leaves := time.Now()
	if s.hosts == nil {
		return leaves
	}
	candidates := []time.Time{leaves, s.busyTill, s.hosts[0].StalledUntil, s.hosts[1].StalledUntil}
	s.busyTill = slices.MaxFunc(candidates, time.Time.Compare).Add(time.Duration(bytes) * byteTime)
	journey := s.hosts[0].distance + s.hosts[1].distance
	if loss := s.hosts[0].network.Loss; loss > 0 && rand.Float64() < loss {
		const leastTimeout = 200 * time.Millisecond // of Linux's TCP
		s.busyTill = s.busyTill.Add(2*journey + leastTimeout)
	}
	return s.busyTill.Add(journey)
}

// A waiter is where a reader or a writer sleeps until something changes.
type waiter struct {
	deadline time.Time
	changed  chan struct{} // nil while nobody waits
}

func (w *waiter) wake() {
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

func (w *waiter) expired() bool { return !w.deadline.IsZero() && !time.Now().Before(w.deadline) }

// wait returns at a change, at the deadline, or at the time given if that is not zero.
func (w *waiter) wait(until time.Time) {
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	if until.IsZero() || !w.deadline.IsZero() && w.deadline.Before(until) {
		until = w.deadline
	}
	if until.IsZero() {
		<-w.changed
		return
	}
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-w.changed:
	case <-timer.C:
	}
}

type conn struct {
	local, remote net.Addr
	in, out       *stream
}

func connect(client, server net.Addr, hosts []*Host) (clientEnd, serverEnd *conn) {
	up, down := &stream{hosts: hosts}, &stream{hosts: hosts}
	return &conn{client, server, down, up}, &conn{server, client, up, down}
}

func (c *conn) Read(p []byte) (int, error) {
	for s := c.in; ; {
		switch {
		case s.readerClosed:
			return 0, net.ErrClosed
		case s.reader.expired():
			return 0, os.ErrDeadlineExceeded
		case len(s.segments) == 0 && s.writerClosed && s.silent == 0:
			return 0, io.EOF
		case len(s.segments) == 0:
			s.reader.wait(time.Time{})
		case s.segments[0].arrives.After(time.Now()):
			s.reader.wait(s.segments[0].arrives)
		default:
			return s.take(p), nil
		}
	}
}

func (s *stream) take(p []byte) int {
	first := &s.segments[0]
	n := copy(p, first.data)
	first.data = first.data[n:]
	if len(first.data) == 0 {
		first.data = nil
		s.segments = s.segments[1:]
	}
	s.bytes -= n
	s.writer.wake()
	return n
}

func (c *conn) Write(p []byte) (int, error) {
	for s := c.out; ; {
		switch {
		case s.writerClosed:
			return 0, net.ErrClosed
		case s.readerClosed && s.silent == 0:
			return 0, syscall.ECONNRESET
		case s.writer.expired():
			return 0, os.ErrDeadlineExceeded
		case s.bytes >= window:
			s.writer.wait(time.Time{})
		default:
			if len(s.segments) == 0 {
				s.reader.wake() // otherwise it is waiting for an earlier segment
			}
			s.segments = append(s.segments, segment{slices.Clone(p), s.arrival(len(p))})
			s.bytes += len(p)
			return len(p), nil
		}
	}
}

// Close lets the other end read what has been written, and then the end of the stream.
func (c *conn) Close() error {
	if c.in.readerClosed {
		return net.ErrClosed
	}
	c.in.readerClosed = true
	c.in.segments = nil
	c.out.writerClosed = true
	for _, s := range []*stream{c.in, c.out} {
		s.reader.wake()
		s.writer.wake()
	}
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // it never fails
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.reader.deadline = t
	c.in.reader.wake()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.writer.deadline = t
	c.out.writer.wake()
	return nil
}
