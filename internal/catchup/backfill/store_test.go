package backfill

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// moveToStore gives an archive some blocks, has them move to its store in a file of their own, and opens it anew.
func (l *loss) moveToStore(a *archive.Archive, options archive.Options, from, to unit.Height) *archive.Archive {
	for h := to; h >= from; h-- {
		item, exportErr := l.Archive.Export(archive.Blocks, uint64(h), l.Txs)
		record, decodeErr := archive.DecodeBlock(archive.Blocks, h, item)
		gap, _, err := a.GapUpTo(h)
		require.NoError(l.t, errors.Join(exportErr, decodeErr, err, a.Fill(gap, []*archive.Record{record})))
	}
	ctx, cancel := context.WithTimeout(l.t.Context(), 3*time.Second)
	defer cancel()
	require.ErrorIs(l.t, a.Offload(ctx, 0, func(unit.Height) ([][]byte, error) { return nil, nil }), context.DeadlineExceeded)
	require.Zero(l.t, a.Usage().Local)
	require.NoError(l.t, a.Close())
	return l.open(options)
}

func TestAFileThatAPeersStoreHasLostHidesNoOlderBlock(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		backend := new(coldtest.Memory)
		options := archive.Options{FS: vfs.NewMem(), Store: backend.Store()}
		a := l.moveToStore(l.jumped(options), options, 5, 8)
		backend.Lose(backend.Names()[0])
		a = l.moveToStore(a, options, 1, 4)
		l.peersHold(l.moveToStore(a, options, 9, pastBlocks+1))
		l.start()
		require.Equal(t, []Lack{{archive.Blocks, 8}}, l.awaitWhole().Gone)
		for h := uint64(1); h <= pastBlocks; h++ {
			require.Equal(t, h < 5 || h > 8, l.has(archive.Blocks, h), "block %d", h)
		}
		require.Equal(t, 1, l.held[0].Load().Usage().Lost)
	})
}

func TestWhatIsInAStoreThatIsDownIsNotCalledGone(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		backend := new(coldtest.Memory)
		options := archive.Options{FS: vfs.NewMem(), Store: backend.Store()}
		l.peersHold(l.moveToStore(l.moveToStore(l.jumped(options), options, 1, 4), options, 5, pastBlocks+1))
		backend.Set(coldtest.Forgetful) // as a folder that is not mounted
		l.start()
		time.Sleep(askAgainAfter)
		status := l.backfill.Status()
		require.Empty(t, status.Gone)
		require.True(t, status.IsUnfinished(0) && !status.IsGaining(0), "%+v", status)
		backend.Set(coldtest.None)
		l.awaitWhole()
		l.mustHave(1, archive.Blocks)
	})
}

func TestANodeWhoseStoreIsDownFetchesAndServes(t *testing.T) {
	backend := new(coldtest.Memory)
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.options.Store = backend.Store()
		require.NoError(t, l.newcomer.Close())
		l.newcomer = l.moveToStore(l.open(l.options), l.options, 1, 4)
		backend.Set(coldtest.Hung)
		l.peersHold(l.Archive)
		l.start()
		time.Sleep(2 * askAgainAfter)
		l.mustHave(5, archive.Receipts, archive.Blocks, archive.Statements, archive.Terms, archive.Endings)
		require.True(t, l.backfill.serving.Load())
		status := l.backfill.Status()
		require.True(t, status.AwaitsStore && !status.IsGaining(0), "%+v", status)
		backend.Set(coldtest.None)
		l.mustHaveAll(l.awaitWhole())
	})
}

func TestAReceiptThatWasMissedIsNotSaidNeverToHaveBeen(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		_, _, err := l.newcomer.LoadLedger(l.Genesis)
		require.NoError(t, err)
		require.True(t, l.newcomer.MayLackReceipt(pastBlocks) && l.newcomer.MayLackReceipt(0))
		require.False(t, l.newcomer.MayLackReceipt(pastBlocks+1))
		l.peersHold(l.Archive)
		l.start()
		l.awaitWhole()
		require.False(t, l.newcomer.MayLackReceipt(0))
	})
}

func TestASilentPeerDoesNotProlongTheWaitToVote(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.without(6))
		l.held[0].Store(nil)
		l.start()
		for began := time.Now(); l.backfill.Status().IsGaining(0); time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(began), askAgainAfter, "%+v", l.backfill.Status())
		}
		require.True(t, l.backfill.Status().IsUnfinished(0), "the silent peer may have block 6")
		require.True(t, l.has(archive.Blocks, 2) && l.has(archive.Endings, 2), "it would vote without what could be had")
	})
}

// The older blocks take long, as on a long chain.
func TestEveryPartOfTheNewestHeightsComesBeforeOlderBlocks(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		const from = 9
		l.newcomer = l.blocksFrom(from)
		l.peersHold(l.Archive)
		l.onRequest = func(g *getPage) {
			if g.Part == archive.Blocks && g.To < from {
				time.Sleep(slowPage / 2)
			}
		}
		l.spoilOldBlocks = func(item []byte) []byte { return item }
		l.pageItems = 1
		l.start()
		time.Sleep(3 * time.Second)
		require.False(t, l.has(archive.Blocks, 2), "the older blocks came too quickly for the test")
		l.mustHave(from, archive.Statements, archive.Terms, archive.Endings)
	})
}

func TestWhatWasGivenUpIsStillReportedAfterARestart(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.blocksFrom(1))
		l.start()
		before := l.awaitWhole()
		l.stop()
		for part := archive.Statements; part <= archive.Endings; part++ {
			require.NoError(t, l.newcomer.SetUnsettled(part, l.backfill.searchFor(part).unsettled)) // as a longer chain would have it
		}
		l.start()
		require.NotZero(t, before.Unvouched)
		require.Equal(t, before, l.awaitWhole())
	})
}

func TestOldBlocksThatFewHoldDoNotWaitForThoseThatAllHold(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		const top = 1_000_000
		node := l.config(3, nil)
		node.Control, node.Orders, node.Head = l, l, watch.New(voter.Head{Height: top, State: node.Head.Load().State})
		require.NoError(t, errors.Join(l.newcomer.Jump(node.Head.Load().State, top), l.newcomer.Close()))
		l.newcomer = l.open(l.options)
		b := New(node, l.newcomer, l.newcomerTxs, 4)
		b.ScarceUpTo = func() unit.Height { return 6 }
		b.round = new(round)
		b.gatherLenders(b.round)
		b.round.lenders = b.round.lenders[1:]
		s := b.searchFor(archive.Blocks)
		s.lacking = top
		var first *getPage
		l.onRequest = func(g *getPage) { first = cmp.Or(first, g) }
		nextAsked := func() uint64 {
			first = nil
			_, err := b.askOne(t.Context(), s, b.pickPrompt)
			require.NoError(t, err)
			return first.To
		}
		require.EqualValues(t, top, nextAsked(), "the newest do not go first")
		for h := unit.Height(top); h >= top-newestBlocks; h-- {
			require.NoError(t, l.newcomer.Fill(archive.Gap{From: pastBlocks + 2, To: h}, []*archive.Record{{Height: h}}))
		}
		require.EqualValues(t, 6, nextAsked())
	})
}

func TestWhatAStoreHasLostIsPassedOverWithNoRead(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		backend := new(coldtest.Memory)
		options := archive.Options{FS: vfs.NewMem(), Store: backend.Store()}
		a := l.moveToStore(l.jumped(options), options, 5, pastBlocks+1)
		backend.Lose(backend.Names()[0])
		a = l.moveToStore(a, options, 1, 4)
		require.NoError(t, a.SurveyStore(t.Context()))
		backend.Set(coldtest.Hung)
		began := time.Now()
		require.EqualValues(t, 4, a.LastGiven(archive.Blocks, pastBlocks+1))
		require.Zero(t, time.Since(began))
	})
}
