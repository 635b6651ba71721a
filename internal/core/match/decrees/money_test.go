package decrees

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTheTreasuryPaysOutOnce(t *testing.T) {
	c := newChain(t, governed(1))
	c.trade(0, "ana", "ben", 100_000, start)
	before := c.state.Funds()
	made := c.enact(charter.Amendment{Payouts: charter.Payouts{
		{To: testkit.Address("di"), Amount: 200 * unit.USD}, {To: genesis.InsuranceAddress, Amount: before.Treasury - 200*unit.USD},
	}})
	notes, err := ledger.DecodeNotes(made.ProvenNotes)
	if err != nil || len(notes.Transfers) != 2 || notes.Transfers[0].From != genesis.TreasuryAddress {
		t.Errorf("the block's notes are %+v: %v", notes, err)
	}
	c.enact(charter.Amendment{Listings: testkit.Listing("NEW")})
	equal(c, "di's money", c.view("di").Equity, 200*unit.USD)
	equal(c, "the treasury", c.state.Funds().Treasury, 0)
	equal(c, "the fund", c.state.Funds().Insurance, before.Insurance+25*unit.USD)
}

func TestAnyoneCanPayIntoInsurance(t *testing.T) {
	c := newChain(t, governed(1))
	c.expect("ana", pay(envelope.Transfer, genesis.InsuranceAddress, 3), refusal.None)
	c.expect("stranger", testkit.Deposit(1, genesis.InsuranceAddress, 4), refusal.None)
	equal(c, "the fund", c.state.Funds().Insurance, 7)
	if _, opened := c.state.Account(genesis.InsuranceAddress); opened {
		t.Error("the fund's address has an account")
	}
}

func TestRetiredCustodiansAttestNothing(t *testing.T) {
	c := newChain(t, governed(1))
	di := testkit.Address("di")
	c.send(charter.Amendment{Custodians: testkit.NewCustodians()})
	c.expect("ana", testkit.NewDeposit(1, di, 10*unit.USD), refusal.BadDeposit)
	c.expect("ana", testkit.Deposit(1, di, 10*unit.USD), refusal.None)
	c.skipToCharter()
	c.expect("ana", testkit.Deposit(2, di, 10*unit.USD), refusal.BadDeposit)
	c.expect("ana", testkit.NewDeposit(1, di, 10*unit.USD), refusal.Replayed)
	c.expect("ana", testkit.NewDeposit(2, di, 10*unit.USD), refusal.None)

	// A batch of the old charter may still carry their deposits. Its strangers must get no more of the book's memory than any.
	var flood []*envelope.Envelope
	const strangers = 4200
	for i := range strangers {
		flood = append(flood, c.sign(strings.Repeat("x", i+1), testkit.Deposit(3, di, 10*unit.USD)))
	}
	made := c.matcher.Run(c.state, match.Input{Height: c.height + 1, Time: c.now + unit.Second, Cut: c.state.Cut(), Envelopes: flood, Oldest: charter.OfUpgrade})
	if len(made.Statements) >= strangers || len(made.Body.Actions) > 0 {
		t.Errorf("%d strangers are answered, and %d deposits credited", len(made.Statements), len(made.Body.Actions))
	}
}

func TestAnUnsafeDecreeIsRefusedWithTheReason(t *testing.T) {
	c := newChain(t, governed(3))
	c.enact(charter.Amendment{Settlements: charter.Settlements{{Name: "M2", Price: 1000 * unit.USD}}})
	offTick, tiered := testkit.Listing("NEW"), margins(0, 50_000, 25_000)
	offTick[0].Price++
	tiered.Margins[0].Tiers = []genesis.Tier{{Above: 1e6 * unit.USD, InitialMargin: 60_000, MaintenanceMargin: 25_000}}
	minority := testkit.NewCustodians()
	minority.Threshold = 1
	change := func(m charter.MarketChange) charter.Amendment {
		return charter.Amendment{Markets: charter.MarketChanges{m}}
	}
	payout := func(amount unit.Micros) charter.Amendment {
		return charter.Amendment{Payouts: charter.Payouts{{To: testkit.Address("di"), Amount: amount}}}
	}
	for reason, a := range map[string]charter.Amendment{
		"there is a market m0 already":            {Listings: testkit.Listing("m0")},
		"there is a market M2 already":            {Listings: testkit.Listing("M2")},
		"price must be a multiple of tick":        {Listings: offTick},
		"can change nothing else":                 {Protocol: genesis.Newest + 1, Listings: testkit.Listing("NEW")},
		`there is no market "M9"`:                 change(charter.MarketChange{Name: "M9", Band: new(unit.Decimal(1))}),
		"M2 is settled":                           change(charter.MarketChange{Name: "M2", Band: new(unit.Decimal(1))}),
		"sets nothing":                            change(charter.MarketChange{Name: "M0"}),
		"M0 maker_fee is -0.001":                  change(charter.MarketChange{Name: "M0", MakerFee: new(unit.Decimal(-1000))}),
		"rise, which needs 24h0m0s of notice":     margins(c.now+24*hour, 60_000, 25_000),
		"M0's margins rise":                       tiered,
		"M0 maintenance_margin is 0.04":           margins(0, 30_000, 40_000),
		"insurance_share is 2":                    {Rules: charter.RuleChanges{InsuranceShare: new(unit.Decimal(2_000_000))}},
		"outside_band: M1's index is 1000":        settle(100 * unit.USD),
		"M1 must be settled at a multiple of":     settle(1000*unit.USD + 1),
		"insufficient_funds: the decree pays out": payout(10 * unit.USD),
		"a payout must be at least $10":           payout(-1),
		"threshold must be over half":             {Custodians: minority},
	} {
		e := c.sign("clerk", testkit.Enact(testkit.Amend(c.state.Charters(), a)))
		err := c.state.Admit(e, c.height, c.now+unit.Second)
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("a gate says %v, not %q", err, reason)
		}
		tried, plain := c.state.Begin(c.height+1, c.now+unit.Second, nil), c.state.Begin(c.height+1, c.now+unit.Second, nil)
		tried.Open(nil, nil)
		plain.Open(nil, nil)
		equal(c, reason+": a block's answer", tried.Act(new(e.Excerpt(0))), refusal.CodeOf(err))
		equal(c, reason+": the block", tried.Seal().Header, plain.Seal().Header)
	}
}
