package hlapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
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

func TestAnExpiredWalletThatStillRefusesPaymentsNamesItsHolder(t *testing.T) {
	v := newChain(t).serve()
	until := unit.TimeOf(time.Now().Add(30 * time.Minute).Truncate(time.Second))
	v.rest(ana, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: nobody.Address(), Name: "bot", Until: until}})
	text, use, err := hyperliquid.Sign(v.Genesis, nobody, ana.Address(), unit.ID(v.nonce.Add(1))*unit.ID(unit.Millisecond), buy(1, 990))
	require.NoError(t, err)
	v.trade(signed{text, use})
	v.Pass(hour)
	v.commit()
	answer := v.about(nobody, "userRole")
	answer.has("role", "missing")
	answer.has("heldBy", ana.Address().String())
}
