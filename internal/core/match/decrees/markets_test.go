package decrees

import (
	"encoding/binary"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAListedMarketTradesFromItsFirstIndex(t *testing.T) {
	c := newChain(t, governed(1))
	c.send(charter.Amendment{Listings: testkit.Listing("NEW")})
	c.expect("ana", order(1, unit.Sell, 5, start), refusal.UnknownMarket)
	c.skipToCharter()
	c.now += hour // so that the first block pays funding too
	c.expect("ana", order(1, unit.Sell, 5, start), refusal.None)
	equal(c, "the staleness of a market that no report has", c.state.Stale(1), true)
	c.restoreBook()
	fills := c.commit(c.sign("ben", order(1, unit.Buy, 5, start))).Fills
	if len(fills) != 1 || fills[0].Market != 1 || fills[0].Size != 5 {
		t.Errorf("the fills are %+v", fills)
	}
	equal(c, "the hash of the terms", c.state.Terms().Hash(), c.g.Hash())
}

func TestAResetMayBeTheFirstBlockOfAListing(t *testing.T) {
	c := newChain(t, governed(1))
	c.send(charter.Amendment{Listings: testkit.Listing("NEW")})
	c.skipToCharter()
	reset := c.state.Reset(c.height + 1).State
	c.save(reset, c.state)
	loaded, err := ledger.Load(c.g, c.records)
	if err != nil || loaded.Root() != reset.Root() || loaded.Price(1) != start || len(c.state.Terms().Markets) != 1 {
		t.Fatal("the ledger does not load as it was, or its parent has changed: ", err)
	}
}

func TestFeesBandsAndCapsChangeWithTheCharter(t *testing.T) {
	c := newChain(t, governed(2))
	c.send(charter.Amendment{
		Markets: charter.MarketChanges{{
			Name: "M0", MakerFee: new(unit.Decimal(-100)), TakerFee: new(unit.Decimal(1000)),
			Band: new(unit.Decimal(10_000)), OpenInterestCap: new(2000 * unit.USD),
		}},
		Rules: charter.RuleChanges{InsuranceShare: new(unit.Decimal(0))},
	})
	equal(c, "the taker's fee while the charter is pending", c.trade(0, "ana", "ben", 100, start).Taker.Fee, 350_000)
	c.skipToCharter()
	before := c.state.Funds()
	fill := c.trade(0, "ana", "ben", 100, start)
	equal(c, "the taker's fee", fill.Taker.Fee, unit.USD)
	equal(c, "the maker's fee", fill.Maker.Fee, -100_000)
	equal(c, "the treasury's gain", c.state.Funds().Treasury-before.Treasury, 900_000)
	equal(c, "another market's fee", c.trade(1, "ana", "ben", 100, start).Taker.Fee, 350_000)
	c.expect("cy", order(0, unit.Buy, 1, start+1001), refusal.OutsideBand)
	c.expect("ben", order(0, unit.Sell, 1, start), refusal.None)
	c.expect("ana", order(0, unit.Buy, 1, start), refusal.OpenInterestCap)
}

func margins(from unit.Time, initial, maintenance unit.Decimal) charter.Amendment {
	ms := genesis.Margins{From: from, InitialMargin: initial, MaintenanceMargin: maintenance, MinMargin: unit.USD}
	return charter.Amendment{Margins: charter.MarginChanges{charter.ChangeMargins("M0", ms)}}
}

func TestHigherMarginsWaitForTheirTimeAndHoldUpNoOtherDecree(t *testing.T) {
	g := governed(1)
	g.Accounts[0].Collateral = 60 * unit.USD
	c := newChain(t, g)
	c.trade(0, "ana", "ben", 100, start)
	from := c.now + 25*hour
	c.enact(margins(from, 200_000, 100_000))
	c.enact(charter.Amendment{Listings: testkit.Listing("NEW")})
	for range 12 { // so that ana counts as quiet, and is no longer valued in every block
		c.commit()
	}
	c.now = from - unit.Second - 1
	c.commit()
	equal(c, "ana's maintenance margin a moment before", c.view("ana").MaintenanceMargin, 25*unit.USD)
	c.expect("cy", order(0, unit.Buy, 100, start), refusal.None)
	equal(c, "the market's maintenance margin", c.state.Spec(0).MaintenanceMargin, 100_000)
	if left := c.view("ana").Positions[0].Size; left >= 100 {
		t.Errorf("ana, who is below the new margin, keeps %d lots", left)
	}
}

func TestLowerMarginsBeginAtOnceAndWithdrawARise(t *testing.T) {
	c := newChain(t, governed(1))
	c.enact(margins(c.now+25*hour, 200_000, 100_000))
	c.enact(margins(0, 40_000, 20_000))
	equal(c, "the initial margin", c.state.Spec(0).InitialMargin, 40_000)
	c.now += 48 * hour
	c.commit()
	equal(c, "the initial margin after the rise's time", c.state.Spec(0).InitialMargin, 40_000)
}

func settle(price unit.Micros) charter.Amendment {
	return charter.Amendment{Settlements: charter.Settlements{{Name: "M1", Price: price}}}
}

func TestTheHolderOfADeadCoinWithdrawsOnceItIsSettled(t *testing.T) {
	g := governed(2)
	g.Accounts[0].Collateral = 100_000 * unit.USD
	c := newChain(t, g)
	c.trade(1, "ana", "ben", 5, start)
	c.prices = []unit.Ticks{start, 0}
	withdrawal := pay(envelope.Withdraw, unit.Address{}, 1000*unit.USD)
	c.expect("ana", withdrawal, refusal.StalePrices)
	before := c.view("ana").Equity

	fills := c.enact(settle(900 * unit.USD)).Fills
	want := block.Fill{
		Kind: block.Deleverage, Market: 1, TakerSide: unit.Sell, Price: 90_000, Size: 5,
		Taker: block.Party{Account: testkit.Address("ana")}, Maker: block.Party{Account: testkit.Address("ben")},
	}
	if len(fills) != 1 || fills[0] != want {
		t.Errorf("the fills are %+v", fills)
	}
	equal(c, "ana's loss", before-c.view("ana").Equity, 5*unit.USD)
	c.expect("ana", pay(envelope.Withdraw, unit.Address{}, envelope.AllWithdrawable), refusal.None)
	equal(c, "what ana has left", c.view("ana").Equity, 0)

	c.prices = []unit.Ticks{0, start}
	c.expect("ben", withdrawal, refusal.StalePrices) // A fixed price does not show that the validators have any.
	equal(c, "the index of a settled market that is reported again", c.state.Price(1), 90_000)
}

func TestASettlementDropsItsMarketsOrdersAndNoOthers(t *testing.T) {
	c := newChain(t, governed(2))
	c.trade(1, "ana", "ben", 50, start)
	for m := range unit.Market(2) {
		stop := envelope.Order{Market: m, Side: unit.Sell, Trigger: envelope.Stop, TriggerPrice: 50_000, Price: 50_000, Size: 5, Expiry: 100_000}
		entry, exit := order(m, unit.Buy, 5, 99_000), stop
		entry.Order.Link, exit.Link, exit.ReduceOnly = envelope.Entry, envelope.EntryExit, true
		c.commit(c.sign("cy", order(m, unit.Buy, 5, 99_000), order(m, unit.Sell, 5, 101_000), testkit.Place(stop)), c.sign("cy", entry, testkit.Place(exit)))
	}
	equal(c, "the number of orders", c.matcher.Summary().Orders, 10)
	c.send(settle(1010 * unit.USD))
	c.expect("ana", order(1, unit.Buy, 5, 101_000), refusal.StalePrices)
	c.expect("ana", pay(envelope.Transfer, testkit.Address("cy"), 100*unit.USD), refusal.StalePrices)
	c.skipToCharter()

	dropped := 0
	for _, s := range c.commit().Statements {
		for _, o := range s.Outcomes {
			dropped++
			equal(c, "an order's end", o.Status.String()+" "+o.Reason.String(), "dropped unknown_market")
		}
	}
	equal(c, "the number of outcomes", dropped, 5)
	for _, o := range c.matcher.OpenOrders(testkit.Address("cy")) {
		equal(c, "an open order's market", o.Order.Market, 0)
	}
	equal(c, "the number of orders left", c.matcher.Summary().Orders, 5)
	late, elsewhere := order(1, unit.Buy, 5, 99_000), order(0, unit.Buy, 5, 99_000)
	c.expect("cy", late, refusal.UnknownMarket)
	equal(c, "a gate's answer to that order", refusal.CodeOf(c.state.Admit(c.sign("cy", late), c.height, c.now)), refusal.UnknownMarket)
	equal(c, "its answer to that and another", c.state.Admit(c.sign("cy", late, elsewhere), c.height, c.now), nil)
}

// crowd gives g pairs of accounts that are long and short 10 lots of M1.
func crowd(g *genesis.Genesis, pairs int, collateral unit.Micros) *genesis.Genesis {
	for i := range 2 * pairs {
		a := genesis.Account{Collateral: collateral, Positions: []genesis.Position{{Market: 1, Size: unit.Lots(10 - 20*(i%2))}}}
		binary.BigEndian.PutUint32(a.Address[:], uint32(i+1)*2654435761)
		g.Accounts = append(g.Accounts, a)
	}
	return g
}

func TestPositionsAreClosedABoundedNumberABlock(t *testing.T) {
	c := newChain(t, crowd(governed(2), ledger.MaxClosingFills+7, 100*unit.USD))
	equal(c, "the fills of the first block", len(c.enact(settle(990*unit.USD)).Fills), ledger.MaxClosingFills)
	equal(c, "the fills of the second", len(c.commit().Fills), 7)
	equal(c, "the open interest", c.state.Market(1).OpenInterest, 0)
}

func TestThoseWhomASettlementBankruptsAreClosedFirst(t *testing.T) {
	c := newChain(t, crowd(governed(2), 3, 10*unit.USD))
	c.trade(1, "ana", "ben", 100, start)
	c.prices = []unit.Ticks{start, 0}
	c.commit()
	var haircuts unit.Micros
	for _, f := range c.enact(settle(500 * unit.USD)).Fills {
		haircuts -= f.Taker.Fee
	}
	equal(c, "what the three bankrupt longs are paid", haircuts, 3*40*unit.USD)
	equal(c, "the open interest", c.state.Market(1).OpenInterest, 0)
	c.expect("cy", pay(envelope.Withdraw, unit.Address{}, 100*unit.USD), refusal.WithdrawalsPaused)
}

func TestChangesOfMarketsAndMoneyWaitForTheEndOfABankruptcy(t *testing.T) {
	c := newChain(t, crowd(governed(2), 5, 10*unit.USD))
	c.share = 2
	c.trade(0, "ana", "ben", 100_000, start)
	a := margins(0, 40_000, 20_000)
	a.Listings, a.Payouts = testkit.Listing("NEW"), charter.Payouts{{To: testkit.Address("di"), Amount: 100 * unit.USD}}
	c.send(a)
	c.prices = []unit.Ticks{start, start / 2}
	c.commit()
	c.skipToCharter()
	equal(c, "whether the bankruptcy outlasts a block", c.state.Funds().Settling, true)
	for c.state.Funds().Settling {
		c.commit()
		equal(c, "the number of markets", len(c.state.Terms().Markets), 3)
		equal(c, "the initial margin meanwhile", c.state.Spec(0).InitialMargin, 50_000)
		equal(c, "the payout meanwhile", c.view("di").Equity, 0)
	}
	c.commit()
	equal(c, "the initial margin", c.state.Spec(0).InitialMargin, 40_000)
	equal(c, "the payout", c.view("di").Equity, 100*unit.USD)
}

func TestAChartersTermsHoldFromItsHeightThoughItsFirstBlocksAreEmpty(t *testing.T) {
	c := newChain(t, governed(1))
	c.send(charter.Amendment{Listings: testkit.Listing("NEW"), Markets: charter.MarketChanges{{Name: "M0", TakerFee: new(unit.Decimal(1000))}}})
	c.skipToCharter()
	e := c.sign("ana", order(1, unit.Sell, 5, start))
	equal(c, "a gate's answer two blocks before", refusal.CodeOf(c.state.Admit(e, c.height-1, c.now)), refusal.UnknownMarket)
	equal(c, "its answer once the next block would take the order", c.state.Admit(e, c.height, c.now), nil)
	view := c.state.AsOf(c.height + 1)
	equal(c, "the new market's staleness", view.Market(1).Stale, true)
	equal(c, "the fee", view.Spec(0).TakerFee, 1000)
	equal(c, "the committed state's fee", c.state.Spec(0).TakerFee, 350)
	equal(c, "the proof of the charters", view.ProveCharters().Records, c.state.ProveCharters().Records)
}
