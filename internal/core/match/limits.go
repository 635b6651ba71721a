package match

import (
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// limits bound the work of one block. They are part of the protocol, and are
// fields only so that tests can reach them with small blocks.
type limits struct {
	// trades is how many fills orders may make, unless the ledger runs out of room first. A taker
	// that would make another is dropped with block_full. The rest of a block's room is for liquidations.
	trades int
	// steps is how many resting orders one placement or liquidation may fill or evict. What is
	// left of it then is dropped with match_limit.
	steps int
	// crumbs is how many small orders the takers may meet beyond their steps, or set aside to drop them.
	// Only a taker with room for roomToClear steps does that. See shield.go.
	crumbs, roomToClear int
	// wasted is how many steps may be spent on fill-or-kill orders that fail,
	// which unlike other takers use up nothing. Later ones get block_full.
	wasted int
	// expiries is how many orders are swept out. Any others go in the next
	// blocks, or when a taker meets them; none can fill.
	expiries int
	// sweeps is how many orders are swept out after wide cancels and dead-man switches, and tied how
	// many with the positions that the block closes or the quotes that it pulls. The account that uses up either room is
	// swept too. Any others stay in the book, dead: see sweep.go.
	sweeps, tied int
	// sweepsEach is how many of one account's orders a sweep removes in a block, since one goroutine does
	// all of that. An account that has more uses up the block's room for sweeps, and goes on in the next.
	sweepsEach int
	// firings is how many deadlines of switches and keys each shard fires, besides those of the accounts that act.
	// The others fire in later blocks, and their orders are dead meanwhile: see firing.go.
	firings int
	// namesakes is how many orders one cancel by client ID ends in its turn. It leaves any others to a sweep.
	namesakes int
	// reviews is how many open orders the accounts that are reviewed may have in all.
	// The account that uses that up is reviewed too, and any others wait.
	reviews int
	// stranded is how many orders are dropped because the index has left them
	// beyond the band, before protocol 4. Their side of a market trades again when all are gone.
	stranded int
	// settled is how many orders of settled markets are dropped.
	settled int
	// evictions is how many resting orders the liquidations may evict before the rest
	// wait for the next block. A smaller cut would not lessen that work, as it does
	// a placement's.
	evictions int
	// dueTriggers is how many of the triggers whose price has been reached are looked at.
	// The others stay armed.
	dueTriggers int
	// triggerSteps is how many steps the triggers may take in all: one to fire, and one
	// for each resting order met. What finds no room stays armed.
	triggerSteps int
	// dueSlices is how many of the TWAPs with a slice due are looked at, and sliceSteps how
	// many steps they may take in all. The others wait, the oldest slice first.
	dueSlices, sliceSteps int
	// actions is how many account actions may succeed. Any others get block_full.
	actions int
	// switches is how many accounts may set their dead-man switches. The poorest of any more get block_full.
	switches int
	// strangers is how many deposits that cannot be credited are answered, from senders
	// that have no account, and so no message rate. Any others leave no trace.
	strangers int
}

var blockLimits = limits{
	trades:       ledger.MaxTrades,
	steps:        2048,
	crumbs:       1 << 18,
	roomToClear:  192,
	wasted:       1 << 14,
	expiries:     1 << 17,
	sweeps:       1 << 17,
	sweepsEach:   1 << 15,
	firings:      1 << 11,
	tied:         1 << 17,
	namesakes:    64,
	reviews:      1 << 17,
	stranded:     1 << 17,
	settled:      1 << 17,
	evictions:    4096,
	dueTriggers:  1 << 18,
	triggerSteps: 1 << 14,
	dueSlices:    1 << 18,
	sliceSteps:   1 << 12,
	actions:      block.MaxActions,
	switches:     block.MaxSwitches,
	strangers:    2 * block.MaxActions,
}
