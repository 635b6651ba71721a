package genesis

// This file suits the rules that count blocks to the distances between a network's validators.

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// UsualInterval is the block interval of a network that spans the globe.
	UsualInterval = 250 * unit.Millisecond
	// FastestPace is the most blocks that founding puts into one usual interval.
	FastestPace = 5
	// blockWork is roughly what a busy block takes beyond the travel of its messages.
	blockWork = 50 * unit.Millisecond
)

// RulesFor returns the default rules for validators that typically reach two thirds of the others within that round trip.
//
// A block crosses the network three times. The interval is just under what that takes: a longer one would keep orders
// waiting, and a much shorter one would stretch their lifetimes, which traders turn into heights by it.
func RulesFor(roundTrip time.Duration) Rules {
	r := DefaultRules()
	for _, pace := range []unit.Time{1, 2, FastestPace} {
		r.BlockInterval = UsualInterval / pace
		if r.BlockInterval.Duration() <= roundTrip*3/2+blockWork.Duration() {
			break
		}
	}
	r.MaxLifetime = r.Blocks(r.MaxLifetime)
	r.LiquidationGrace = uint32(r.Blocks(unit.Height(r.LiquidationGrace)))
	return r
}

// Pace is how many of this network's blocks stand for one of the usual interval, from 1 to FastestPace.
// It is 1 unless the interval is a whole fraction of the usual one, as those of RulesFor are.
func (r *Rules) Pace() int {
	if r.BlockInterval <= 0 || UsualInterval%r.BlockInterval != 0 {
		return 1
	}
	return int(min(UsualInterval/r.BlockInterval, FastestPace))
}

// Blocks is how many of this network's blocks stand for so many of the usual interval.
// Every count of blocks that means a time must go through it:
//
//   - max_lifetime_blocks and liquidation_grace_blocks, which founding writes into the genesis;
//   - a decree's notice of 256 blocks;
//   - the periods of a large book's checkpoints and snapshots, and of the ledger's writes to disk;
//   - how far a ledger or a book may be behind before it counts as trailing, and the default of state_sync_after;
//   - how many blocks are held in memory, and for books that trail.
//
// Limits on what one block may hold do not change with the pace.
func (r *Rules) Blocks(usual unit.Height) unit.Height { return usual * unit.Height(r.Pace()) }
