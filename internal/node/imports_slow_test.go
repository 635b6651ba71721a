package node

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A sole validator prunes until nothing is left of the blocks that follow its copy, not even their spare records.
func TestAnOldCopyIsServedOnlyOnceItsOperatorImportsIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cfg, copied := localNetwork(t, 1)[0], t.TempDir()
		cfg.Genesis.Rules.BlockInterval = 250_000
		cfg.Settings.KeepBlocks = 64
		awaitHeight := func(height uint64) {
			require.True(t, comebackWithin(time.Hour, func() bool {
				time.Sleep(time.Second)
				r, _ := health.Fetch(t.Context(), cfg.Settings.Listen.Admin) // It may not listen yet.
				return uint64(r.Ledger.Height) >= height
			}))
		}
		_, stop := launch(t, cfg)
		awaitHeight(16)
		require.NoError(t, os.CopyFS(copied, os.DirFS(cfg.Dir))) // A stop would keep the headers of the next few blocks.
		awaitHeight(archive.KeptSteps + 128)
		stop()

		cfg.Settings.KeepBlocks = 0
		api, _ := launch(t, cfg)
		lent, err := PrepareRestore(t.Context(), cfg, copied, OnlyPast)
		require.NoError(t, err)
		defer lent.Close()
		_, err = lent.Install()
		require.NoError(t, err)
		r := awaitReport(t, cfg, "an untied block", func(r health.Report) bool { return len(r.Backfill.Untied) > 0 })
		question := &pb.GetBlockRequest{Height: 2}
		_, err = api.GetBlock(t.Context(), connect.NewRequest(question))
		require.Error(t, err, "it has taken a block to which no header leads")

		var height unit.Height
		var hash []byte
		_, err = fmt.Sscanf(r.Backfill.Untied[0].Block, "%d-%x", &height, &hash)
		require.NoError(t, errors.Join(err, ImportBlock(cfg, height, unit.Hash{1})), "a mistake, which the next import replaces")
		time.Sleep(time.Minute)
		require.NoError(t, ImportBlock(cfg, height, unit.Hash(hash)))
		await(t, "the imported block", api.GetBlock, question, nil)
	})
}
