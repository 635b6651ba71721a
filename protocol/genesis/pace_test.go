package genesis

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestRulesSuitTheDistancesAndKeepTheirTimes(t *testing.T) {
	usual := DefaultRules()
	for roundTrip, want := range map[time.Duration]unit.Time{
		0: 50, 2 * time.Millisecond: 50, 70 * time.Millisecond: 125, 150 * time.Millisecond: 250, time.Hour: 250,
	} {
		r := RulesFor(roundTrip)
		if r.BlockInterval != want*unit.Millisecond {
			t.Errorf("a round trip of %v gives an interval of %v", roundTrip, r.BlockInterval.Duration())
		}
		span := func(r *Rules, blocks unit.Height) unit.Time { return unit.Time(blocks) * r.BlockInterval }
		sameGrace := span(&r, unit.Height(r.LiquidationGrace)) == span(&usual, unit.Height(usual.LiquidationGrace))
		if r.MaxSpan() != usual.MaxSpan() || !sameGrace || span(&r, r.Blocks(256)) != span(&usual, 256) {
			t.Errorf("with a round trip of %v, a count of blocks lasts another time: %+v", roundTrip, r)
		}
	}
}

func TestAnIntervalThatFoundingDidNotChooseKeepsItsCounts(t *testing.T) {
	for _, interval := range []unit.Time{100 * unit.Millisecond, 600 * unit.Millisecond, unit.Second} {
		if r := (Rules{BlockInterval: interval}); r.Blocks(256) != 256 {
			t.Errorf("at %v, 256 blocks become %d", interval.Duration(), r.Blocks(256))
		}
	}
}
