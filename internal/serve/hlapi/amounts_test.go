package hlapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAPaymentOfLessThanNothingIsRefusedBeforeAnyBlock(t *testing.T) {
	c := newChain(t)
	v := c.serve()
	state, height := c.Ledger()
	negative := &envelope.AccountAction{Address: ben.Address(), Destination: ben.Address().String(), Amount: -unit.USD}
	for _, kind := range []envelope.Kind{envelope.Deposit, envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount} {
		action := envelope.Action{Kind: kind, Account: negative}
		e := testkit.Sign(testkit.Key("ana"), unit.ID(state.Time()), action)
		e.Signer, e.Account = ana.Address(), ana.Address()
		require.Equal(t, refusal.BadAmount, refusal.CodeOf(state.Admit(e, height, state.Time())), "kind %d", kind)
		if kind == envelope.Withdraw || kind == envelope.Transfer {
			(<-v.send(c.sign(ana, action))).has("code", "bad_amount")
		}
	}
	require.Zero(t, c.Gossiped())
}
