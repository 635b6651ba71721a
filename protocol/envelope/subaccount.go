package envelope

import (
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// translateSubaccountAction gives the meaning of a message about one of signer's subaccounts.
// Money moves by the actions that a native owner uses, and only between the signer and its own subaccounts.
func translateSubaccountAction(m *eip712.Message, signer unit.Address) (Action, error) {
	if m.Vault != nil {
		return Action{}, refusal.Errorf(refusal.BadRequest, "%s cannot be for a vaultAddress: the owner signs it for itself", m.Type)
	}
	a := new(AccountAction)
	if m.Type != eip712.CreateSubAccount {
		number, owned := eip712.SubaccountNumber(signer, m.Address)
		if !owned {
			const text = "%v is not a subaccount of the signer, %v. Only the owner's own key may sign %s, and not an API wallet"
			return Action{}, refusal.Errorf(refusal.KeyNotAllowed, text, m.Address, signer, m.Type)
		}
		a.Number = uint64(number)
	}
	switch {
	case m.Type == eip712.SubAccountTransfer && m.Deposit:
		a.Amount = m.USD
		return Action{Kind: OpenSubaccount, Account: a}, nil
	case m.Type == eip712.SubAccountTransfer: // the envelope is the subaccount's: see Message.Names
		return Action{Kind: Transfer, Account: &AccountAction{Address: signer, Amount: m.USD}}, nil
	case m.Name == "" || len(m.Name) > eip712.MaxSubaccountName:
		return Action{}, refusal.Errorf(refusal.BadRequest, "a subaccount's name has 1 to %d bytes", eip712.MaxSubaccountName)
	}
	a.Address, a.Name = m.Address, m.Name
	return Action{Kind: NameSubaccount, Account: a}, nil
}
