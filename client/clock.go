package client

// A cancel of many reaches only lower IDs, and a switch's deadline is judged by the blocks' time. So a clock that is
// slow would spare orders, while blocks said that all was done. This file puts such a clock right by the blocks.

import (
	"sync"
	"time"
)

const (
	// clockSlack is how far a block may be ahead of a clock that is right.
	clockSlack = time.Second
	// blockLateness is how late a block may come, and still say nothing against those before it.
	blockLateness = 2 * time.Second
)

// A chainClock is the least that the time can be, by the blocks that have been proved. The zero value knows of none.
type chainClock struct {
	mu          sync.Mutex
	block, read time.Time // a block's time, and this machine's when it was proved
}

// note takes the time of a block that is the newest so far.
func (c *chainClock) note(block, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if late := c.at(now).Sub(block); late < 0 || late > blockLateness {
		c.block, c.read = block, now
	}
}

func (c *chainClock) at(now time.Time) time.Time {
	if c.read.IsZero() {
		return time.Time{}
	}
	return c.block.Add(now.Sub(c.read))
}

// correct leaves a reading of this machine's clock alone, unless the blocks show that it is slow.
func (c *chainClock) correct(now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if least := c.at(now); least.Sub(now) > clockSlack {
		return least
	}
	return now
}

// Now is this machine's time, or a later one if the blocks that the Client has proved show that its clock is slow.
// IDs come from it. Count the deadline of a switch from it too, once the Client has connected.
func (c *Client) Now() time.Time { return c.clock.correct(time.Now()) }
