package witness

// The rota gives the same strike for a turn that was declined or late as for one whose cut was spoiled. Only the last
// calls for careful cuts, and only the proposer knows whether it offered a block at all.

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lostCutMemory is as long as two strikes last.
const lostCutMemory = 4 * time.Hour

// ownCuts is safe for concurrent use.
type ownCuts struct {
	mu      sync.Mutex
	height  unit.Height // of the last that was proposed, or 0 once that height is decided
	cutTime unit.Time
	lostAt  [2]time.Time // newest first
}

func (c *ownCuts) proposed(height unit.Height, cutTime unit.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.height, c.cutTime = height, cutTime
}

// review is told of a new head, and of its last cut's time. It may miss a height, which then counts as won.
func (c *ownCuts) review(height unit.Height, cutTime unit.Time, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height == c.height && cutTime != c.cutTime {
		c.lostAt = [2]time.Time{now, c.lostAt[0]}
	}
	if height >= c.height {
		c.height = 0
	}
}

// LosesCuts reports whether two blocks that this validator has lately proposed did not commit. One may be any mishap.
func (s *Service) LosesCuts() bool {
	s.ownCuts.mu.Lock()
	defer s.ownCuts.mu.Unlock()
	return time.Since(s.ownCuts.lostAt[1]) < lostCutMemory
}
