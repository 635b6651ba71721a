package checker

import (
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In this story the index reaches a stop in block 3, and the only bid is below the stop's limit. A stop with a
// distant trigger stays armed, so giving it a near one in the record stands for a matcher that holds it back.
func TestOnlyAHeldStopThatTheBookCannotFillStaysArmed(t *testing.T) {
	t.Parallel()
	const near, distant, bid = 99_000, 50_000, 97_000
	const reopening = int(reopeningTime / interval) // in blocks
	for name, c := range map[string]struct {
		trigger, limit unit.Ticks
		blocks         int // ordinary ones, after the one that is cancel-only
		want           string
		halts          bool
	}{
		"it waits while the book reopens": {distant, bid + 1, reopening, "", true},
		"it waits for too long":           {distant, bid + 1, reopening + 1, "still armed", true},
		"it waits, though it could fill":  {distant, bid, 1, "still armed", true},
		"it ends unfilled":                {near, bid + 1, 1, "while it was held", true},
		"with no halt, it waits":          {distant, bid + 1, reopening, "", false},
		"with no halt, it waits too long": {distant, bid + 1, reopening + 1, "still armed", false},
		"with no halt, it could fill":     {distant, bid, 1, "still armed", false},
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
		s.at(2).Header.CancelOnly = c.halts
		for range c.blocks {
			s.commit(98_000)
		}
		if c.trigger == near {
			ended := block.Outcome{ID: s.ids["stop"], Status: block.Dropped, Reason: refusal.NoLiquidity}
			s.at(3).Statements = []block.Statement{{Account: testkit.Address("cy"), Outcomes: []block.Outcome{ended}}}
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
		ask            envelope.TimeInForce
		reset          bool
		betterQuote    bool
		fair           bool
	}{
		{"the stop meets it", 101_000, 102_000, envelope.PostOnly, false, false, true},
		{"it is beyond the stop's limit", 101_000, 101_999, envelope.PostOnly, false, false, false},
		{"the stop is not due", 101_001, 102_000, envelope.PostOnly, false, false, false},
		{"the ask cannot have rested", 101_000, 102_000, envelope.IOC, false, false, false},
		{"a reset has ended the stop", 101_000, 102_000, envelope.PostOnly, true, false, false},
		{"a better quote was in its way", 101_000, 102_000, envelope.PostOnly, false, true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := blankStory(t, func(g *genesis.Genesis) { g.Rules.HaltGap = 2 * interval })
			s.place("ben", "stop", envelope.Order{
				Side: unit.Buy, Size: 10, Price: c.limit, TimeInForce: envelope.IOC, Trigger: envelope.Stop, TriggerPrice: c.trigger,
			})
			if c.betterQuote {
				s.place("ana", "quote", envelope.Order{Side: unit.Sell, Size: 10, Price: 101_500})
			}
			s.commit(100_000)
			if c.reset {
				s.resetBook()
			}
			s.blocks = append(s.blocks, nil, nil)
			s.commit(100_000) // cancel-only
			s.place("ben", "ask", envelope.Order{Side: unit.Sell, Size: 10, Price: 102_000, TimeInForce: c.ask})
			s.commit(101_000)
			if c.betterQuote {
				s.undoTrades(len(s.blocks), "ask")
			}
			expectDropIsJudged(t, s, s.outcome(len(s.blocks), "ask"), refusal.SelfTrade, FairDrops, c.fair)
		})
	}
}

func TestATWAPThatAResetEndedExcusesNoSelfTrade(t *testing.T) {
	s := blankStory(t)
	s.place("ben", "twap", buyingTWAP(100, 10, 5))
	s.commit(100_000)
	s.resetBook()
	s.commit(100_000)
	s.commit(100_000)
	s.place("ben", "ask", envelope.Order{Side: unit.Sell, Size: 10, Price: 100_100})
	s.commit(100_000)
	expectDropIsJudged(t, s, s.outcome(len(s.blocks), "ask"), refusal.SelfTrade, FairDrops, false)
}

// undoTrades takes the fills out of a block, and every outcome but those of one order.
func (s *story) undoTrades(h int, kept string) {
	withoutFills(h)(s)
	for i := range s.at(h).Statements {
		statement := &s.at(h).Statements[i]
		statement.Outcomes = slices.DeleteFunc(statement.Outcomes, func(o block.Outcome) bool { return o.ID != s.ids[kept] })
	}
}

// resetBook adds a block that ends every order, with no outcome.
func (s *story) resetBook() {
	reset := s.state.Reset(unit.Height(len(s.blocks) + 1))
	s.state = reset.State
	s.blocks = append(s.blocks, &match.Result{Result: reset})
	s.matcher = match.New(s.genesis)
}

func TestABookReopensAfterAGapThatMayHaveClosedTheLanes(t *testing.T) {
	for gap, want := range map[unit.Time]bool{reopeningGap: false, reopeningGap + 1: true} {
		blocks := cancelOnlyTime{lastCut: unit.Second}
		if got := blocks.followReopening(&block.Header{Time: unit.Second + gap}, 5*unit.Second); got != want {
			t.Errorf("after %v, that the book is reopening is %v", gap.Duration(), got)
		}
	}
}
