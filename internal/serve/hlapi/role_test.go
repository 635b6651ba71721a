package hlapi

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARemovedWalletIsNotCalledAnAgent(t *testing.T) {
	approval := func(wallet unit.Address) envelope.Action {
		return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet}}
	}
	v := newChain(t).serve()
	v.rest(ana, approval(nobody.Address()))
	v.about(nobody, "userRole").has("role", "agent")

	v.rest(ana, approval(unit.Address{})) // That removes the wallet.
	v.about(nobody, "userRole").has("role", "missing")
}
