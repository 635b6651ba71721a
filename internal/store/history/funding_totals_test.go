package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fundingIsTrue holds ana's totals against the ledger's, which are whole since her account is never emptied.
func (v *validator) fundingIsTrue() {
	c, t := v.chain, v.chain.t
	t.Helper()
	eventually(t, "the sampler", func() bool { return v.values.reached.Load() == c.height() })
	got, whole := v.FundingOfAllTime(ana, c.state)
	view, _ := c.state.View(ana)
	if !whole || len(view.Positions) == 0 {
		t.Fatalf("the totals are whole: %v, and the positions are %+v", whole, view.Positions)
	}
	for _, p := range view.Positions {
		if got[p.Market] != p.FundingAllTime || p.FundingAllTime == 0 {
			t.Errorf("the total in market %d is %v, want %v", p.Market, got[p.Market], p.FundingAllTime)
		}
	}
}

func TestTotalsOfFundingSurviveACrashButNotAMissedPayment(t *testing.T) {
	c := newChain(t, 5, 20*unit.Second)
	v := c.validator(forever).run()
	c.grow(150)
	v.follow().fundingIsTrue()

	crashed := v.disk.CrashClone(vfs.CrashCloneCfg{})
	v.stopAll()
	v.disk = crashed
	v.boot(forever)
	c.grow(100)
	v.run().follow().fundingIsTrue()
	v.stopRun()

	c.grow(100)
	if _, whole := v.FundingOfAllTime(ana, c.state); whole {
		t.Error("the totals are called whole before the last payments have been read")
	}
	v.check(v.archive.Jump(c.state, c.height()))
	v.saved = c.state
	v.ledgers.Store(c.height(), c.state)
	for range 2 { // the second time is after a restart
		v.boot(forever)
		c.grow(20)
		v.run().follow()
		eventually(t, "the sampler", func() bool { return v.values.reached.Load() == c.height() })
		if _, whole := v.FundingOfAllTime(ana, c.state); whole {
			t.Error("the totals are called whole after a jump over payments")
		}
	}
}
