package replica

import (
	"math"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
)

func TestTheGaugeFollowsTheShareOfTimeThatIsBusy(t *testing.T) {
	var g busyGauge
	now := time.Now()
	require := func(when string, want float64) {
		t.Helper()
		if got := g.read(now); math.Abs(got-want) > 0.02 {
			t.Errorf("%s: %.3f, want %v", when, got, want)
		}
	}
	require("at first", 0)
	for range 100 {
		g.set(true, now)
		g.set(false, now.Add(20*time.Millisecond))
		now = now.Add(50 * time.Millisecond)
	}
	require("after steady blocks", 0.4)
	g.set(true, now)
	now = now.Add(5 * busyMemory)
	require("in a match that does not end", 1)
	g.set(false, now)
	now = now.Add(5 * busyMemory)
	require("long after it", 0)
}

func TestStrainFallsByFourWithEachHalving(t *testing.T) {
	for share, want := range map[float64]int{0: 0, 0.05: 0, 0.25: 7, 0.5: 11, 0.6: 12, 1: 15} {
		if got := strainOf(share); got != want {
			t.Errorf("a share of %v is a strain of %d, want %d", share, got, want)
		}
	}
}

func TestTheBooksSpeedCountsLiquidationsAndNoCancelOnlyBlock(t *testing.T) {
	var r Replica
	for _, isCancelOnly := range []bool{false, true, false} {
		r.matched.add(trial{took: time.Second, Result: &match.Result{Result: &ledger.Result{
			Header: block.Header{CancelOnly: isCancelOnly},
			Body:   block.Body{Usage: []block.Usage{{Work: 30}, {Work: 70}}},
			Fills:  []block.Fill{{Taker: block.Party{Order: 1}}, {Kind: block.Liquidation}},
		}}})
	}
	if work, took := r.TakeMatched(); work != 2*(100+closingWork) || took != 2*time.Second {
		t.Errorf("it has matched %d in %v", work, took)
	}
	if work, took := r.TakeMatched(); work != 0 || took != 0 {
		t.Errorf("since then it has matched %d in %v", work, took)
	}
}
