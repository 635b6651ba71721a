package hlapi

import (
	"strconv"
	"testing"
)

// A stale market pays no funding. Its history must not then show the rate of the payment before as paid again.
func TestFundingThatWasNotPaidIsNotListedAtTheLastRate(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(10, 1000))
	v.rest(ben, buy(10, 1000), buy(20, 1008))
	v.commit() // The bid came among the takers, so it is not yet open to them all.
	for range 2 {
		v.Pass(hour)
		v.commit()
	}
	rates := func() reading { return v.info(`{"type":"fundingHistory","coin":"M0","startTime":1}`) }
	last := func(r reading, field string) string {
		return r.at(string(encode(must(strconv.Atoi(r.at("#")))-1)) + "." + field)
	}
	paid := rates()
	if last(paid, "fundingRate") != "0.001" { // the control
		t.Fatalf("the rates are %s", paid.text)
	}
	v.about(ben, "userFunding").has("#", 1, "0.delta.usdc", -10)

	v.SetPrices(0) // no validator has a price for M0
	v.Pass(hour)
	v.commit()
	if state, _ := v.Ledger(); !state.Market(0).Stale {
		t.Fatal("the market is not stale")
	}
	v.about(ben, "userFunding").has("#", 1)
	if after := rates(); after.at("#") != paid.at("#") && last(after, "fundingRate") != "0.0" {
		t.Errorf("nobody paid anything in the last hour, but fundingHistory gives it the rate %s", last(after, "fundingRate"))
	}
}
