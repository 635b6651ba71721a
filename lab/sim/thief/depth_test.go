package thief

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// In the first two games an order once rested on margin that only a later order would free.
// In the third, an impact price counted a bid so far below the index that no taker may reach it.
// In the fourth, an order was tested without the price of an approved one whose turn came after it.
func TestGamesThatOnceShowedFalseDepth(t *testing.T) {
	t.Parallel()
	replayRecorded(t, 1307341, 1308105, 3530258, 9100124)
}

// replayRecorded plays each seed under protocol 2 as well, since later rules make another game of it.
func replayRecorded(t *testing.T, seeds ...uint64) {
	for _, protocol := range []genesis.Protocol{genesis.Protocol2, genesis.Newest} {
		for _, seed := range seeds {
			report, err := playUnder(protocol, seed)
			if err != nil || len(report.Breaches) > 0 {
				t.Errorf("seed %d under protocol %d: %v, %v", seed, protocol, report.Breaches, err)
			}
		}
	}
}
