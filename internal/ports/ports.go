// Package ports finds free loopback ports for networks that run on one machine.
package ports

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// Ports come from below the range that Linux and macOS use for outgoing
// connections, one of which could otherwise take a crashed validator's port.
const (
	firstPort  = 10240
	lastPort   = 32767
	blockPorts = 64
	blocks     = (lastPort + 1 - firstPort) / blockPorts
)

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
	for _, block := range rand.Perm(blocks) {
		first := uint16(firstPort + block*blockPorts)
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
