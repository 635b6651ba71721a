package match_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	evesSubaccount = wallet("eve").Subaccount(0)
	removal        = envelope.Action{Kind: envelope.GrantKey, Account: new(envelope.AccountAction)}
	sale           = testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_000, Size: 10})
)

// newGovernedVenue is a walletVenue that is founded with some protocol, and whose operators can sign a decree.
func newGovernedVenue(t *testing.T, protocol genesis.Protocol) walletVenue {
	g := testkit.WithOperators(newWalletVenue(t).g)
	g.Upgrade.Founding = protocol
	return walletVenue{newVenue(t, g)}
}

// beginProtocol4 enacts its decree, and passes empty blocks until its first.
func (v walletVenue) beginProtocol4() {
	v.commit(v.sign("clerk", testkit.Enact(testkit.Amend(v.state.Charters(), charter.Amendment{Protocol: genesis.Protocol4}))))
	charters := v.state.Charters()
	v.height = charters[charters.Last()].Height
}

func (v walletVenue) fundSubaccount(dollars unit.Micros) {
	v.t.Helper()
	v.want("the transfer", testkit.Request(v.g, testkit.Wallet("eve"), wallet("eve"), unit.ID(v.time), func(m *eip712.Message) {
		m.Type, m.Address, m.Deposit, m.USD = eip712.SubAccountTransfer, evesSubaccount, true, dollars*unit.USD
	}, noop), "done")
}

// forSubaccount signs with eve's subaccount as the vault, in the slot that a node would choose.
func (v walletVenue) forSubaccount(signer string, actions ...envelope.Action) *envelope.Envelope {
	e := testkit.Request(v.g, testkit.Wallet(signer), evesSubaccount, unit.ID(v.time), func(m *eip712.Message) { m.Vault = &evesSubaccount }, actions...)
	e, err := e.InSlot(v.state.SlotOf(e.Signer, e.Account))
	require.NoError(v.t, err)
	return e
}

func (v walletVenue) wantIgnored(what string, e *envelope.Envelope) {
	v.t.Helper()
	require.Equal(v.t, "none", v.outcome(v.commitPastTheGate(e), e), what)
}

func TestAnOwnersWalletTradesItsSubaccount(t *testing.T) {
	for name, approvesFirst := range map[string]bool{"approved first": true, "opened first": false} {
		t.Run(name, func(t *testing.T) {
			v := newWalletVenue(t)
			if approvesFirst {
				v.commit(v.request("eve", approve("bot")))
			}
			v.fundSubaccount(1000)
			if !approvesFirst {
				v.commit(v.request("eve", approve("bot")))
			}
			v.commit(v.request("mal", approve("stranger")))
			v.wantIgnored("a stranger's wallet's order", v.forSubaccount("stranger", bid))

			order := v.forSubaccount("bot", bid)
			v.want("its order", order, "resting")
			require.True(t, v.state.ApprovalOf(wallet("bot")).Used)
			inNoSlot, err := order.InSlot(envelope.NoSlot)
			require.NoError(t, err)
			v.wantIgnored("that order in another slot", inNoSlot)
			v.want("its leverage", v.forSubaccount("bot", envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 2}}), "done")
			require.Equal(t, evesSubaccount, v.commit(v.request("mal", sale)).Fills[0].Maker.Account)
		})
	}
}

func TestAWalletsOrdersInASubaccountEndWithIt(t *testing.T) {
	for name, end := range map[string]func(v walletVenue) *envelope.Envelope{
		"removed":  func(v walletVenue) *envelope.Envelope { return v.request("eve", removal) },
		"replaced": func(v walletVenue) *envelope.Envelope { return v.request("eve", approve("heir")) },
		"freed":    func(v walletVenue) *envelope.Envelope { return v.requestAt(v.time, "bot", "bot", approve("bot")) },
		"expired": func(v walletVenue) *envelope.Envelope {
			briefly := approve("bot")
			briefly.Account.Until = v.time + unit.Second
			v.commit(v.request("eve", briefly))
			v.time += unit.Second
			return v.request("mal", noop)
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newWalletVenue(t)
			v.fundSubaccount(1000)
			v.commit(v.request("eve", approve("bot")))
			order := v.forSubaccount("bot", bid)
			v.want("the order", order, "resting")
			require.Equal(t, "dropped key_not_allowed", v.outcome(v.commit(end(v)), order))
			v.wantIgnored("a later order", v.forSubaccount("bot", bid))
		})
	}
}

func TestAnOwnerThatPutsAllInASubaccountKeepsItsWallet(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", approve("bot")))
	v.fundSubaccount(1_000_000)
	v.time += 48 * 3600 * unit.Second
	v.commit()
	order := v.forSubaccount("bot", bid)
	v.want("the order", order, "resting")
	require.Equal(t, "dropped key_not_allowed", v.outcome(v.commit(v.request("eve", removal)), order))

	v.time += 24 * 3600 * unit.Second
	v.commit()
	_, exists := v.state.Account(wallet("eve"))
	require.False(t, exists, "with no wallet left, the empty account must close")
}

func TestAWalletFromBeforeProtocol4GainsNoPower(t *testing.T) {
	v := newGovernedVenue(t, genesis.Protocol3)
	v.commit(v.request("eve", approve("bot")))
	v.beginProtocol4()
	v.fundSubaccount(1000)
	another := approve("new")
	another.Account.Name = "another"
	v.want("another wallet's approval", v.request("eve", another), "done")
	v.wantIgnored("the old wallet's order", v.forSubaccount("bot", bid))
	v.want("the new wallet's", v.forSubaccount("new", bid), "resting")
	v.want("approving the old one again", v.request("eve", approve("bot")), "done")
	v.want("its order now", v.forSubaccount("bot", bid), "resting")
}

func TestAnOwnersWalletTakesNoSlotOfASubaccountsOwn(t *testing.T) {
	v := newWalletVenue(t)
	v.fundSubaccount(1000)
	v.want("the subaccount's wallet", testkit.Request(v.g, testkit.Wallet("eve"), evesSubaccount, unit.ID(v.time), nil, approveAs("own", "sub:0")), "done")
	v.want("the owner's", v.request("eve", approveAs("shared", "all")), "done")
	own, shared := v.state.SlotOf(wallet("own"), evesSubaccount), v.state.SlotOf(wallet("shared"), evesSubaccount)
	require.Equal(t, []envelope.Slot{1, 2}, []envelope.Slot{own, shared})
}
