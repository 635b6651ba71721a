package checker

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The stop fires at 98,000. The record gives it a trigger that the index reached one block before.
func TestAStopThatFiresOneBlockLateIsCaught(t *testing.T) {
	s := blankStory(t)
	s.place("ben", "bid", envelope.Order{Side: unit.Buy, Size: 10, Price: 97_000})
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
