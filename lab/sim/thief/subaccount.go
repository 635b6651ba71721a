package thief

import (
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// shuffleSubaccounts moves money into or out of the gang's subaccounts. It is often
// all that the payer has, so that accounts close and open again.
func (t *gang) shuffleSubaccounts(player) {
	if t.oneIn(3) {
		owner := t.members[0]
		t.act(owner, envelope.OpenSubaccount, envelope.AccountAction{Number: 1, Amount: t.someOrAll(owner)})
		return
	}
	payer := pick(t.dice, t.walletAccount, t.walletSubaccount)
	t.sendRequest(payer, &eip712.Message{
		Type:    eip712.SubAccountTransfer,
		Domain:  t.genesis.EIP712.Sources[0],
		Nonce:   uint64(t.nextWalletNonce().Time() / unit.Millisecond),
		Address: t.walletSubaccount.address,
		Deposit: !payer.isVault,
		USD:     t.someOrAll(payer),
	})
}

// someOrAll is part or all of what may leave a member's account.
func (t *gang) someOrAll(member player) unit.Micros {
	return t.view(member).Withdrawable / pick[unit.Micros](t.dice, 1, 2, 10)
}
