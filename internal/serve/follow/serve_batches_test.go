package follow

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

type withNoTxs struct{ Source }

func (withNoTxs) Txs(unit.Height) ([][]byte, error) { return nil, archive.ErrNoTxs }

// A restart brings back the cuts that lost. Each cut is given as the numbers of one lane's batches before and after it.
func TestSavedBatchesAreThoseOfTheCutThatWon(t *testing.T) {
	origin := lanetest.Origin{Key: lanetest.Key("validator", 0)}
	all, cuts := []*lane.Batch{}, []block.Cut{{{}}}
	for i := range 9 {
		all = append(all, origin.Next(unit.Time(i+1)))
		cuts = append(cuts, block.Cut{origin.Tip})
	}
	type span struct{ from, to int }
	heights := []struct {
		won  span
		lost []span
	}{
		{span{0, 0}, []span{{0, 1}}},
		{span{0, 2}, []span{{0, 3}}},
		{span{2, 2}, []span{{2, 4}}},
		{span{2, 5}, nil},
		{span{5, 7}, []span{{5, 6}, {5, 8}}},
		{span{7, 9}, []span{{6, 9}}},
	}
	blocks, err := archive.Open("data", archive.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer blocks.Close()
	server := &Server{ServerConfig: ServerConfig{Source: withNoTxs{}, Archive: blocks, Cuts: cutlogtest.Empty()}}
	state := ledger.New(testkit.Genesis(1, 1))
	for i, h := range heights {
		b := archive.Block{Height: unit.Height(i + 1)}
		for _, s := range append(h.lost, h.won) {
			require.NoError(t, server.Cuts.Save(b.Height, cuts[s.to], all[s.from:s.to]))
		}
		if h.won.from < h.won.to {
			draft := state.Begin(b.Height, state.Time()+unit.Second, cuts[h.won.to])
			draft.Open(nil, nil)
			b.Result, b.Txs = draft.Seal(), make([][]byte, block.TxCount)
			state = b.Result.State
		}
		blocks.PublishBlock(b)
		if b.Result == nil {
			continue
		}
		answer, err := server.savedBatches(b.Height)
		require.NoError(t, err, "block %d", b.Height)
		raws, err := wire.DecodeMessage[batches](answer)
		require.NoError(t, err)
		_, err = lane.Link(cuts[h.won.from], cuts[h.won.to], *raws)
		require.NoError(t, err, "block %d", b.Height)
	}
}
