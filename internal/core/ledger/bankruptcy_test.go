package ledger_test

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// smallShare stands in for a block's share of a settlement, which it would take eight times the accounts to reach.
const smallShare = 32_768

// newSettlingChain is newChain with that share.
func newSettlingChain(t *testing.T, g *genesis.Genesis) *chain {
	c := newChain(t, g)
	c.share = smallShare
	return c
}

func (c *chain) equity(address unit.Address) unit.Micros {
	view, _ := c.state.View(address)
	return view.Equity
}

// A whale goes bankrupt against more winners than one block can close. The last of them
// must not be able to keep its gain by leaving, nor lose it to a price that has moved on.
// Others trade meanwhile, but open no position at an index that the reports have left behind.
func TestNobodyEscapesWhileBankruptciesTakeTwoBlocks(t *testing.T) {
	const others = smallShare + 99
	g := testkit.Genesis(1, 1, "ana", "ben")
	g.Accounts = append(g.Accounts, holding("whale", (others+1)*2*unit.USD, -others-1))
	g.Accounts = append(g.Accounts, holding("last", 1000*unit.USD, 1)) // the least leveraged, so last in rank
	for i := range others {
		winner := genesis.Account{Address: numbered(i), Collateral: 2 * unit.USD, Positions: []genesis.Position{{Size: 1}}}
		g.Accounts = append(g.Accounts, winner)
	}
	last := testkit.Address("last")
	c := newSettlingChain(t, g)
	c.open(0, nil)
	c.commit(c.seal())

	for i, step := range []struct {
		reported unit.Ticks
		fills    int
		others   refusal.Code
	}{{2 * start, smallShare, refusal.None}, {start, 100, refusal.StalePrices}} {
		c.open(0, []unit.Ticks{step.reported})
		payment := &envelope.AccountAction{Address: testkit.Address("ana"), Amount: unit.USD}
		transfer := envelope.Action{Kind: envelope.Transfer, Account: payment}
		if code := c.draft.Act(c.sign("last", last, transfer)); code != refusal.Settling {
			t.Errorf("block %d: a transfer gets %q", i, code)
		}
		if holdsItsLot := c.draft.Trader(last).Position(0) == 1; holdsItsLot != (i == 0) {
			t.Fatalf("block %d: that the last winner holds its lot is %v", i, holdsItsLot)
		} else if holdsItsLot {
			bid, ask := c.order("ana", buy(1, 2*start)), c.order("last", sell(1, 2*start))
			_, asTaker := c.draft.Trade(bid, ask, 1)
			if asMaker, _ := c.draft.Trade(ask, bid, 1); asTaker != refusal.Settling || asMaker != refusal.Settling {
				t.Errorf("the last winner gets %q as a taker, and %q as a maker", asTaker, asMaker)
			}
		}
		if maker, taker := c.draft.Trade(c.order("ana", buy(1, 2*start)), c.order("ben", sell(1, 2*start)), 1); maker != refusal.None || taker != step.others {
			t.Errorf("block %d: a trade between others gets %q and %q", i, maker, taker)
		}
		fills := c.draft.OpeningFills()
		c.commit(c.seal())
		if len(fills) != step.fills || c.state.Price(0) != 2*start || c.equity(testkit.Address("whale")) != 0 {
			t.Fatalf("block %d has %d fills at an index of %d", i, len(fills), c.state.Price(0))
		}
	}
	// Each lot gained $10, and the whale had $2 for each.
	if funds := c.state.Funds(); c.equity(last) != 1002*unit.USD || funds.Settling || funds.Advanced != 0 {
		t.Errorf("the last winner has %v, and the funds are %+v", c.equity(last), funds)
	}
	c.open(0, nil)
	if c.draft.Price(0) != start || c.draft.TradeRoom() == 0 {
		t.Error("the exchange has not reopened")
	}
}

// Protocol 1 gives that settlement all of a block's fills, and lets nobody trade until it is over.
func TestNobodyTradesWhileProtocol1Settles(t *testing.T) {
	const others = block.MaxMatches + 99
	g := testkit.Genesis(1, 1, "ana")
	g.Upgrade.Height = 1000
	g.Accounts = append(g.Accounts, holding("whale", (others+1)*2*unit.USD, -others-1))
	g.Accounts = append(g.Accounts, holding("last", 1000*unit.USD, 1)) // the least leveraged, so last in rank
	for i := range others {
		winner := genesis.Account{Address: numbered(i), Collateral: 2 * unit.USD, Positions: []genesis.Position{{Size: 1}}}
		g.Accounts = append(g.Accounts, winner)
	}
	last := testkit.Address("last")
	c := newChain(t, g)
	c.open(0, nil)
	c.commit(c.seal())

	for i, step := range []struct {
		reported unit.Ticks
		fills    int
	}{{2 * start, block.MaxMatches}, {start, 100}} {
		c.open(0, []unit.Ticks{step.reported})
		payment := &envelope.AccountAction{Address: testkit.Address("ana"), Amount: unit.USD}
		transfer := envelope.Action{Kind: envelope.Transfer, Account: payment}
		if code := c.draft.Act(c.sign("last", last, transfer)); code != refusal.Settling {
			t.Errorf("block %d: a transfer gets %q", i, code)
		}
		maker, taker := c.order("ana", buy(1, 2*start)), c.order("last", sell(1, 2*start))
		if _, code := c.draft.Trade(maker, taker, 1); code != refusal.BlockFull {
			t.Errorf("block %d: a trade gets %q", i, code)
		}
		fills := c.commit(c.seal()).Fills
		if len(fills) != step.fills || c.state.Price(0) != 2*start || c.equity(testkit.Address("whale")) != 0 {
			t.Fatalf("block %d has %d fills at an index of %d", i, len(fills), c.state.Price(0))
		}
	}
	// Each lot gained $10, and the whale had $2 for each.
	if funds := c.state.Funds(); c.equity(last) != 1002*unit.USD || funds.Settling || funds.Advanced != 0 {
		t.Errorf("the last winner has %v, and the funds are %+v", c.equity(last), funds)
	}
	c.open(0, nil)
	if c.draft.Price(0) != start || c.draft.TradeRoom() == 0 {
		t.Error("the exchange has not reopened")
	}
}

// Two whales go bankrupt together, and the first one's fills take up the whole block. The
// second waits with negative equity, which is not a debt and must not be called collateral.
func TestCollateralIsNotNegativeWhileAPoolWaitsForItsTurn(t *testing.T) {
	g := testkit.Genesis(1, 1)
	g.Accounts = append(g.Accounts,
		holding("first", smallShare*unit.USD, -smallShare), holding("second", 5*unit.USD, -1))
	for i := range smallShare + 1 {
		winner := holding("", 2*unit.USD, 1)
		winner.Address = numbered(i)
		g.Accounts = append(g.Accounts, winner)
	}
	c := newSettlingChain(t, g)
	c.open(0, []unit.Ticks{2 * start})
	c.commit(c.seal())
	waiting, _ := c.state.View(testkit.Address("second"))
	if !c.state.Funds().Settling || waiting.Equity != -5*unit.USD || waiting.Collateral != 0 {
		t.Errorf("the second whale is shown %+v", waiting)
	}
}

// Ana and Ben each win from the other what they lose to the other, and have nothing to
// spare. If each closed only the lots that its own deficit called for, Ana's small loss
// to Cy could pass between them once for every few lots.
func TestADeficitCannotCircle(t *testing.T) {
	const ring = 1_000_000
	g := testkit.Genesis(1, 3)
	holdings := map[string][3]unit.Lots{"ana": {ring, -ring, 1}, "ben": {-ring, ring, 0}, "cy": {0, 0, -1}}
	for name, sizes := range holdings {
		a := genesis.Account{Address: testkit.Address(name)}
		for m, size := range sizes {
			if size != 0 {
				a.Positions = append(a.Positions, genesis.Position{Market: unit.Market(m), Size: size})
			}
		}
		g.Accounts = append(g.Accounts, a)
	}
	c := newChain(t, g)
	c.open(0, []unit.Ticks{start / 2, start / 2, start / 2})
	if fills := len(c.draft.OpeningFills()); fills == 0 || fills > 5 {
		t.Errorf("closing three accounts took %d fills", fills)
	}
	c.commit(c.seal())
}

// An ordinary block looks for bankruptcies only among the accounts that were due. That
// must hold up to the very tick at which a sound account could be bankrupt.
func TestASoundAccountIsClosedInTheBlockThatBankruptsIt(t *testing.T) {
	for index, bankrupt := range map[unit.Ticks]bool{97_500: false, 97_499: true} {
		g := testkit.Genesis(1, 1)
		g.Accounts = append(g.Accounts, holding("ana", 250*unit.USD, 1000), holding("ben", 10_000*unit.USD, -1000))
		c := newChain(t, g)
		c.open(0, nil)
		c.commit(c.seal())
		c.open(0, []unit.Ticks{index})
		if closed := len(c.draft.OpeningFills()) > 0; closed != bankrupt {
			t.Errorf("at %d, closed is %v", index, closed)
		}
		c.commit(c.seal())
	}
}

// hedgedWeb is a genesis of thinly backed pools, each of which is long in some markets and short in others.
func hedgedWeb(rng *rand.Rand, pools, markets int) *genesis.Genesis {
	g := testkit.Genesis(1, markets)
	sizes := make([][]unit.Lots, pools)
	for i := range sizes {
		sizes[i] = make([]unit.Lots, markets)
	}
	for range 3 * pools {
		market := rng.IntN(markets)
		lots := unit.Lots(1 + rng.IntN(1000))
		sizes[rng.IntN(pools)][market] += lots
		sizes[rng.IntN(pools)][market] -= lots
	}
	for i := range pools {
		a := genesis.Account{Address: numbered(i), Collateral: unit.Micros(rng.IntN(200)) * unit.USD}
		for market, size := range sizes[i] {
			if size != 0 {
				a.Positions = append(a.Positions, genesis.Position{Market: unit.Market(market), Size: size})
			}
		}
		g.Accounts = append(g.Accounts, a)
	}
	return g
}

// Hedged pools pass losses on to each other, in chains and rings. However they do, no pool may
// come out with more than the move gave it, except that a bankrupt one comes out with nothing.
func TestNoPoolIsPaidMoreThanItsDeficit(t *testing.T) {
	const markets = 4
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		g := hedgedWeb(rng, 2+rng.IntN(12), markets)
		prices := make([]unit.Ticks, markets)
		for i := range prices {
			prices[i] = start/2 + unit.Ticks(rng.IntN(int(start)))
		}
		c := newChain(t, g)
		c.open(0, prices)

		charged := map[unit.Address]unit.Micros{}
		wasPaid := map[unit.Address]bool{}
		for _, f := range c.draft.OpeningFills() {
			for _, party := range []block.Party{f.Maker, f.Taker} {
				charged[party.Account] += party.Fee
				wasPaid[party.Account] = wasPaid[party.Account] || party.Fee < 0
			}
		}
		for address, fees := range charged {
			if equity := c.draft.Trader(address).Equity(); equity < 0 || wasPaid[address] && equity > 0 {
				t.Fatalf("seed %d: %v was charged %v in all, and has %v", seed, address, fees, equity)
			}
		}
		c.commit(c.seal())
	}
}

// Ana is hedged and a little bankrupt, and Ben's bankruptcy then gives her a second turn, in which
// she collects for all her losing lots. The last of those fills come a block later, after a restart.
// Her counterparties must still give back no more than the two deficits.
func TestASurplusIsGivenBackWhenASettlementTakesTwoBlocks(t *testing.T) {
	const winners = smallShare + 99
	g := testkit.Genesis(1, 2)
	g.Accounts = append(g.Accounts,
		genesis.Account{Address: testkit.Address("ana"), Positions: []genesis.Position{
			{Market: 0, Size: winners - 100}, {Market: 1, Size: -winners},
		}},
		holding("ben", 100*unit.USD-unit.USD/100, -10), // less bankrupt than Ana, so his turn comes after hers
		holding("dan", 1_000_000*unit.USD, -(winners-110)))
	for i := range winners {
		position := genesis.Position{Market: 1, Size: 1}
		winner := genesis.Account{Address: numbered(i), Collateral: 2 * unit.USD, Positions: []genesis.Position{position}}
		g.Accounts = append(g.Accounts, winner)
	}
	c := newSettlingChain(t, g)
	for i := range 2 {
		c.open(0, []unit.Ticks{2 * start, 2 * start})
		c.commit(c.seal())
		if settling := c.state.Funds().Settling; settling != (i == 0) {
			t.Fatalf("after block %d, settling is %v", i, settling)
		}
		records := map[string][]byte{}
		c.state.Changes(nil, func(key, value []byte) { records[string(key)] = value })
		loaded, err := ledger.Load(g, func(yield func(key, value []byte) bool) {
			for key, value := range records {
				yield([]byte(key), value)
			}
		})
		if err != nil || loaded.Root() != c.state.Root() {
			t.Fatalf("block %d's ledger does not load: %v", i, err)
		}
		c.state = loaded
	}
	// Each winner had $2 and gained $10. Ana was $1,000 short, and Ben one cent.
	givenBack := winners * 12 * unit.USD
	for i := range winners {
		givenBack -= c.equity(numbered(i))
	}
	if ana := c.equity(testkit.Address("ana")); ana != 0 || givenBack != 1000*unit.USD+unit.USD/100 {
		t.Errorf("Ana has %v, and the winners gave back %v", ana, givenBack)
	}
}

// Funding that falls due during a settlement is not paid. The notes must not give it the premium of the payment before.
func TestFundingThatASettlementPassesOverIsNotNotedAsPaid(t *testing.T) {
	const winners = smallShare + 1
	g := testkit.Genesis(1, 1)
	g.Accounts = append(g.Accounts, holding("whale", winners*2*unit.USD, -winners))
	for i := range winners {
		winner := holding("", 2*unit.USD, 1)
		winner.Address = numbered(i)
		g.Accounts = append(g.Accounts, winner)
	}
	c := newSettlingChain(t, g)
	fundingAfter := func(wait unit.Time, index unit.Ticks) []ledger.FundingPaid {
		parent := c.state
		c.open(wait, []unit.Ticks{index}, block.Impact{Bid: start + start/200})
		return c.commit(c.seal()).Notes(parent).Funding
	}
	fundingAfter(0, start)
	if paid := fundingAfter(g.Rules.FundingInterval, start)[0]; paid.Premium == 0 || paid.PerLot == 0 {
		t.Fatalf("the control's payment is %+v", paid)
	}
	fundingAfter(0, 2*start)
	if !c.state.Funds().Settling {
		t.Fatal("the settlement took only one block")
	}
	if paid := fundingAfter(g.Rules.FundingInterval, 2*start)[0]; paid.Premium != 0 || paid.PerLot != 0 {
		t.Errorf("nobody paid, but the notes say %+v", paid)
	}
}
