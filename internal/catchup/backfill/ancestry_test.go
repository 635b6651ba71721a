package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// allRetired has every signer of a past retire at its last block.
type allRetired struct{ lineage *handover.Lineage }

func (r allRetired) Reached() unit.Height          { return r.lineage.Anchor() + 1 }
func (r allRetired) IsOutlived(h unit.Height) bool { return h < r.Reached() }
func (r allRetired) Lineage() *handover.Lineage    { return r.lineage }

func TestRetiredKeysCannotFillAGapWithAnotherPast(t *testing.T) {
	p := newPast(t, archive.Options{KeepTxs: true})
	_, top := p.Ledger()
	forged := solo.New(t, testkit.Genesis(1, 1, "ana", "ben")) // with the same key
	forged.Commit()
	for range top - 1 {
		state, _ := forged.Ledger()
		forged.Pass(unit.Second)
		theft := envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 9 * unit.USD, Destination: "thief"}}
		require.Len(t, forged.Commit(testkit.Sign(testkit.Key("ana"), unit.ID(state.Time()), theft)).Withdrawals, 1)
	}
	last, err := p.Archive.Block(top)
	require.NoError(t, err)
	anchor, err := handover.ParseHeader(testkit.ChainID, last.Commit)
	require.NoError(t, err)

	p.serve(0, forged.Archive, forged.Txs)
	p.serve(1, forged.Archive, forged.Txs)
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 4)
	b.retired = allRetired{handover.NewLineage(anchor)}
	p.run(b, m)
	for _, forger := range []unit.Validator{0, 1, 0, 1} {
		meshtest.Eventually(t, "a forger to be asked", func() bool { return b.asked.Load() == forger })
	}
	p.serve(2, p.Archive, p.Txs)
	require.Empty(t, p.awaitEnd(b).Gone)
	for number := range uint64(pastBlocks) {
		require.True(t, p.has(archive.Receipts, number+1) && p.has(archive.Blocks, number+1), "number %d", number+1)
	}
}
