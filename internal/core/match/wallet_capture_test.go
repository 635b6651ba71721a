package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// requestAt signs for an account under a nonce of the caller's choice.
func (v walletVenue) requestAt(nonce unit.Time, signer, account string, actions ...envelope.Action) *envelope.Envelope {
	return testkit.Request(v.g, testkit.Wallet(signer), wallet(account), unit.ID(nonce), nil, actions...)
}

// A wallet's requests count only from its approval's nonce on. If approving it again moved that
// nonce while its orders stayed, they would set the funding rate and never be at risk.
func TestApprovingAWalletAgainLeavesNoOrderThatCannotFill(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("mal", approve("bot")))
	v.want("the bid", v.request("bot", highBid), "resting")
	removal := envelope.Action{Kind: envelope.GrantKey, Account: new(envelope.AccountAction)}
	v.commit(v.requestAt(v.time-unit.Millisecond, "mal", "mal", removal), v.request("mal", approve("bot")))
	v.wantRealBids()
}

// The book keeps an owner's orders whatever becomes of its subaccount's wallets. So if the owner's key could be
// such a wallet, the orders that it signed as one would stay when they could no longer fill.
func TestAnOwnerCannotLeaveOrdersAsItsSubaccountsWallet(t *testing.T) {
	v := newWalletVenue(t)
	subaccount := wallet("mal").Subaccount(0)
	sign := func(account unit.Address, change func(*eip712.Message), action envelope.Action) *envelope.Envelope {
		return testkit.Request(v.g, testkit.Wallet("mal"), account, unit.ID(v.time), change, action)
	}
	moveEverything := func(m *eip712.Message) {
		m.Type, m.Address, m.Deposit, m.USD = eip712.SubAccountTransfer, subaccount, true, 1_000_000*unit.USD
	}
	approveForSubaccount := func(key unit.Address) *envelope.Envelope {
		return sign(subaccount, nil, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Name: "sub:0"}})
	}
	outlastBindings := func() {
		v.time += 2 * v.g.Rules.NonceBehind
		v.commit()
	}
	v.want("the transfer", sign(wallet("mal"), moveEverything, noop), "done")
	outlastBindings()
	v.commit(approveForSubaccount(wallet("mal")))
	v.commitPastTheGate(sign(subaccount, nil, highBid))
	v.commit(approveForSubaccount(unit.Address{}))
	outlastBindings()
	v.wantRealBids()
}

var highBid = testkit.Place(envelope.Order{Price: 104_000, Size: 100_000})

// wantRealBids has eve sell into highBid, which must fill if the depth or the funding rate counts it.
func (v walletVenue) wantRealBids() {
	v.t.Helper()
	bids, _ := v.matcher.Depth(0, 1)
	r := v.commit(v.request("eve", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 104_000, Size: 10})))
	if counted := len(bids) > 0 || len(r.Body.Impacts) > 0; counted && len(r.Fills) == 0 {
		v.t.Errorf("the depth showed %+v and funding counted %+v, but a seller got nothing", bids, r.Body.Impacts)
	}
}

// A request that names its account is heeded whatever its nonce. That is how a subaccount's wallet signs.
func TestAPaymentDoesNotEndTheStopOfAWalletThatNamesItsAccount(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", approve("bot")))
	nameTheAccount := func(m *eip712.Message) { m.Vault = new(wallet("eve")) }
	nonce := unit.ID(v.time - 2*unit.Second) // the wallet's clock is behind that of its approval
	stop := testkit.Request(v.g, testkit.Wallet("bot"), wallet("eve"), nonce, nameTheAccount, testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, Price: 90_000, Size: 10, Trigger: envelope.Stop, TriggerPrice: 95_000,
	}))
	v.want("the wallet's first order", stop, "armed")
	if got := v.outcome(v.commit(v.request("mal", pay("bot"))), stop); got != "none" {
		t.Errorf("after a stranger's payment the stop is %q", got)
	}
}

// Eve empties her account, as one does who moves everything to a subaccount. Mal approves her address under an
// old nonce, and a lying validator relabels her last order as his. That would be the wallet's first use.
func TestAStrangerCannotCaptureAnAddressWhoseAccountHasJustClosed(t *testing.T) {
	v := newWalletVenue(t)
	signedAt := v.time
	v.want("her order", v.requestAt(signedAt, "eve", "eve", bid), "resting")
	everything := pay("savings")
	everything.Account.Amount = 1_000_000 * unit.USD
	v.want("her payment", v.request("eve", everything), "done")

	approval := v.requestAt(signedAt-unit.Millisecond, "mal", "mal", approve("eve"))
	v.commitPastTheGate(approval, v.requestAt(signedAt, "eve", "mal", bid))
	if account, open := v.state.AccountOf(wallet("eve")); open {
		t.Errorf("with no account, she is said to trade for %v", account)
	}
	v.want("her return", v.request("savings", pay("eve")), "done")
	v.want("her next order", v.request("eve", bid), "resting")
	if own, strangers := v.matcher.OpenOrders(wallet("eve")), v.matcher.OpenOrders(wallet("mal")); len(own) != 1 || len(strangers) != 0 {
		t.Errorf("her account has %d orders, and the stranger's has %d of hers", len(own), len(strangers))
	}
}

// The trading screen's key is an ed25519 key that a wallet has approved. It can sign any native action, and may only trade.
func TestAnApprovedNativeKeyMovesNoMoneyAndGrantsNothing(t *testing.T) {
	v := newWalletVenue(t)
	approval := approve("browser")
	approval.Account.Address = testkit.Address("browser")
	v.want("the approval", v.request("eve", approval), "done")

	arguments := &envelope.AccountAction{Address: wallet("mal"), Amount: 100 * unit.USD, Destination: "abroad", Until: v.time + 60*unit.Second}
	for _, kind := range []envelope.Kind{envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount, envelope.GrantKey, envelope.RevokeKey} {
		e := testkit.SignFor(testkit.Key("browser"), wallet("eve"), unit.ID(v.time), envelope.Action{Kind: kind, Account: arguments})
		if got := v.outcome(v.commitPastTheGate(e), e); got != "refused key_not_allowed" {
			t.Errorf("an action of kind %d is %q", kind, got)
		}
	}
}

func TestAnApprovalWorksOnceAndOnOneNetwork(t *testing.T) {
	v := newWalletVenue(t)
	approval := v.request("eve", approve("bot"))
	v.want("the approval", approval, "done")
	v.want("its removal", v.request("eve", envelope.Action{Kind: envelope.GrantKey, Account: new(envelope.AccountAction)}), "done")
	if r := v.commitPastTheGate(approval); len(r.Body.Actions) > 0 {
		t.Error("the approval was carried out again")
	}

	other := *v.g
	other.EIP712.Chains = []string{"Halyard:another"}
	foreign := testkit.Request(&other, testkit.Wallet("eve"), wallet("eve"), unit.ID(v.time), nil, approve("bot"))
	if _, valid := foreign.RequestDigest(v.g); valid {
		t.Error("an approval for another network is valid here")
	}
}
