package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The copy's archive is so much older than its engine, that this has pruned the blocks between.
func TestATornCopysNewestBlocksAreNotGivenUpUnasked(t *testing.T) {
	n := newComebackNetwork(t)
	n.configs[0].Settings.KeepBlocks = 64
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.stop(0)
	early := n.backUp(0)
	n.start(0)
	n.pass(0, 100)
	n.stop(0, 1, 2, 3)

	cfg := n.configs[0]
	giveArchive := func(dir string) {
		require.NoError(t, os.RemoveAll(filepath.Join(dir, archiveDir)))
		copyArchive(t, early, dir)
	}
	giveArchive(cfg.Dir)
	require.NoError(t, errors.Join(os.Remove(cfg.RecordPath()), os.RemoveAll(filepath.Join(cfg.Dir, bookDir))))
	n.start(0)
	n.setUp("the copy to be set aside", func() bool { return len(damagedCopies(cfg.data())) > 0 && n.status(0) != nil })
	n.stop(0)
	n.wipe(1, 2, 3)
	for _, c := range n.configs {
		giveArchive(c.Dir)
	}
	n.start(0, 1, 2, 3)

	var r health.Report
	isTold := comebackWithin(30*time.Second, func() bool {
		r, _, _ = cfg.Operator().Survey(t.Context()) // It may not listen yet.
		return r.Ledger.Shown >= 100
	})
	require.True(t, isTold, "it says only: %s", r.WhyNotVoting())
	require.ErrorContains(t, cfg.Operator().Give(t.Context(), restart.GoAhead{Height: r.Ledger.Height, Root: r.Ledger.Root}), "--give-up")
}

// The folders of the only disk that is left were copied at different times, under a release that kept twins of the cut log.
func TestACopyWhoseBookIsOlderThanItsBlocksKeepsEveryOrder(t *testing.T) {
	for name, early := range map[string][]string{"the book": {bookDir}, "the archive and the book": {archiveDir, bookDir}} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.do(0, "ana", comebackQuote(), "resting")
			cancelled := n.do(0, "ana", comebackQuote(), "resting")
			n.stop(0)
			backup, dir := n.backUp(0), n.configs[0].Dir
			n.start(0)
			n.ready(0)
			n.do(0, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(cancelled.Id)}, "cancelled")
			n.do(0, "ana", comebackQuote(), "resting")
			n.pass(0, 10)
			n.stop(1, 2, 3)
			n.setUp("the book to be current", func() bool { s := n.status(0); return s != nil && s.BookHeight == s.Height })
			n.stop(0)

			require.NoError(t, os.Rename(filepath.Join(dir, bookDir, "cuts"), filepath.Join(dir, engineDir, twinDir)))
			for _, store := range early {
				to := filepath.Join(dir, store)
				require.NoError(t, errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(filepath.Join(backup, store)))))
			}
			n.wipe(1, 2, 3)
			n.start(0, 1, 2, 3)
			for _, cfg := range n.configs {
				goAheadWhenAsked(t, cfg)
			}
			n.ready(0, 1, 2, 3)
			take := testkit.Place(envelope.Order{Side: unit.Buy, Price: 100_000, Size: 500, Expiry: 100_000})
			require.EqualValues(t, 200, n.do(1, "bo", take, "resting").FilledLots, "the lots of the two quotes that were not cancelled")
		})
	}
}
