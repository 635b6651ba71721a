package api

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A fill can spend more cash than an account has, when open profit covers it.
func TestCollateralStaysPositiveWhenTheBalanceDoesNot(t *testing.T) {
	g := testkit.Genesis(1, 3, "ana")
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("poor"), Collateral: 100 * unit.USD})
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	g.Rules.WithdrawalPause = 0              // or the profit would back nothing for some minutes
	v := startFrom(t, g, nil)
	c := v.client()
	trade := func(market unit.Market, side unit.Side, price unit.Ticks) {
		maker, taker := order(side.Opposite(), 100, price), order(side, 100, price)
		maker.Order.Market = market
		taker.Order.Market = market
		v.Commit(v.sign("ana", maker), v.sign("poor", taker))
	}
	trade(0, unit.Buy, 100_000)
	v.SetPrices(120_000)
	trade(1, unit.Buy, 109_000)
	trade(1, unit.Sell, 91_000)
	got := call(t, c.GetAccount, &pb.GetAccountRequest{Account: testkit.Address("poor").String()})
	equal(t, "the balance", got.Balance, "-81.05")
	equal(t, "the collateral", got.Collateral, "118.95")
}

// A key's name is whatever bytes its owner signed, and a protobuf string must be UTF-8.
func TestAnAccountIsServedWhateverItsKeyIsCalled(t *testing.T) {
	owner := testkit.Wallet("eve")
	g := testkit.Genesis(1, 1)
	g.Accounts = append(g.Accounts, genesis.Account{Address: owner.Address(), Collateral: 100 * unit.USD})
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	v := startFrom(t, g, nil)
	key := &envelope.AccountAction{Address: testkit.Address("browser"), Name: "screen\xff"}
	v.Commit(testkit.Request(g, owner, owner.Address(), unit.ID(v.nonce.Load()), nil, envelope.Action{Kind: envelope.GrantKey, Account: key}))
	got := call(t, v.client().GetAccount, &pb.GetAccountRequest{Account: owner.Address().String()})
	equal(t, "the key's name", got.Keys[0].Name, "screen\uFFFD")
}

func TestTheLedgerIsSearchedForTheSubaccountsThatHaveKeys(t *testing.T) {
	g := testkit.Genesis(1, 1, "ana")
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	v := startFrom(t, g, nil)
	ana, c := testkit.Address("ana"), v.client()
	for _, n := range []uint16{1, 2, 65535} {
		v.Commit(v.sign("ana", client.OpenSubaccount(n, 100*unit.USD)))
	}
	grant := client.GrantKey(testkit.Address("bot"), time.UnixMicro(int64(v.nonce.Load())).Add(2*time.Hour))
	for _, n := range []uint16{1, 65535} {
		v.Commit(testkit.SignFor(testkit.Key("ana"), ana.Subaccount(n), unit.ID(v.nonce.Add(1)), grant))
	}
	for _, account := range []unit.Address{ana, ana.Subaccount(2)} {
		got := call(t, c.GetAccount, &pb.GetAccountRequest{Account: account.String(), WithKeyedSubaccounts: true})
		same(t, got.KeyedSubaccounts, &pb.Subaccounts{Addresses: []string{ana.Subaccount(1).String(), ana.Subaccount(65535).String()}})
	}
}
