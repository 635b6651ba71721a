package checker

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In this story the index reaches a stop in block 3, and the only bid is below the stop's limit. A stop with a
// distant trigger stays armed, so giving it a near one in the record stands for a matcher that holds it back.
func TestOnlyAReopeningBookThatCannotFillAStopLeavesItArmed(t *testing.T) {
	t.Parallel()
	const near, distant, bid = 99_000, 50_000, 97_000
	const reopening = int(reopeningTime / interval) // in blocks
	for name, c := range map[string]struct {
		trigger, limit unit.Ticks
		blocks         int // ordinary ones, after the one that is cancel-only
		want           string
	}{
		"it waits, and then for as long as any may": {distant, bid + 1, reopening + maxTriggerDelay, ""},
		"it waits for too long":                     {distant, bid + 1, reopening + maxTriggerDelay + 1, "still armed"},
		"it waits, though it could fill":            {distant, bid, maxTriggerDelay + 1, "still armed"},
		"it ends unfilled":                          {near, bid + 1, 1, "while the book was reopening"},
	} {
		s := blankStory(t, func(g *genesis.Genesis) {
			g.Accounts = []genesis.Account{
				{Address: testkit.Address("ben"), Collateral: 100_000 * unit.USD},
				{Address: testkit.Address("cy"), Collateral: 100_000 * unit.USD},
			}
		})
		s.place("ben", "bid", envelope.Order{Side: unit.Buy, Size: 10, Price: bid})
		s.place("cy", "stop", envelope.Order{
			Side: unit.Sell, Size: 10, Price: c.limit, TimeInForce: envelope.IOC, Trigger: envelope.Stop, TriggerPrice: c.trigger,
		})
		s.commit(100_000)
		s.commit(100_000)
		s.at(2).Header.CancelOnly = true
		for range c.blocks {
			s.commit(98_000)
		}
		r := s.tell()
		r.sentAs("stop").Actions[0].Order.TriggerPrice = near
		got := strings.Join(must(r.judge()).Findings[Triggers].Evidence, "\n")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: want %q, got %q", name, c.want, got)
		}
	}
}

// A stop that meets only its owner's order drops that order, stays armed, and has no outcome to show it.
func TestOnlyAWaitingStopThatMeetsAnOrderExcusesASelfTrade(t *testing.T) {
	for _, c := range []struct {
		name           string
		trigger, limit unit.Ticks
		fair           bool
	}{
		{"the stop meets it", 101_000, 102_000, true},
		{"it is beyond the stop's limit", 101_000, 101_999, false},
		{"the stop is not due", 101_001, 102_000, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := blankStory(t, func(g *genesis.Genesis) { g.Rules.HaltGap = 2 * interval })
			s.place("ben", "stop", envelope.Order{
				Side: unit.Buy, Size: 10, Price: c.limit, TimeInForce: envelope.IOC, Trigger: envelope.Stop, TriggerPrice: c.trigger,
			})
			s.commit(100_000)
			s.blocks = append(s.blocks, nil, nil)
			s.commit(100_000) // 4 is cancel-only
			s.place("ben", "ask", envelope.Order{Side: unit.Sell, Size: 10, Price: 102_000})
			s.commit(101_000)
			expectDropIsJudged(t, s, s.outcome(5, "ask"), refusal.SelfTrade, FairDrops, c.fair)
		})
	}
}
