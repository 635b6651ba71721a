package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const hour = 3600 * unit.Second

func (c walletChain) freeNativeKey(name string) refusal.Code {
	own := testkit.Address(name)
	return c.draft.Act(c.sign(name, own, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: own}}))
}

func (c walletChain) payAddress(from string, to unit.Address) refusal.Code {
	return c.act(from, envelope.Transfer, envelope.AccountAction{Address: to, Amount: 100 * unit.USD})
}

func TestAStrangersTransferDoesNotEndAnApproval(t *testing.T) {
	for protocol, want := range map[genesis.Protocol]refusal.Code{genesis.Protocol3: refusal.None, genesis.Protocol4: refusal.KeyNotAllowed} {
		c := newWalletChainOf(t, protocol)
		c.approve("eve", wallet("bot"), "")
		c.next(0)
		c.want("a stranger's transfer", c.pay("mal", "bot", 10), want)
		if want != refusal.None {
			c.tradesOnlyFor(c.quote("bot", "eve"), "eve", "mal")
		}
	}
}

func TestANativeKeyCanFreeItself(t *testing.T) {
	key := testkit.Address("new")
	for name, isUsed := range map[string]bool{"never used": false, "used": true} {
		t.Run(name, func(t *testing.T) {
			c := newWalletChain(t)
			c.want("freeing a key that nobody has approved", c.freeNativeKey("new"), refusal.UnknownAccount)
			c.approve("mal", key, "")
			if isUsed {
				c.draft.UseWallet(key)
			}
			c.next(0)
			require.Equal(t, ledger.Approval{Holder: wallet("mal"), Used: isUsed}, c.state.ApprovalOf(key))
			c.want("a friend's transfer", c.payAddress("eve", key), refusal.KeyNotAllowed)

			c.want("freeing it", c.freeNativeKey("new"), refusal.None)
			c.next(hour)
			require.Equal(t, ledger.Approval{Freed: true}, c.state.ApprovalOf(key))
			require.Empty(t, first(c.state.View(wallet("mal"))).Keys)
			c.want("the stranger's approval, an hour later", c.approve("mal", key, ""), refusal.KeyNotAllowed)
			c.want("the friend's transfer", c.payAddress("eve", key), refusal.None)
			c.next(hour)
			require.Zero(t, c.state.ApprovalOf(key))
		})
	}
}

func TestANativeKeyThatItsHolderHasPaidCanFreeItself(t *testing.T) {
	c, key := newWalletChain(t), testkit.Address("new")
	c.approve("mal", key, "")
	c.draft.UseWallet(key)
	c.want("the holder's payment", c.payAddress("mal", key), refusal.None)
	c.want("freeing it", c.freeNativeKey("new"), refusal.None)
	c.want("a friend's transfer", c.payAddress("eve", key), refusal.None)
}

func TestAFreedKeyThatIsNeverPaidIsForgotten(t *testing.T) {
	c, key := newWalletChain(t), testkit.Address("new")
	c.approve("mal", key, "")
	c.freeNativeKey("new")
	c.next(2 * hour)
	c.next(0)
	require.Zero(t, c.state.ApprovalOf(key))
}

func TestUnderProtocol3ANativeKeyCannotFreeItself(t *testing.T) {
	c := newWalletChainOf(t, genesis.Protocol3)
	c.approve("mal", testkit.Address("new"), "")
	c.want("freeing it", c.freeNativeKey("new"), refusal.UnknownAccount)
}

// No key could free a fund or a subaccount. An owner that signs a payment to itself has said that its key is no wallet.
func TestAStrangersApprovalKeepsNoMoneyFromFundsOrFromAnOwnersAccounts(t *testing.T) {
	c, subaccount := newWalletChain(t), wallet("eve").Subaccount(0)
	for i, address := range []unit.Address{genesis.InsuranceAddress, genesis.TreasuryAddress, subaccount} {
		c.want("the approval", c.approve("mal", address, string(rune('a'+i))), refusal.None)
	}
	c.next(0)
	require.Zero(t, c.state.ApprovalOf(genesis.TreasuryAddress))
	c.want("a gift to the insurance fund", c.payAddress("eve", genesis.InsuranceAddress), refusal.None)
	c.want("one to the treasury", c.payAddress("eve", genesis.TreasuryAddress), refusal.None)

	move := func(account unit.Address, isDeposit bool) refusal.Code {
		c.nonce += unit.ID(unit.Millisecond)
		everything := func(m *eip712.Message) {
			m.Type, m.Address, m.Deposit, m.USD = eip712.SubAccountTransfer, subaccount, isDeposit, 99_800*unit.USD
		}
		return c.draft.Act(new(testkit.Request(c.g, testkit.Wallet("eve"), account, c.nonce, everything, envelope.Action{Kind: envelope.Noop}).Excerpt(0)))
	}
	c.want("opening the subaccount", move(wallet("eve"), true), refusal.None)
	c.next(hour)
	c.next(0)
	c.want("approving the owner, whose account has closed", c.approve("mal", wallet("eve"), ""), refusal.None)
	c.want("the owner's taking its money back", move(subaccount, false), refusal.None)
}
