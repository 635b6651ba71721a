package history

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// maxPruningStep is the most that one block can add to a pruningClock.
	maxPruningStep = 2 * hour
	// A pruningClock that is behind runs pruningCatchUp times as fast as the blocks' time.
	pruningCatchUp = 2
)

// A pruningClock gives the time by which the index is pruned. What is pruned cannot be had again, so no one date is
// trusted: the clock is ahead of neither the blocks nor this machine, and it follows a leap of both only slowly.
type pruningClock struct {
	lastBlock unit.Time
	time      unit.Time // by the blocks alone, so that a machine's wrong date leaves no trace; 0 before the first
}

// advance returns the time after a block, given this machine's.
func (c *pruningClock) advance(block, machine unit.Time) unit.Time {
	next := block
	if c.time != 0 {
		step := min(pruningCatchUp*max(block-c.lastBlock, 0), maxPruningStep)
		next = min(next, c.time+step)
	}
	c.lastBlock = block
	c.time = next
	return min(next, machine)
}
