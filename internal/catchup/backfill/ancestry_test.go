package backfill

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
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

// saveUpTo gives an archive a chain's next blocks, which are empty.
func (p *past) saveUpTo(a *archive.Archive, c *handovertest.Chain, top unit.Height) {
	c.GrowTo(top)
	for h := a.Height() + 1; h <= top; h++ {
		a.PublishBlock(archive.Block{Height: h, Commit: c.Signed(h)})
	}
	state, _ := p.Ledger()
	require.NoError(p.t, a.Save(state, state))
}

// The node has had every block, and is now to keep only a few. No peer could give it the others again.
func TestNoBlockIsPrunedBeforeTheHeadersOfOldReceiptsAreCopied(t *testing.T) {
	const withdrewAt, upgrade, top = 5, 300, 400
	p := newPast(t, archive.Options{})
	c := &handovertest.Chain{ID: testkit.ChainID, Upgrade: upgrade, Sitting: handovertest.Of(0)}
	a := p.open(archive.Options{FS: vfs.NewMem(), KeepBlocks: 64})
	a.PausePruningWhile(func() bool { return a.Height() <= top })
	p.saveUpTo(a, c, top)
	receipt := &archive.Record{Height: withdrewAt}
	for number := range uint64(pastBlocks) {
		receipt.Withdrawals = append(receipt.Withdrawals, block.Withdrawal{Number: number + 1})
	}
	require.NoError(t, a.FillReceipts([]*archive.Record{receipt}))

	node := p.config(3, p.net.Listen(3))
	node.Head = watch.New(voter.Head{Height: top, State: node.Head.Load().State})
	b := New(node, a, p.Txs, 4)
	awaitsHeaders := func() bool {
		_, err := b.look()
		require.NoError(t, err)
		return slices.ContainsFunc(b.Status().Fetching, func(l Lack) bool { return l.Part == archive.Headers })
	}
	require.True(t, awaitsHeaders())
	p.saveUpTo(a, c, top+32)
	meshtest.Eventually(t, "the pass to end", func() bool {
		_, err := b.traceReceipts(t.Context())
		require.NoError(t, err)
		return b.receiptPass.isOver
	})
	require.False(t, awaitsHeaders())
	p.saveUpTo(a, c, top+64)

	held, err := a.LastHeld(archive.Records, upgrade)
	require.NoError(t, err)
	require.Zero(t, held, "pruning has not resumed")
	l := handover.NewLineage(*c.Header(c.Height()))
	for l.Nearest(withdrewAt) != withdrewAt {
		headers, err := a.Ancestry(l.Nearest(withdrewAt), withdrewAt)
		require.NoError(t, err)
		require.NoError(t, l.Extend(headers...))
	}
}
