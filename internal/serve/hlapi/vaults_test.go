package hlapi

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// openVault has ana open one, in which the key then buys a contract from ben.
func (v *validator) openVault(key *signature.WalletKey) unit.Address {
	opening := &envelope.AccountAction{Name: "A fund", Description: "Steady as it goes", Amount: 10_000 * unit.USD, Terms: envelope.UsualVaultTerms}
	vault := must(unit.ParseAddress(v.trade(v.sign(ana, envelope.Action{Kind: envelope.OpenVault, Account: opening})).at("response.data")))
	v.rest(ben, sell(1, 1000))
	v.tradeFor(key, vault, buy(1, 1000)).has(first+".filled.totalSz", 1)
	return vault
}

func (v *validator) tradeFor(key *signature.WalletKey, account unit.Address, actions ...envelope.Action) reading {
	m := must(hyperliquid.MessageOf(v.Genesis, unit.ID(unit.Time(v.nonce.Add(1))*unit.Millisecond), actions...))
	m.Vault = &account
	return v.trade(signed{json: hyperliquid.SignMessage(key, m).JSON()})
}

func TestADepositThatWaitsForItsPriceIsListedOnce(t *testing.T) {
	v := newChain(t).serve()
	vault := v.openVault(ana)
	socket := v.follow(ben, "userNonFundingLedgerUpdates")
	v.trade(v.sign(ben, envelope.Action{Kind: envelope.VaultDeposit, Account: &envelope.AccountAction{Address: vault, Amount: 1000 * unit.USD}})).has("status", "ok")
	v.Pass(v.Genesis.Rules.NonceAhead)
	v.nonce.Add(v.Genesis.Rules.NonceAhead.Duration().Milliseconds())
	for range 10 {
		v.Pass(4 * unit.Second)
		v.commit()
	}
	state, _ := v.Ledger()
	if holding, _ := state.Holding(vault, ben.Address()); holding.Value == 0 {
		t.Fatalf("the deposit has bought no shares: %+v", holding)
	}
	v.about(ben, "userNonFundingLedgerUpdates").has("#", 1, "0.delta.type", "vaultDeposit", "0.delta.usdc", 1000)
	v.rest(ben, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: ana.Address(), Amount: unit.USD}})
	socket.next().has("data.isSnapshot", true)
	socket.next().has("data.nonFundingLedgerUpdates.0.delta.usdc", 1000)
	socket.next().has("data.nonFundingLedgerUpdates.0.delta.type", "internalTransfer")
}

func TestReplacingAWalletNamesTheStopsThatEndInItsOwnersVault(t *testing.T) {
	v := newChain(t).serve()
	approve := func(name string) reading {
		return v.trade(v.sign(ana, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet(name).Address(), Name: "bot"}}))
	}
	approve("old")
	vault := v.openVault(wallet("old"))
	stop := func(o *envelope.Order) { o.Trigger, o.TriggerPrice, o.ReduceOnly = envelope.Stop, 95_000, true }
	armed := v.tradeFor(wallet("old"), vault, sell(1, 940, stop)).has(first+".resting.oid", "…")
	approve("new").has("endedStops.#", 1, "endedStops.0.oid", armed.at(first+".resting.oid"), "endedStops.0.user", vault)
}
