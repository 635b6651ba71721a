package check

import (
	"testing"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// A block drops a resting bid at $100 for block_full, and fills some other bids.
func TestOnlyACrumbIsDroppedFromTheBookForWantOfRoom(t *testing.T) {
	for why, x := range map[string]struct {
		size, dollars  int64 // of the dropped bid, and of its owner
		others, atTick int64
		fair           bool
	}{
		"it is a crumb":                {size: 9, dollars: 249, others: 48, atTick: 100, fair: true},
		"it is worth $1,000":           {size: 10, dollars: 249, others: 48, atTick: 100},
		"it is well backed":            {size: 9, dollars: 250, others: 48, atTick: 100},
		"too few were filled":          {size: 9, dollars: 249, others: 47, atTick: 100},
		"those that filled were worse": {size: 9, dollars: 249, others: 48, atTick: 99},
	} {
		bid := &action{rested: 1, Action: wire.Action{Kind: wire.Place, Size: x.size, Price: 100}}
		bid.account = "owner"
		c := checkerWith(bid)
		c.market.Tick, c.market.Lot = wire.Million, wire.Million
		c.accounts["owner"].balance = x.dollars * wire.Million
		dropped := report{bid, wire.Outcome{Status: wire.Dropped, Reason: blockFull}}
		all := []report{dropped}
		for range x.others {
			other := &action{rested: 1, Action: wire.Action{Kind: wire.Place, Size: 1, Price: x.atTick}}
			all = append(all, report{other, wire.Outcome{Status: wire.Filled}})
		}
		if fair := c.fairDrop(dropped, all); fair != x.fair {
			t.Errorf("%s: fair is %v", why, fair)
		}
	}
}
