package follow

// This file finds the upstreams that keep up with the chain but take no orders, as a retired validator does for a day.
// They still serve blocks, but they are replaced like those that are down.

import (
	"errors"
	"time"
)

// An upstream need not say that it takes no orders. It is also taken to be closed, for closedFor, once it has
// refused maxRefusals calls in a row as being behind, though between them it said that it was current at a new height.
const (
	maxRefusals = 3
	closedFor   = 10 * time.Second
)

// closure is what an observer knows of whether an upstream takes orders. It belongs to the upstream's lock.
type closure struct {
	saysClosed    bool
	refusals      int
	refusedAt     time.Time
	refusedHeight uint64
}

func (c *closure) isClosed() bool {
	return c.saysClosed || c.refusals >= maxRefusals && time.Since(c.refusedAt) < closedFor
}

func (u *upstream) noteSaysClosed(saysClosed bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.saysClosed = saysClosed
}

// noteOrdersAnswer is given the result of each call with orders, before the upstream is taken to be down for it.
func (u *upstream) noteOrdersAnswer(err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	height := u.height.Load()
	switch {
	case err == nil:
		u.refusals = 0
	case errors.Is(err, errBehind) && u.trouble == nil && height > u.refusedHeight:
		u.refusals++
		u.refusedAt, u.refusedHeight = time.Now(), height
	}
}

// TakeNoOrders reports whether some upstream is up, and all that are up are closed to orders.
func (ups *Upstreams) TakeNoOrders() bool {
	best := down
	for _, u := range ups.all {
		best = max(best, u.standing())
	}
	return best == closed
}
