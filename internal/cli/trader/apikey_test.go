package trader

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestANewcomerFreesItsKeyAndIsPaid(t *testing.T) {
	stranger, newcomer := testkit.Wallet("mal"), testkit.Address("new")
	g := testkit.Genesis(1, 1, "ana")
	g.Accounts = append(g.Accounts, genesis.Account{Address: stranger.Address(), Collateral: 100 * unit.USD})
	g.Rules.NonceBehind, g.Rules.NonceAhead = 600*unit.Second, 60*unit.Second // however slow the machine
	m := &maker{t: t, chain: solo.New(t, g), next: unit.ID(unit.TimeOf(time.Now()))}
	approval := envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: newcomer}}
	m.chain.Commit(testkit.Request(g, stranger, stranger.Address(), m.next, nil, approval))
	isPaid := func() bool {
		return len(m.chain.Commit(m.sign(client.Transfer(newcomer, 100*unit.USD))).Body.Actions) == 1
	}
	require.False(t, isPaid())

	var said strings.Builder
	s := &session{out: &said, genesis: g, client: m.connect(testkit.Key("new"))}
	freed := make(chan error, 1)
	go func() { freed <- s.freeKey(t.Context()) }()
	for len(freed) == 0 {
		m.chain.Commit()
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(t, <-freed)
	require.Contains(t, said.String(), "no longer an API wallet of "+stranger.Address().String())

	now, err := s.client.Approval(t.Context(), newcomer)
	require.NoError(t, err)
	require.True(t, now.Freed && now.Holder == "")
	require.True(t, isPaid())
}
