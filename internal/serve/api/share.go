package api

// This file divides what all callers share, so that no one address can take it from the others.

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/sync/semaphore"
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

	mu   sync.Mutex
	used int64
	held map[netip.Addr]int64 // only those with any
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

// TryAcquire takes n if there is room. An address that holds nothing may take more
// than its eighth in one piece, or else nobody could be sent the largest block.
func (s Share) TryAcquire(n int64) bool {
	b := s.bound
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held[s.who]
	overShare := s.who.IsValid() && held > 0 && held+n > b.total/shares
	if n > 0 && (overShare || b.used+n > b.total) {
		return false
	}
	b.add(s.who, n)
	return true
}

// Release gives back n of what was taken.
func (s Share) Release(n int64) {
	s.bound.mu.Lock()
	defer s.bound.mu.Unlock()
	s.bound.add(s.who, -n)
}

// add needs b.mu.
func (b *Bound) add(who netip.Addr, n int64) {
	b.used += n
	b.held[who] += n
	if b.held[who] == 0 {
		delete(b.held, who)
	}
}

// turns lets a few costly tasks run at once, and one for each address. An address's other tasks wait
// in a line of its own, so addresses are served in rotation however many tasks each of them has.
type turns struct {
	running *semaphore.Weighted

	mu    sync.Mutex
	lines map[netip.Addr]*line // only those with a task
}

type line struct {
	front *semaphore.Weighted // is held by the task that runs, or is next to
	tasks int
}

func newTurns(atOnce int64) *turns {
	return &turns{running: semaphore.NewWeighted(atOnce), lines: map[netip.Addr]*line{}}
}

// run runs task when its turn comes. It reports false if ctx ends first.
func (t *turns) run(ctx context.Context, task func()) bool {
	if who := visitorOf(ctx); who.IsValid() {
		front := t.join(who)
		defer t.leave(who)
		if front.Acquire(ctx, 1) != nil {
			return false
		}
		defer front.Release(1)
	}
	if t.running.Acquire(ctx, 1) != nil {
		return false
	}
	defer t.running.Release(1)
	task()
	return true
}

func (t *turns) join(who netip.Addr) *semaphore.Weighted {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines[who] == nil {
		t.lines[who] = &line{front: semaphore.NewWeighted(1)}
	}
	t.lines[who].tasks++
	return t.lines[who].front
}

func (t *turns) leave(who netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lines[who].tasks--
	if t.lines[who].tasks == 0 {
		delete(t.lines, who)
	}
}
