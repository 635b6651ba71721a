package ledger_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// do has an account act for itself in the open draft, with no signature.
func (c *chain) do(account unit.Address, kind envelope.Kind, args envelope.AccountAction) refusal.Code {
	c.nonce++
	seal := envelope.Seal{Signer: account, Account: account, Nonce: c.nonce, Count: 1}
	return c.draft.Act(&envelope.Excerpt{Seal: seal, Action: envelope.Action{Kind: kind, Account: &args}})
}

// flood has an account act until it is refused, and returns how often it did.
func (c *chain) flood(account unit.Address) (done int) {
	for c.do(account, envelope.SetLeverage, envelope.AccountAction{}) == refusal.None {
		done++
	}
	return done
}

// keep commits the open draft with no vote, through the disk.
func (c *chain) keep() {
	parent := c.state
	c.state = c.draft.Seal().State
	c.save(parent)
}

func TestOneDepositCannotFillBlocksWithActions(t *testing.T) {
	g := testkit.Genesis(1, 1, "ana", "mal", "poor")
	g.Accounts[1].Collateral, g.Accounts[2].Collateral = g.Rules.MinDeposit, g.Rules.MinDeposit/2
	c, ana, mal := newChain(t, g), g.Accounts[0].Address, g.Accounts[1].Address
	total := 0
	for range 5 {
		c.open(unit.Second, nil)
		total += c.flood(mal)
		c.keep()
	}
	if c.open(0, nil); c.flood(testkit.Address("poor")) != 4 {
		t.Error("an account with half a deposit has more than the shared allowance")
	}
	c.keep()
	if want := 256 + 4*block.MaxActions + 4*16; total != want {
		t.Errorf("%d actions passed at first, want %d", total, want)
	}

	// Moving the money to a new account gains nothing, nor to an old one that was nearly empty.
	for _, next := range []unit.Address{numbered(0), numbered(1), testkit.Address("poor")} {
		c.open(unit.Second, nil)
		if code := c.do(mal, envelope.Transfer, envelope.AccountAction{Address: next, Amount: g.Rules.MinDeposit}); code != refusal.None {
			t.Fatal(code)
		}
		mal = next
		if done := c.flood(mal); done != 15 {
			t.Errorf("the next account has %d actions", done)
		}
		c.keep()
	}

	// Others keep their own, which a refusal does not spend, and can always deposit and revoke.
	c.open(0, nil)
	c.flood(mal)
	key := envelope.AccountAction{Address: numbered(9), Until: c.draft.Time() + 100*unit.Second}
	got := fmt.Sprint(
		c.do(ana, envelope.GrantKey, key), ",", c.do(ana, envelope.SetLeverage, envelope.AccountAction{Market: 9}), ",", c.flood(ana), ",",
		c.do(ana, envelope.GrantKey, key), ",", c.do(ana, envelope.RevokeKey, key), ",", c.do(ana, envelope.Deposit, *testkit.Deposit(1, ana, 1).Account))
	if want := ",unknown_market,255,rate_limited,,"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	c.keep()
	c.open(20*unit.Second, nil)
	if c.flood(mal); c.flood(ana) != 2 {
		t.Error("an account does not gain an action every 10 s")
	}
}

// A fill can pay an account as well as a transfer can, and needs only cents of margin.
func TestMoneyTradedIntoAnAccountBringsNoAllowance(t *testing.T) {
	g := testkit.Genesis(1, 1, "hub", "husk")
	g.Accounts[1].Collateral = 2 * unit.USD
	c := newChain(t, g)
	for range 5 {
		c.open(0, nil)
		c.flood(testkit.Address("hub"))
		c.keep()
	}
	c.open(0, nil)
	if maker, taker := c.draft.Trade(c.order("hub", sell(5, start*91/100)), c.order("husk", buy(5, start)), 5); maker != refusal.None || taker != refusal.None {
		t.Fatal(maker, taker)
	}
	c.keep()
	c.open(10*unit.Second, nil)
	c.flood(testkit.Address("hub"))
	if done := c.flood(testkit.Address("husk")); done != 1 {
		t.Errorf("10 s after it came to hold money, an account has %d actions", done)
	}
}

// BenchmarkAccountSize measures what an account of the least deposit holds in
// memory: bare, and with a setting in each of 40 markets and all its API wallets.
func BenchmarkAccountSize(b *testing.B) {
	const accounts, markets = 5000, 40
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, stuffed := range []bool{false, true} {
		b.Run(fmt.Sprint("stuffed=", stuffed), func(b *testing.B) {
			for b.Loop() {
				g := testkit.Genesis(1, markets, "mal")
				c, before := &chain{g: g, state: ledger.New(g)}, heap()
				for i := range accounts {
					c.open(10*unit.Second, nil)
					c.do(testkit.Address("mal"), envelope.Transfer, envelope.AccountAction{Address: numbered(i), Amount: g.Rules.MinDeposit})
					if stuffed {
						stuff(b, c, numbered(i))
					}
					c.state = c.draft.Seal().State
				}
				c.draft = nil
				b.ReportMetric((heap()-before)/accounts, "B/account")
				runtime.KeepAlive(c)
			}
		})
	}
}

func stuff(b *testing.B, c *chain, account unit.Address) {
	for m := range unit.Market(len(c.g.Markets)) {
		c.do(account, envelope.SetLeverage, envelope.AccountAction{Market: m, Leverage: 2})
	}
	for k := range uint16(ledger.MaxKeys) {
		c.nonce++
		args := &envelope.AccountAction{Address: account.Subaccount(k), Until: unit.MaxID.Time(), Name: strings.Repeat(string(rune('a'+k)), eip712.MaxText)}
		request := &envelope.Request{Message: eip712.Message{Type: eip712.ApproveAgent}}
		seal := envelope.Seal{Signer: account, Account: account, Nonce: c.nonce, Count: 1, Request: request}
		if code := c.draft.Act(&envelope.Excerpt{Seal: seal, Action: envelope.Action{Kind: envelope.GrantKey, Account: args}}); code != refusal.None {
			b.Fatal(code)
		}
	}
}

func TestADepositCanBeUsedWhileTheSharedAllowanceIsSpent(t *testing.T) {
	c := newChain(t, testkit.Genesis(1, 1, "mal"))
	mal, newcomer := testkit.Address("mal"), testkit.Address("newcomer")
	for range 5 {
		c.open(unit.Second, nil)
		c.flood(mal)
		c.keep()
	}
	c.open(0, nil)
	c.flood(mal)
	deposit := testkit.Deposit(1, newcomer, 1000*unit.USD)
	if code := c.do(newcomer, envelope.Deposit, *deposit.Account); code != refusal.None {
		t.Fatal(code)
	}
	if done := c.flood(newcomer); done != 16 {
		t.Errorf("the new account has %d actions", done)
	}
}
