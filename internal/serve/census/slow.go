package census

// This file tells a validator that it commits blocks later than the others do, so that its traders can move.
// It compares heights, so it needs no clocks in step, and says nothing when the whole network is slow.
// journal/decisions/consensus/slow-hosts.md has the measurements behind its constants.

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

const (
	// A peer is ahead once it has leadBlocks more than this validator. It has one more whenever it commits first.
	leadBlocks = 2
	// The bulletins that show it must be spread over leastSpread. Those that come during
	// a stall are all read at its end, and one stall is no reason to move.
	leastSpread = tellEvery / 5
	// A validator is slow for slowFor after it last trailed, since a host that has trailed is likely to do so again.
	slowFor = 10 * time.Second
	// A spell ends when the validator has not been found to trail for spellGap. It has caught up, or has been frozen.
	spellGap = 2 * tellEvery
	// A spell that begins within startTime of the first bulletin is part of the start.
	startTime = 5 * time.Second
)

// A spell is a time through which the validator was found to trail.
type spell struct {
	first, last time.Time
	isOfStart   bool
}

// noteIfTrailing extends the spell if so many peers are ahead that one is honest. It needs the lock.
func (c *Census) noteIfTrailing(seats genesis.Validators, now time.Time) {
	if c.firstHeard.IsZero() {
		c.firstHeard = now
	}
	var ahead int64
	newest, oldest := bulletinLife, time.Duration(0)
	for v := range seats {
		r := &c.reports[v]
		if age := now.Sub(r.heard); r.Height >= r.ours+leadBlocks && age <= bulletinLife {
			ahead += seats[v].Power
			newest, oldest = min(newest, age), max(oldest, age)
		}
	}
	if oldest-newest < leastSpread || ahead < seats.OneHonest() {
		return
	}
	next := spell{first: now, last: now, isOfStart: now.Sub(c.firstHeard) < startTime}
	if s := c.spellWithin(spellGap, now); s != nil {
		next.first, next.isOfStart = s.first, s.isOfStart
	}
	c.trailed.Store(&next)
}

// spellWithin returns the newest spell, or nil if that ended over so long ago.
func (c *Census) spellWithin(age time.Duration, now time.Time) *spell {
	if s := c.trailed.Load(); s != nil && now.Sub(s.last) <= age {
		return s
	}
	return nil
}

// IsSlow reports whether this validator has lately trailed the others. It waits for no lock.
func (c *Census) IsSlow(now time.Time) bool {
	s := c.spellWithin(slowFor, now)
	if s == nil {
		return false
	}
	// Catching up after a start says nothing of the host, so it is not held against it afterwards.
	return !s.isOfStart || now.Sub(s.last) <= tellEvery
}

// TrailsFor is how long this validator has been running and trailing without a break, or 0 if it is not.
func (c *Census) TrailsFor(now time.Time) time.Duration {
	if s := c.spellWithin(spellGap, now); s != nil {
		return s.last.Sub(s.first)
	}
	return 0
}
