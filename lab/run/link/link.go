// Package link stands in for a global network on one machine, without root.
//
// A relay listens on loopback, joins each connection to its target, and holds
// every byte for as long as the path would. It keeps TCP's promises: bytes
// arrive once and in order, and a lost packet shows only as a stall. It does
// not model bandwidth, the congestion window or half-closed connections.
//
// Relays run in child processes, since a large network has more connections
// than one process may hold. Each reports how late it ran, so that a busy
// machine is not mistaken for a slow exchange.
package link

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

// Route is one listening port and the path behind it.
type Route struct {
	Listen, Target netip.AddrPort // IPv4
	Path           Path
	// Connections is how many to expect at once. It only guides the sharing of
	// routes among processes.
	Connections int
}

// Path is the ordinary state of a route, the same in both directions.
type Path struct {
	RTT    time.Duration
	Jitter time.Duration // a uniform extra on the round trip, up to this
	Loss   float64       // the chance that a packet is lost, each way
}

// Fault is what is wrong with a route. The zero Fault is nothing.
type Fault struct {
	// Delay is added to what the dialler sends.
	Delay time.Duration
	// Cut loses everything in silence, both ways: neither end sees bytes or a
	// close. When it is lifted, the connections that it broke are closed.
	Cut bool
	// Detour, if set, takes the new connections in place of the route's Target.
	Detour netip.AddrPort
}

// How Linux's TCP repairs a loss.
const (
	packetSize     = 1448
	minRTO         = 200 * time.Millisecond
	maxRetransmits = 15
)

// transit draws how long size bytes take to cross the path.
func (p Path) transit(size int, random *rand.Rand) time.Duration {
	d := p.RTT / 2
	if p.Jitter > 0 {
		d += time.Duration(random.Int64N(int64(p.Jitter))) / 2
	}
	packets := math.Ceil(float64(size) / packetSize)
	if p.Loss > 0 && random.Float64() >= math.Pow(1-p.Loss, packets) {
		d += p.stall(random)
	}
	return d
}

// stall draws the cost of a lost packet. The sender learns of it from later
// packets a round trip and a quarter after (RFC 8985). If the copy is lost
// too, it waits for a timeout, which doubles each time.
func (p Path) stall(random *rand.Rand) time.Duration {
	d, timeout := p.RTT*5/4, p.RTT+minRTO
	for try := 1; try < maxRetransmits && random.Float64() < p.Loss; try++ {
		d, timeout = d+timeout, 2*timeout
	}
	return d
}
