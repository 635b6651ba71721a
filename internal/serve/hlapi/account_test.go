package hlapi

import (
	"regexp"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// moveIndex commits a block in which M0 is at so many dollars.
func (c *chain) moveIndex(price unit.Ticks) {
	c.SetPrices(100 * price)
	c.commit()
}

func TestEveryNumberHasAPoint(t *testing.T) {
	v := newChain(t, withTier).serve()
	v.rest(ana, sell(10, 1000), sell(1, 1010))
	v.rest(ben, buy(10, 1000), buy(20, 1008))
	v.payFunding()
	wholeNumber := regexp.MustCompile(`"-?[0-9]+"`)
	for kind := range replies {
		if reply := v.post("/info", []byte(anyQuery(kind))).text; wholeNumber.Match(reply) {
			t.Errorf("%s has %s in %s", kind, wholeNumber.Find(reply), reply)
		}
	}
}

// payFunding lets one interval pass with the book as it is.
func (c *chain) payFunding() {
	c.commit()
	c.Pass(hour)
	c.commit()
}

func TestFundingTotalsOutlastTradesAndPositions(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(10, 1000))
	v.rest(ben, buy(10, 1000))
	v.rest(ben, buy(20, 1008))
	v.payFunding()
	const totals = "assetPositions.0.position.cumFunding"
	paid := v.about(ben, "userFunding").has("#", 1).at("0.delta.usdc")[1:]
	if paid == "0.0" {
		t.Fatal("no funding was paid")
	}
	expect := func(allTime, sinceOpen, sinceChange string) {
		t.Helper()
		want := `{"allTime":"` + allTime + `","sinceChange":"` + sinceChange + `","sinceOpen":"` + sinceOpen + `"}`
		if got := v.about(ben, "clearinghouseState").at(totals); got != want {
			t.Errorf("the totals are %s, want %s", got, want)
		}
	}
	expect(paid, paid, paid)
	v.rest(ana, sell(20, 1008))
	expect(paid, paid, "0.0")

	v.rest(ana, buy(30, 1000))
	v.rest(ben, sell(30, 1000))
	v.about(ben, "clearinghouseState").has("assetPositions", "[]")
	v.rest(ana, sell(1, 1000))
	v.rest(ben, buy(1, 1000))
	expect(paid, "0.0", "0.0")
}

func TestALiquidationHasTheMarkPrice(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(1900, 1000))
	v.rest(ben, buy(1900, 1000))
	v.rest(ana, buy(1900, 965))
	v.moveIndex(970)
	v.about(ben, "userFills").has("0.px", 965, "0.liquidation.markPx", 970, "0.liquidation.method", "market")
}

// Ben has $99,335 after his fee, and loses $190,000. The fund has half of both fees, $427.50.
func TestAHaircutIsNotAFee(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, sell(1900, 1000))
	v.rest(ben, buy(1900, 1000))
	v.moveIndex(900)
	v.about(ana, "userFills").has("0.dir", "Auto-Deleveraging", "0.fee", 0, "0.haircut", 90237.5, "0.closedPnl", 99762.5)
	v.about(ben, "userFills").has("0.fee", 0, "0.haircut", -90665, "0.closedPnl", -99335,
		"0.liquidation.method", "backstop", "0.liquidation.markPx", 900)
}

func withTier(g *genesis.Genesis) {
	g.Markets[0].Tiers = []genesis.Tier{{Above: 500_000 * unit.USD, InitialMargin: 200_000, MaintenanceMargin: 100_000}}
}

// The size that Ben is shown must fill, and one lot more must not.
func TestTheLargestOrderIsTheLargestThatFills(t *testing.T) {
	isolate := envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 10, Isolated: true}}
	inM1 := func(o *envelope.Order) { o.Market = 1 }
	nothing := func(*validator) {}
	for name, c := range map[string]struct {
		change  func(*genesis.Genesis)
		prepare func(*validator)
	}{
		"a tier": {withTier, nothing},
		"a cap":  {func(g *genesis.Genesis) { g.Markets[0].OpenInterestCap = 70_000 * unit.USD }, nothing},
		"isolated, beside open profit": {func(*genesis.Genesis) {}, func(v *validator) {
			v.rest(ben, isolate)
			v.rest(ana, sell(100, 920, inM1))
			v.rest(ben, buy(100, 920, inM1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			enrichAna := func(g *genesis.Genesis) { g.Accounts[0].Collateral *= 100 }
			v := newChain(t, c.change, enrichAna).serve()
			c.prepare(v)
			shown := v.about(ben, "activeAssetData", `,"coin":"M0"`).at("maxTradeSzs.0")
			lots := must(v.Genesis.Markets[0].ParseSize(shown))
			v.rest(ana, sell(5000, 1000))
			for _, size := range []unit.Lots{lots + 1, lots} {
				v.rest(ben, buy(0, 1000, ioc, func(o *envelope.Order) { o.Size = size }))
			}
			v.about(ben, "clearinghouseState").has("assetPositions.0.position.coin", "M0")
			if held := v.about(ben, "clearinghouseState").at("assetPositions.0.position.szi"); held != shown {
				t.Errorf("Ben was shown %s, and holds %s", shown, held)
			}
		})
	}
}

func TestWithdrawableCountsTheLimitAndThePause(t *testing.T) {
	v := newChain(t, func(g *genesis.Genesis) { g.Rules.WithdrawalFloor = unit.USD }).serve()
	v.about(ana, "clearinghouseState").has("withdrawable", 20_000) // a tenth of the custody
	v.moveIndex(2000)
	v.about(ana, "clearinghouseState").has("withdrawable", 0)
}
