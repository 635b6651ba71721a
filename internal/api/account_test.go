package api

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A fill can spend more cash than an account has, when open profit covers it.
func TestCollateralStaysPositiveWhenTheBalanceDoesNot(t *testing.T) {
	v := start(t, nil)
	c := v.client()
	trade := func(market unit.Market, side unit.Side, price unit.Ticks) {
		maker, taker := order(side.Opposite(), 100, price), order(side, 100, price)
		maker.Order.Market = market
		taker.Order.Market = market
		v.Commit(v.sign("ana", maker), v.sign("poor", taker))
	}
	trade(0, unit.Buy, 100_000)
	v.SetPrices(120_000) // any more would be a leap, whose gain backs nothing
	trade(1, unit.Buy, 109_000)
	trade(1, unit.Sell, 91_000)
	got := call(t, c.GetAccount, &pb.GetAccountRequest{Account: testkit.Address("poor").String()})
	equal(t, "the balance", got.Balance, "-81.05")
	equal(t, "the collateral", got.Collateral, "118.95")
}
