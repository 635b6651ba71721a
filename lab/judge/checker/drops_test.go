package checker

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An approved order holds margin until its turn, even if it then crosses and is dropped. That can be why an
// earlier order lacks the margin. An order that held none at that time excuses nothing.
func TestOnlyAnApprovedOrderExcusesAWantOfMargin(t *testing.T) {
	// Cy can back about 10,000 lots. The bid is too large to be approved, and small enough to rest alone.
	bid := envelope.Order{Side: unit.Buy, Size: 9000, Price: 100_000}
	crossing := envelope.Order{Side: unit.Buy, Size: 3000, Price: 100_100, TimeInForce: envelope.PostOnly}
	beyondBand, reduceOnly, tooLarge := crossing, crossing, crossing
	beyondBand.Price = 150_000
	reduceOnly.ReduceOnly = true
	tooLarge.Size = 20_000

	for _, c := range []struct {
		name         string
		other        envelope.Order
		otherIsFirst bool
		fair         bool
	}{
		{"it was approved", crossing, false, true},
		{"its turn was over", crossing, true, false},
		{"it was beyond the band", beyondBand, false, false},
		{"it was reduce-only", reduceOnly, false, false},
		{"the account could never back it", tooLarge, false, false},
	} {
		s := blankStory(t)
		s.place("ana", "ask", envelope.Order{Side: unit.Sell, Size: 100, Price: 100_100})
		s.commit(100_000)
		if c.otherIsFirst {
			s.place("cy", "other", c.other)
		}
		s.place("cy", "bid", bid)
		if !c.otherIsFirst {
			s.place("cy", "other", c.other)
		}
		s.commit(100_000)

		outcome := s.outcome(2, "bid")
		if dropped := outcome.Reason == refusal.InsufficientMargin; dropped != c.fair {
			t.Fatalf("%s: the matcher's own outcome for the bid is %+v", c.name, *outcome)
		}
		outcome.Status = block.Dropped
		outcome.Reason = refusal.InsufficientMargin
		finding := must(s.tell().judge()).Findings[FairDrops]
		if passed := finding.Violations == 0; passed != c.fair {
			t.Errorf("%s: the checker finds %+v", c.name, finding)
		}
	}
}
