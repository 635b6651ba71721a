package ledger_test

import (
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// relay has signer sign a message, and a relayer claim that it is for account.
func (c walletChain) relay(signer string, account unit.Address, m eip712.Message) refusal.Code {
	c.nonce += unit.ID(unit.Millisecond)
	m.Nonce = uint64(c.nonce) / 1000
	m.Domain = c.g.EIP712.Sources[0]
	if m.Type.ByOwner() {
		m.Domain = genesis.OwnDomain(c.g.ChainID)
	}
	request := hyperliquid.SignMessage(testkit.Wallet(signer), &m)
	e, err := envelope.Wrap(c.g, &m, request.Signature, wallet(signer), account)
	if err != nil {
		return refusal.CodeOf(err)
	}
	return c.draft.Act(new(e.Excerpt(0)))
}

func subaccountTransfer(subaccount unit.Address, deposit bool) eip712.Message {
	return eip712.Message{Type: eip712.SubAccountTransfer, Address: subaccount, Deposit: deposit, USD: 100 * unit.USD}
}

func TestAnAccountNamesTenSubaccounts(t *testing.T) {
	c := newWalletChain(t)
	create := func(name string) refusal.Code {
		return c.act("eve", envelope.NameSubaccount, envelope.AccountAction{Name: name})
	}
	eve := wallet("eve")
	c.want("funding one with no name", c.relay("eve", eve, subaccountTransfer(eve.Subaccount(1), true)), refusal.None)
	for n := range eip712.MaxSubaccounts - 1 {
		c.want("a new name", create(fmt.Sprint("name ", n)), refusal.None)
		c.want("the same again", create(fmt.Sprint("name ", n)), refusal.BadRequest)
	}
	c.want("an eleventh", create("another"), refusal.BadRequest)
	listed := c.next(0).State.Subaccounts(eve)
	if len(listed) != eip712.MaxSubaccounts || listed[1].Name != "Subaccount 1" || listed[2].Name != "name 1" {
		t.Errorf("the subaccounts are %+v", listed)
	}
}

func TestOnlyItsOwnerMovesASubaccountsMoney(t *testing.T) {
	c := newWalletChain(t)
	eve, mal := wallet("eve"), wallet("mal")
	sub := eve.Subaccount(0)
	in, out := subaccountTransfer(sub, true), subaccountTransfer(sub, false)
	c.want("the owner's deposit", c.relay("eve", eve, in), refusal.None)
	c.want("the owner's wallet", c.approve("eve", wallet("bot"), "bot"), refusal.None)
	approval := eip712.Message{Type: eip712.ApproveAgent, Address: wallet("sub's bot"), Name: "sub:0"}
	c.want("the subaccount's wallet", c.relay("eve", sub, approval), refusal.None)

	for _, signer := range []string{"mal", "bot", "sub's bot"} {
		c.want(signer+" withdrawing", c.relay(signer, sub, out), refusal.KeyNotAllowed)
		c.want(signer+" depositing", c.relay(signer, eve, in), refusal.KeyNotAllowed)
		c.want(signer+" approving", c.relay(signer, sub, approval), refusal.Malformed)
	}
	c.want("a deposit charged to another", c.relay("eve", mal, in), refusal.Malformed)
	c.want("a withdrawal charged to another", c.relay("eve", mal, out), refusal.Malformed)
	c.want("an approval relayed as the owner's own", c.relay("eve", eve, approval), refusal.Malformed)
	c.want("the owner's withdrawal", c.relay("eve", sub, out), refusal.None)
	c.next(0)
}
