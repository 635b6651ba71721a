// Package ports finds free loopback ports for networks that run on one machine.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// Ports are claimed in blocks of blockPorts, from firstPort up.
const (
	firstPort  = 10240
	lastPort   = 65535 - blockPorts
	blockPorts = 64
)

// A span is the ports from low to high, inclusive.
type span struct{ low, high int }

// usualEphemeral covers the ports that Linux and macOS give to outgoing connections by default.
var usualEphemeral = span{32768, 65535}

// ephemeral is the range that this machine gives to outgoing connections.
func ephemeral() span {
	setting, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return usualEphemeral
	}
	var s span
	if _, err := fmt.Sscan(string(setting), &s.low, &s.high); err != nil {
		return usualEphemeral
	}
	return s
}

// blocksAvoiding lists the first port of every block in random order, but those that overlap the ephemeral
// range last. An outgoing connection could take a port in that range while its validator is down.
func blocksAvoiding(ephemeral span) []int {
	var safe, risky []int
	for _, block := range rand.Perm((lastPort + 1 - firstPort) / blockPorts) {
		first := firstPort + block*blockPorts
		if first+blockPorts <= ephemeral.low || first > ephemeral.high {
			safe = append(safe, first)
		} else {
			risky = append(risky, first)
		}
	}
	return append(safe, risky...)
}

// knockTimeout bounds the wait on a listener whose queue is full.
const knockTimeout = time.Second

// A Pool hands out free loopback ports. It takes them a block at a time, and
// holds each block's first port open so that other pools on the machine keep
// out. The zero Pool is ready to use.
type Pool struct {
	claims    []net.Listener
	next, end uint16
}

// Take returns an address that is free now, and that no other Pool will give
// out until Release.
func (p *Pool) Take() (netip.AddrPort, error) {
	for {
		if p.next == p.end && !p.claim() {
			return netip.AddrPort{}, errors.New("no free ports are left on loopback")
		}
		address := loopback(p.next)
		p.next++
		if free(address) {
			return address, nil
		}
	}
}

// free knocks instead of listening. A process that another goroutine starts
// shares every socket until it execs, and would keep a trial listener open.
func free(address netip.AddrPort) bool {
	conn, err := net.DialTimeout("tcp", address.String(), knockTimeout)
	if err == nil {
		_ = conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

func (p *Pool) claim() bool {
	for _, block := range blocksAvoiding(ephemeral()) {
		first := uint16(block)
		if claim, err := net.Listen("tcp", loopback(first).String()); err == nil {
			p.claims, p.next, p.end = append(p.claims, claim), first+1, first+blockPorts
			return true
		}
	}
	return false
}

// Release gives up every port taken.
func (p *Pool) Release() {
	for _, claim := range p.claims {
		_ = claim.Close()
	}
	*p = Pool{}
}

func loopback(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}
