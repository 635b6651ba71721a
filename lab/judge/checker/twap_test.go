package checker

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// buyingTWAP has no limit but its slippage, which is 100 ticks at an index of 100,000.
func buyingTWAP(size unit.Lots, slices, seconds uint16) envelope.Order {
	o := envelope.Order{Side: unit.Buy, Size: size, Price: envelope.NoLimit(unit.Buy)}
	o.SetSchedule(envelope.Schedule{Slices: slices, Seconds: seconds, Slippage: 1000})
	return o
}

// expectDropIsJudged makes an outcome into a drop for some reason. The drop is fair if the matcher made it too,
// and the promise must be broken otherwise.
func expectDropIsJudged(t *testing.T, s *story, outcome *block.Outcome, reason refusal.Code, promise Promise, fair bool) {
	t.Helper()
	if dropped := outcome.Reason == reason; dropped != fair {
		t.Fatalf("the matcher's own outcome is %+v", *outcome)
	}
	outcome.Status = block.Dropped
	outcome.Reason = reason
	finding := must(s.tell().judge()).Findings[promise]
	if passed := finding.Violations == 0; passed != fair {
		t.Errorf("the checker finds %+v", finding)
	}
}

func TestOnlyASliceThatMeetsAnOrderExcusesASelfTrade(t *testing.T) {
	for _, c := range []struct {
		name    string
		ask     unit.Ticks
		seconds uint16 // between slices; a block takes 5
		fair    bool
	}{
		{"a slice meets it", 100_100, 5, true},
		{"it is beyond the slippage", 100_101, 5, false},
		{"no slice is due", 100_100, 60, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := blankStory(t)
			s.place("ben", "twap", buyingTWAP(100, 10, c.seconds))
			for range 4 {
				s.commit(100_000)
			}
			s.place("ben", "ask", envelope.Order{Side: unit.Sell, Size: 10, Price: c.ask})
			s.commit(100_000)
			expectDropIsJudged(t, s, s.outcome(5, "ask"), refusal.SelfTrade, FairDrops, c.fair)
		})
	}
}

// The TWAP took its slice in block 1, and the next is not due for a minute.
func TestASliceOfTheBlockBeforeExcusesNoSelfTrade(t *testing.T) {
	s := blankStory(t)
	s.place("ben", "twap", buyingTWAP(100, 10, 60))
	s.commit(100_000)
	s.place("ben", "ask", envelope.Order{Side: unit.Sell, Size: 10, Price: 100_100})
	s.commit(100_000)
	expectDropIsJudged(t, s, s.outcome(2, "ask"), refusal.SelfTrade, FairDrops, false)
}

func TestATWAPIsDroppedForMarginOnlyIfItLacksIt(t *testing.T) {
	// Cy can back about 10,000 lots.
	for size, fair := range map[unit.Lots]bool{1000: false, 20_000: true} {
		s := blankStory(t)
		s.commit(100_000)
		s.place("cy", "twap", buyingTWAP(size, 10, 60))
		s.commit(100_000)
		expectDropIsJudged(t, s, s.outcome(2, "twap"), refusal.InsufficientMargin, FairDrops, fair)
	}
}

func TestALastSliceMustTakeWhatIsWithinItsReach(t *testing.T) {
	for _, c := range []struct {
		name   string
		ask    unit.Ticks
		slices uint16
		fair   bool
	}{
		{"the ask is beyond the slippage", 100_101, 2, true},
		{"the slice took the most that one may", 100_100, 4, true},
		{"the slice passed the ask by", 100_100, 2, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := blankStory(t)
			s.place("ana", "ask", envelope.Order{Side: unit.Sell, Size: 1000, Price: c.ask})
			s.commit(100_000)
			s.place("ben", "twap", buyingTWAP(100, c.slices, 1))
			s.commit(100_000) // Every slice is due in this block.
			outcome := s.outcome(2, "twap")
			if !c.fair {
				withoutFills(2)(s)
				outcome.Filled = 0
			}
			expectDropIsJudged(t, s, outcome, refusal.NoLiquidity, Priority, c.fair)
		})
	}
}

func TestAFarAskExcusesNoLastSliceThatIsLate(t *testing.T) {
	s := blankStory(t)
	s.place("ana", "ask", envelope.Order{Side: unit.Sell, Size: 10, Price: 150_000})
	s.commit(100_000)
	s.place("ben", "twap", buyingTWAP(100, 2, 1))
	s.commit(100_000) // Every slice is due in this block.
	outcome := s.outcome(2, "twap")
	outcome.Status = block.Armed
	outcome.Reason = refusal.None
	if finding := must(s.tell().judge()).Findings[Triggers]; finding.Violations == 0 {
		t.Errorf("the checker finds %+v", finding)
	}
}
