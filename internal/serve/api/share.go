package api

// This file divides what all callers share, so that no one address can take it from the others.

import (
	"context"
	"net/netip"
	"sync"
)

// shares is how many addresses it takes to use up a Bound.
const shares = 8

type visitorKey struct{}

// visitorOf is the address that the Door charges for a call. It is zero for the exempt.
func visitorOf(ctx context.Context) netip.Addr {
	who, _ := ctx.Value(visitorKey{}).(netip.Addr)
	return who
}

// A Bound is an amount that all callers draw on, of which one address may hold an eighth.
// It is safe for concurrent use.
type Bound struct {
	total int64

	waiting lines // so that a release wakes only one caller of each address

	mu       sync.Mutex
	used     int64
	held     map[netip.Addr]int64 // only those with any
	released chan struct{}        // is closed at the next release; nil if nobody waits
}

// NewBound returns one of which nothing is held.
func NewBound(total int64) *Bound { return &Bound{total: total, held: map[netip.Addr]int64{}} }

// A Share is one address's part of a Bound.
type Share struct {
	bound *Bound
	who   netip.Addr
}

// ShareOf is the part of the address that made a call.
func (b *Bound) ShareOf(ctx context.Context) Share { return Share{b, visitorOf(ctx)} }

// TryAcquire takes n if there is room. An address that holds less than its eighth may pass that with one piece,
// or else nobody could be sent the largest block. Such pieces, and any of over an eighth that the exempt take,
// leave a quarter of the whole to the others.
func (s Share) TryAcquire(n int64) bool { return s.tryGrow(0, n) }

// tryGrow is TryAcquire for more of a piece that is held already.
func (s Share) tryGrow(piece, more int64) bool {
	s.bound.mu.Lock()
	defer s.bound.mu.Unlock()
	return s.grow(piece, more)
}

// grow needs the bound's lock.
func (s Share) grow(piece, more int64) bool {
	b := s.bound
	eighth, room := b.total/shares, b.total
	var beside int64 // what else the caller holds. The exempt are many callers, so each piece stands alone.
	if s.who.IsValid() {
		beside = b.held[s.who] - piece
	}
	switch {
	case beside > 0 && beside >= eighth:
		room = 0
	case beside+piece+more > eighth:
		room -= b.total / 4
	}
	if more > 0 && b.used+more > room {
		return false
	}
	b.add(s.who, more)
	return true
}

// acquire waits until it can take n. It reports false if ctx ends first.
func (s Share) acquire(ctx context.Context, n int64) bool {
	if n > s.bound.total {
		return false
	}
	leave, ok := s.bound.waiting.reachFront(ctx, s.who)
	if !ok {
		return false
	}
	defer leave()
	for {
		released := s.acquireOrWatch(n)
		if released == nil {
			return true
		}
		select {
		case <-released:
		case <-ctx.Done():
			return false
		}
	}
}

// acquireOrWatch takes n and returns nil, or else returns a channel that the next release closes.
func (s Share) acquireOrWatch(n int64) <-chan struct{} {
	b := s.bound
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.grow(0, n) {
		return nil
	}
	if b.released == nil {
		b.released = make(chan struct{})
	}
	return b.released
}

// Release gives back n of what was taken.
func (s Share) Release(n int64) {
	b := s.bound
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(s.who, -n)
	if b.released != nil {
		close(b.released)
		b.released = nil
	}
}

// add needs b.mu.
func (b *Bound) add(who netip.Addr, n int64) {
	b.used += n
	b.held[who] += n
	if b.held[who] == 0 {
		delete(b.held, who)
	}
}
