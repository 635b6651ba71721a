package check

import (
	"testing"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// The index has reached a stop that sells down to 90. A reopening book holds it to 95, and has one bid.
func TestOnlyAReopeningBookThatCannotFillAStopLeavesItArmed(t *testing.T) {
	for name, x := range map[string]struct {
		seconds int64 // since the first ordinary block
		bid     int64
		endsFor int64 // the reason, if the block drops the stop
		kept    bool
	}{
		"it waits, with no bid within its limit": {seconds: 4, bid: 89, kept: true},
		"it waits, with no bid near the index":   {seconds: 4, bid: 94, kept: true},
		"it waits, though it could fill":         {seconds: 4, bid: 95},
		"it waits for too long":                  {seconds: 5, bid: 89},
		"it ends too soon, for want of a bid":    {seconds: 4, bid: 89, endsFor: noLiquidity},
		"it ends too soon, at the band":          {seconds: 4, bid: 94, endsFor: outsideBand},
		"it ends in time":                        {seconds: 5, bid: 89, endsFor: noLiquidity, kept: true},
	} {
		stop := &action{armed: 1, Action: wire.Action{
			Kind: wire.Place, Sell: true, Size: 10, Price: 90, TimeInForce: wire.IOC, Expiry: 100,
			Trigger: wire.Stop, TriggerPrice: 100,
		}}
		stop.account = "long"
		bid := &action{rested: 1, Action: wire.Action{Kind: wire.Place, Size: 10, Price: x.bid, Expiry: 100}}
		bid.account = "maker"
		c := checkerWith(stop, bid)
		for second := range x.seconds + 2 {
			c.last = &block{Block: &wire.Block{Height: second + 2, Time: (second + 1) * wire.Million, CancelOnly: second == 0}}
			c.checkCancelOnly(c.last)
		}
		c.index[c.last.Height] = 100
		if x.endsFor != 0 {
			c.takeOutcome(report{stop, wire.Outcome{Status: wire.Dropped, Reason: x.endsFor}}, nil)
		}
		c.checkBook()
		if kept := c.Findings[Triggers].Violations == 0; kept != x.kept {
			t.Errorf("%s: kept is %v, not %v", name, kept, x.kept)
		}
	}
}

// checkerWith has those orders open, in a market with a band and a maintenance margin of 10%.
func checkerWith(orders ...*action) *checker {
	c := &checker{
		Verdict: &Verdict{Findings: map[Promise]Finding{}, Seen: map[string]int{}}, Start: &record.Start{},
		accounts: map[wire.Address]*account{}, index: map[int64]int64{}, book: map[name]*action{},
	}
	c.genesis.Rules.HaltGap = 5 * wire.Million
	c.market.Band = wire.Million / 10
	c.market.MaintenanceMargin = wire.Million / 10
	for _, o := range orders {
		c.accounts[o.account] = new(account)
		c.book[o.name] = o
	}
	return c
}

// The owner of a stop that sells down to 90 has a bid, which a block drops for self_trade.
func TestOnlyAWaitingStopThatMeetsAnOrderExcusesASelfTrade(t *testing.T) {
	for name, x := range map[string]struct {
		index, bid, reopeningUntil int64
		stopIsFOK, bidIsIOC        bool
		fair                       bool
	}{
		"the stop meets it":             {index: 100, bid: 90, reopeningUntil: 2, fair: true},
		"it is beyond the stop's limit": {index: 100, bid: 89, reopeningUntil: 2},
		"the stop is not due":           {index: 101, bid: 90, reopeningUntil: 2},
		"the book is not reopening":     {index: 100, bid: 90, reopeningUntil: 1},
		"the stop is fill-or-kill":      {index: 100, bid: 90, reopeningUntil: 2, stopIsFOK: true},
		"the bid cannot have rested":    {index: 100, bid: 90, reopeningUntil: 2, bidIsIOC: true},
	} {
		stop := &action{armed: 1, Action: wire.Action{
			Kind: wire.Place, Sell: true, Size: 10, Price: 90, TimeInForce: wire.IOC, Trigger: wire.Stop, TriggerPrice: 100,
		}}
		bid := &action{rested: 1, Action: wire.Action{Kind: wire.Place, Size: 10, Price: x.bid}}
		bid.id = 1
		if x.stopIsFOK {
			stop.TimeInForce = wire.FOK
		}
		if x.bidIsIOC {
			bid.TimeInForce = wire.IOC
			bid.rested = 0
		}
		c := checkerWith(stop, bid)
		c.last = &block{Block: &wire.Block{Height: 2, Time: 1}}
		c.index[2] = x.index
		c.cancelOnly.reopeningUntil = x.reopeningUntil
		if fair := c.fairDrop(report{bid, wire.Outcome{Status: wire.Dropped, Reason: selfTrade}}, nil); fair != x.fair {
			t.Errorf("%s: the drop is fair: %t", name, fair)
		}
	}
}

func TestABookReopensAfterAGapThatMayHaveClosedTheLanes(t *testing.T) {
	for gap, want := range map[int64]bool{reopeningGap: false, reopeningGap + 1: true} {
		c := checkerWith()
		for _, time := range []int64{wire.Million, wire.Million + gap} {
			c.last = &block{Block: &wire.Block{Time: time}}
			c.checkCancelOnly(c.last)
		}
		if got := c.isReopening(); got != want {
			t.Errorf("after %d µs, that the book is reopening is %v", gap, got)
		}
	}
}
