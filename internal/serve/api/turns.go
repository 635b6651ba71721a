package api

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Turns lets a few costly tasks run at once, and one for each address. An address's other tasks wait
// in a line of its own, so addresses are served in rotation however many tasks each of them has.
type Turns struct {
	running *semaphore.Weighted
	lines
}

// NewTurns returns a set in which nothing runs.
func NewTurns(atOnce int64) *Turns { return &Turns{running: semaphore.NewWeighted(atOnce)} }

// Begin waits for a turn of the address that made a call. It reports false if ctx ends first. Otherwise end must be called once.
func (t *Turns) Begin(ctx context.Context) (end func(), ok bool) {
	leave := func() {}
	if who := visitorOf(ctx); who.IsValid() {
		if leave, ok = t.reachFront(ctx, who); !ok {
			return nil, false
		}
	}
	if t.running.Acquire(ctx, 1) != nil {
		leave()
		return nil, false
	}
	return func() {
		t.running.Release(1)
		leave()
	}, true
}

// run runs task when its turn comes. It reports false if ctx ends first.
func (t *Turns) run(ctx context.Context, task func()) bool {
	end, ok := t.Begin(ctx)
	if ok {
		defer end()
		task()
	}
	return ok
}

// giveWay puts a task that is running behind those of other addresses that wait.
func (t *Turns) giveWay() {
	t.running.Release(1)
	_ = t.running.Acquire(context.Background(), 1) // fails only if its context ends
}

// lines has a queue for each address. Its zero value is ready for use.
type lines struct {
	mu        sync.Mutex
	byAddress map[netip.Addr]*line // only those with somebody in them
}

type line struct {
	front  *semaphore.Weighted
	length int
}

// reachFront waits until all who joined the address's line earlier have left. It reports false if ctx ends first.
func (all *lines) reachFront(ctx context.Context, who netip.Addr) (leave func(), ok bool) {
	front := all.join(who)
	if front.Acquire(ctx, 1) != nil {
		all.leave(who)
		return nil, false
	}
	return func() {
		front.Release(1)
		all.leave(who)
	}, true
}

func (all *lines) join(who netip.Addr) *semaphore.Weighted {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byAddress == nil {
		all.byAddress = map[netip.Addr]*line{}
	}
	if all.byAddress[who] == nil {
		all.byAddress[who] = &line{front: semaphore.NewWeighted(1)}
	}
	all.byAddress[who].length++
	return all.byAddress[who].front
}

func (all *lines) leave(who netip.Addr) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byAddress[who].length--
	if all.byAddress[who].length == 0 {
		delete(all.byAddress, who)
	}
}
