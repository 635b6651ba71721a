package decrees

import (
	"strings"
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

// thousand is the lots that are worth $1,000, so that a fee in thousands of micros is its rate.
const thousand = 100

func tiered(tiers ...genesis.FeeTier) charter.Amendment {
	return charter.Amendment{Fees: charter.FeeChanges{Tiers: new(genesis.FeeTiers(tiers))}}
}

var twoTiers = tiered(
	genesis.FeeTier{Volume: 1000 * unit.USD, MakerFee: 50, TakerFee: 300},
	genesis.FeeTier{Volume: 2000 * unit.USD, MakerFee: -30, TakerFee: 200},
)

func (c *chain) expectRates(what string, f block.Fill, maker, taker unit.Micros) {
	c.Helper()
	equal(c, what, [2]unit.Micros{f.Maker.Fee, f.Taker.Fee}, [2]unit.Micros{1000 * maker, 1000 * taker})
}

// passDays also passes the cancel-only blocks that follow such a halt.
func (c *chain) passDays(days unit.Time) {
	c.now += days * 24 * hour
	for c.commit().Header.CancelOnly {
	}
}

func TestVolumeEarnsATierForFourteenDays(t *testing.T) {
	c := newChain(t, governed(1))
	c.trade(0, "ana", "ben", 5*thousand, start)
	c.enact(twoTiers)
	c.expectRates("the first trade under tiers", c.trade(0, "ana", "ben", thousand, start), 100, 350)
	c.passDays(1)
	c.expectRates("the second", c.trade(0, "ana", "ben", thousand, start), 50, 300)
	c.expectRates("a newcomer's", c.trade(0, "cy", "ben", thousand, start), -30, 350)
	c.passDays(13)
	equal(c, "ana's tier on the last day", c.view("ana").FeeTier, 2)
	c.passDays(1)
	equal(c, "ana's volume a day later", c.view("ana").Volume, 1000*unit.USD)
	c.expectRates("her trade then", c.trade(0, "ana", "ben", thousand, start), -30, 300)
	c.enact(tiered())
	c.expectRates("with the tiers ended", c.trade(0, "ana", "ben", thousand, start), 100, 350)
}

func TestSubaccountsShareTheirOwnersTier(t *testing.T) {
	c := newChain(t, governed(1))
	c.enact(twoTiers)
	c.expect("ana", pay(envelope.OpenSubaccount, unit.Address{}, 1000*unit.USD), refusal.None)
	subaccountBuysFrom := func(seller string) block.Fill {
		c.expect(seller, order(0, unit.Sell, thousand, start), refusal.None)
		e, err := envelope.Sign(c.g.ChainID, testkit.Key("ana"), testkit.Address("ana").Subaccount(0), unit.ID(c.now), order(0, unit.Buy, thousand, start))
		equal(c, "the error of signing", err, nil)
		return c.commit(e).Fills[0]
	}
	subaccountBuysFrom("ana")
	equal(c, "the volume of a trade with oneself", c.view("ana").Volume, 0)
	subaccountBuysFrom("ben")
	c.expectRates("the owner's trade", c.trade(0, "ana", "cy", thousand, start), 100, 300)
	c.expectRates("the subaccount's", subaccountBuysFrom("ben"), 50, 200)
}

func TestNoRebateExceedsWhatAnyTakerPays(t *testing.T) {
	c := newChain(t, governed(3))
	a := twoTiers
	a.Markets = charter.MarketChanges{
		{Name: "M1", MakerFee: new(unit.Decimal(0)), TakerFee: new(unit.Decimal(10))},
		{Name: "M2", MakerFee: new(unit.Decimal(-350))},
	}
	c.enact(a)
	c.trade(2, "ana", "ben", 2*thousand, start)
	equal(c, "the volume of a free trade", c.view("ana").Volume, 0)
	c.trade(0, "ana", "ben", 2*thousand, start)
	c.expectRates("in a cheap market", c.trade(1, "ana", "ben", thousand, start), -10, 10)
	c.expectRates("in one with a rebate of its own", c.trade(2, "ana", "ben", thousand, start), -350, 350)
}

func TestAWithdrawalPaysItsFeeOnTop(t *testing.T) {
	c := newChain(t, governed(1))
	c.enact(charter.Amendment{Fees: charter.FeeChanges{Withdrawal: new(unit.USD)}})
	c.expect("ana", pay(envelope.Transfer, testkit.Address("di"), 100*unit.USD), refusal.None)
	c.expect("di", pay(envelope.Withdraw, unit.Address{}, 100*unit.USD), refusal.InsufficientFunds)
	c.expect("di", pay(envelope.Withdraw, unit.Address{}, 0), refusal.BadAmount)
	c.expect("di", pay(envelope.Withdraw, unit.Address{}, envelope.AllWithdrawable-1), refusal.BadAmount)
	made := c.commit(c.sign("di", pay(envelope.Withdraw, unit.Address{}, 20*unit.USD)))
	equal(c, "the receipt", made.Withdrawals[0].Amount, 20*unit.USD)
	notes, err := ledger.DecodeNotes(made.ProvenNotes)
	equal(c, "the notes' error", err, nil)
	equal(c, "the fee in her history", notes.Transfers[1], ledger.Transfer{Kind: envelope.Transfer, From: testkit.Address("di"), To: genesis.TreasuryAddress, Amount: unit.USD})
	equal(c, "what she may withdraw", c.view("di").MayWithdraw, 78*unit.USD)
	made = c.commit(c.sign("di", pay(envelope.Withdraw, unit.Address{}, envelope.AllWithdrawable)))
	equal(c, "the receipt of all", made.Withdrawals[0].Amount, 78*unit.USD)
	equal(c, "the treasury", c.state.Funds().Treasury, 2*unit.USD)
	_, isOpen := c.state.Account(testkit.Address("di"))
	equal(c, "whether her account is open", isOpen, false)
}

func TestUnsafeFeesAreRefused(t *testing.T) {
	c := newChain(t, governed(1))
	for reason, a := range map[string]charter.Amendment{
		"below the least deposit": {Fees: charter.FeeChanges{Withdrawal: new(10 * unit.USD)}},
		"fee tier 1's maker_fee":  tiered(genesis.FeeTier{Volume: 1, MakerFee: -10, TakerFee: 10}),
		"fee tier 2's taker_fee":  tiered(genesis.FeeTier{Volume: 1, TakerFee: 10}, genesis.FeeTier{Volume: 2, TakerFee: 11}),
		"fee tier 2's volume":     tiered(genesis.FeeTier{Volume: 1, TakerFee: 10}, genesis.FeeTier{Volume: 1, TakerFee: 9}),
	} {
		err := c.state.Admit(c.sign("clerk", testkit.Enact(testkit.Amend(c.state.Charters(), a))), c.height, c.now)
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("a gate says %v, not %q", err, reason)
		}
	}
}

func TestAFloodOfWithdrawalsCostsItsSender(t *testing.T) {
	g := governed(1)
	g.Upgrade.WithdrawalFee = unit.USD
	c := newChain(t, g)
	c.expect("ana", pay(envelope.Withdraw, unit.Address{}, 1), refusal.None)
	if c.state.Funds().Treasury != unit.USD {
		t.Errorf("before any decree, a withdrawal of a millionth of a dollar cost %v", c.state.Funds().Treasury)
	}
}
