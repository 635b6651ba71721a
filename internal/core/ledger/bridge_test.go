package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 4282.
func TestADepositThatNamesAnEpochIsCreditedInNoOther(t *testing.T) {
	c, ana := newChain(t, testkit.Genesis(4, 1)), testkit.Address("ana")
	act := func(deposit envelope.Action) refusal.Code { return c.draft.Act(c.sign("ana", ana, deposit)) }
	c.open(unit.Second, nil)
	first := c.commit(c.seal()).State.ProveToBridge().Epoch

	c.open(genesis.EpochGap, nil)
	require.Equal(t, refusal.None, act(testkit.DepositIn(first, 1, ana, 10*unit.USD)))
	c.commit(c.seal())

	c.open(genesis.EpochGap+1, nil)
	old := testkit.DepositIn(first, 2, ana, 10*unit.USD)
	require.Equal(t, refusal.BadDeposit, act(old))
	require.Equal(t, refusal.None, act(testkit.Deposit(3, ana, 10*unit.USD)), "one that names none")
	r := c.commit(c.seal())
	proof := r.State.ProveToBridge()
	require.Equal(t, r.Header.Time, proof.Epoch)
	require.Equal(t, r.State.ProveCharters().Records, proof.Records())

	c.open(unit.Second, nil)
	signatures := old.Account.Signatures()
	for name, attestations := range map[string][]envelope.Attestation{
		"with no mark":       signatures,
		"with the new one":   {signatures[0], signatures[1], envelope.EpochMark(proof.Epoch)},
		"with one custodian": testkit.DepositIn(proof.Epoch, 2, ana, 10*unit.USD).Account.Attestations[1:],
	} {
		forged := envelope.AccountAction{Number: 2, Address: ana, Amount: 10 * unit.USD, Attestations: attestations}
		require.Equal(t, refusal.BadDeposit, act(envelope.Action{Kind: envelope.Deposit, Account: &forged}), name)
	}
	require.Equal(t, refusal.None, act(testkit.DepositIn(proof.Epoch, 2, ana, 10*unit.USD)))
	c.commit(c.seal())
}

// Bug 3928.
func TestTheLedgerListsWhatItCreditsToTheRefundAccount(t *testing.T) {
	for protocol, want := range map[genesis.Protocol][]block.Refund{
		genesis.Protocol4: nil,
		genesis.Protocol5: {{Number: 9, Amount: 10 * unit.USD}, {Number: 2, Amount: 1}},
	} {
		g, ana := testkit.Genesis(4, 1), testkit.Address("ana")
		g.Upgrade.Founding = protocol
		c := newChain(t, g)
		for _, deposit := range []envelope.Action{
			testkit.Deposit(9, block.RefundAccount, 10*unit.USD), testkit.Deposit(1, ana, 10*unit.USD), testkit.Deposit(2, block.RefundAccount, 1),
		} {
			c.open(unit.Second, nil)
			require.Equal(t, refusal.None, c.draft.Act(c.sign("ana", ana, deposit)))
			require.Equal(t, refusal.Replayed, c.draft.Act(c.sign("ana", ana, deposit)))
			c.commit(c.seal())
		}
		require.Equal(t, want, slices.Collect(c.state.Refunds(0)))
		if want != nil {
			require.Equal(t, want[1:], slices.Collect(c.state.Refunds(1)))
			require.Equal(t, block.Refunds{}.With(want[0]).With(want[1]), c.state.ProveToBridge().Refunds)
		}
	}
}
