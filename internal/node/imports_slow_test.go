package node

import (
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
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

		require.NoError(t, os.Rename(copied, dataFolder(cfg.Dir).path("copy-old")))
		cfg.Settings.KeepBlocks = 0
		api, _ := launch(t, cfg)
		r := awaitReport(t, cfg, "an untied block", func(r health.Report) bool { return len(r.Backfill.Untied) > 0 })
		question := &pb.GetBlockRequest{Height: 2}
		_, err := api.GetBlock(t.Context(), connect.NewRequest(question))
		require.Error(t, err, "it has taken a block to which no header leads")

		name, err := ParseBlockName(r.Backfill.Untied[0].Block)
		require.NoError(t, err)
		require.NoError(t, ImportBlock(cfg.Dir, BlockName{Height: name.Height}), "a mistake, which the next import replaces")
		time.Sleep(time.Minute)
		require.NoError(t, ImportBlock(cfg.Dir, name))
		await(t, "the imported block", api.GetBlock, question, nil)
	})
}
