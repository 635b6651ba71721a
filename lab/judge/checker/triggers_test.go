package checker

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The stop fires at 98,000. The record gives it a trigger that the index reached one block before.
func TestAStopThatFiresOneBlockLateIsCaught(t *testing.T) {
	s := blankStory(t)
	s.place("ben", "bid", envelope.Order{Side: unit.Buy, Size: 10, Price: 97_900})
	s.place("cy", "stop", envelope.Order{
		Side: unit.Sell, Size: 10, Price: 97_000, TimeInForce: envelope.IOC, Trigger: envelope.Stop, TriggerPrice: 98_000,
	})
	s.commit(100_000)
	s.commit(99_000)
	s.commit(98_000)
	for trigger, isLate := range map[unit.Ticks]bool{98_000: false, 99_000: true} {
		r := s.tell()
		r.sentAs("stop").Actions[0].Order.TriggerPrice = trigger
		found := must(r.judge()).Findings[Triggers]
		if caught := strings.Contains(strings.Join(found.Evidence, "\n"), "still armed"); caught != isLate {
			t.Errorf("with a trigger of %d, the checker finds %+v", trigger, found)
		}
	}
}

// Cy is long in both markets, and market 0 goes stale. Her stop in market 1 has a distant trigger, so giving it
// a near one in the record stands for a matcher that holds it back.
func TestAStalePositionExcusesAnArmedStopOnlyIfItsLossCannotBeBorne(t *testing.T) {
	for name, c := range map[string]struct {
		dollars unit.Micros
		bid     unit.Ticks
		excused bool
		plain   unit.Lots // the stop's size, if it is not reduce-only
	}{
		"it would lose what the stale position needs": {5_000, 99_000, true, 0},
		"it could sell at the index":                  {5_000, 100_000, false, 0},
		"its pool is rich":                            {50_000, 99_000, false, 0},
		"a plain stop would lose it too":              {5_000, 99_000, true, 10},
		"a plain stop could sell at the index":        {5_000, 100_000, false, 10},
		"a plain stop would turn the position round":  {5_000, 100_000, true, 1100},
		"a rich pool could turn it round":             {50_000, 100_000, false, 1100},
	} {
		s := blankStory(t, func(g *genesis.Genesis) {
			g.Markets = testkit.Genesis(validators, 2).Markets
			holding := func(size unit.Lots) []genesis.Position {
				return []genesis.Position{{Market: 0, Size: size}, {Market: 1, Size: size}}
			}
			g.Accounts = []genesis.Account{
				{Address: testkit.Address("cy"), Collateral: c.dollars * unit.USD, Positions: holding(1000)},
				{Address: testkit.Address("ben"), Collateral: 100_000 * unit.USD, Positions: holding(-1000)},
			}
		})
		s.place("ben", "bid", envelope.Order{Market: 1, Side: unit.Buy, Size: 10, Price: c.bid})
		s.commit(100_000)
		s.commit(0) // No validator has a price for market 0.
		s.place("cy", "stop", envelope.Order{
			Market: 1, Side: unit.Sell, Size: max(c.plain, 10), Price: 98_000, TimeInForce: envelope.IOC, ReduceOnly: c.plain == 0,
			Trigger: envelope.Stop, TriggerPrice: 50_000,
		})
		s.commit(0)
		s.commit(0)
		r := s.tell()
		r.sentAs("stop").Actions[0].Order.TriggerPrice = 100_000
		found := must(r.judge()).Findings[Triggers]
		if caught := strings.Contains(strings.Join(found.Evidence, "\n"), "still armed"); caught == c.excused {
			t.Errorf("%s: the checker finds %+v", name, found)
		}
	}
}

// Ben's position closes in block 3, which ends one of his two exits. The other ends in block 4.
func TestAnExitMayEndLateOnlyIfItsBlockHadNoRoom(t *testing.T) {
	defer func(usual int) { tiedRoom = usual }(tiedRoom)
	for room, fair := range map[int]bool{1: true, 2: false} {
		tiedRoom = room
		s := blankStory(t)
		exit := envelope.Order{Side: unit.Sell, Size: 10, Price: 90_000, ReduceOnly: true, Trigger: envelope.Stop, TriggerPrice: 91_000}
		s.place("ana", "ask", envelope.Order{Side: unit.Sell, Size: 10, Price: 100_000})
		s.place("ana", "bid", envelope.Order{Side: unit.Buy, Size: 10, Price: 99_900})
		s.place("ben", "open", envelope.Order{Side: unit.Buy, Size: 10, Price: 100_000})
		s.commit(100_000)
		s.place("ben", "first exit", exit)
		s.place("ben", "second exit", exit)
		s.commit(100_000)
		s.place("ben", "close", envelope.Order{Side: unit.Sell, Size: 10, Price: 99_900})
		s.commit(100_000)
		s.commit(100_000)

		late := *s.outcome(3, "second exit")
		if late.Reason != refusal.PositionClosed {
			t.Fatalf("the matcher's own outcome is %+v", late)
		}
		s.omit(3, "ben", "second exit")
		s.at(4).Statements = []block.Statement{{Account: s.address("ben"), Outcomes: []block.Outcome{late}}}
		v := must(s.tell().judge())
		for _, p := range []Promise{FairDrops, Exits} {
			if passed := v.Findings[p].Violations == 0; passed != fair {
				t.Errorf("with room for %d, the checker finds of %v: %+v", room, p, v.Findings[p])
			}
		}
	}
}
