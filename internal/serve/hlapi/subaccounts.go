package hlapi

import (
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errSubaccountName = refuse(refusal.BadRequest,
	fmt.Sprintf("Another subaccount has that name, or the account has all %d that it may.", eip712.MaxSubaccounts))

// subaccountHint adds to a refusal what a bot from Hyperliquid would not expect.
func subaccountHint(e *envelope.Envelope, code refusal.Code) string {
	switch {
	case code == refusal.UnknownAccount && e.Request.Type == eip712.CreateSubAccount:
		return ". Only the owner's own key may create a subaccount, and not an API wallet"
	case code == refusal.UnknownAccount && e.Request.Type.OnVaults():
		return ". Only the account's own key may move its money to or from a vault, and not an API wallet"
	case code == refusal.UnknownAccount && e.Account != e.Signer:
		return ". A subaccount opens with its first subAccountTransfer"
	case code == refusal.KeyNotAllowed && e.Request.Vault != nil:
		return `. An API wallet trades its owner's subaccounts if it was approved under protocol 4 or later. ` +
			`Approve it again, or approve one under the name "sub:N" for subaccount number N`
	}
	return ""
}

// createdAnswer is the answer to a createSubAccount that a block has carried out.
func (s *presenter) createdAnswer(e *envelope.Envelope, height unit.Height) (*success, error) {
	state, _ := s.Node.Ledger()
	for _, created := range state.Subaccounts(e.Account) {
		if created.Name == e.Request.Name {
			reply := newSuccess(string(eip712.CreateSubAccount))
			reply.Response.Data = created.Address
			reply.Height = uint64(height)
			return reply, nil
		}
	}
	return nil, unknown(e, "the subaccount was created, but its name is no longer in use: ask for subAccounts")
}

// describeSubaccounts is nil, as on Hyperliquid, for an owner that has none. addState adds each one's money.
func describeSubaccounts(r request, addState func(object, unit.Address)) []object {
	subaccounts := r.state.Subaccounts(r.user)
	if len(subaccounts) == 0 {
		return nil
	}
	return each(subaccounts, func(sub *ledger.Subaccount) object {
		described := object{
			"name": sub.Name, "subAccountUser": sub.Address, "master": r.user, "spotState": object{"balances": []any{}},
			"number": sub.Number, // Halyard's own, by which an API wallet is approved for it
		}
		addState(described, sub.Address)
		return described
	})
}

func (s *presenter) subAccounts(r request) any {
	return describeSubaccounts(r, func(described object, address unit.Address) {
		described["clearinghouseState"] = s.clearinghouse(r.present, address)
	})
}

func (s *presenter) subAccounts2(r request) any {
	return describeSubaccounts(r, func(described object, address unit.Address) {
		described["dexToClearinghouseState"] = [][2]any{{"", s.clearinghouse(r.present, address)}}
	})
}

// isSubaccountTransfer reports whether money moved between an owner and one of its subaccounts.
func isSubaccountTransfer(t *ledger.Transfer) bool {
	_, toOwner := eip712.SubaccountNumber(t.To, t.From)
	return t.Kind == envelope.OpenSubaccount || t.Kind == envelope.Transfer && toOwner
}
