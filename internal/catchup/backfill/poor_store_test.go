package backfill

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Each read is within the 3 s that a store is allowed.
func TestABlockFromASlowStoreIsSentBeforeItsAskerGivesUp(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		backend := &coldtest.Slow{Backend: new(coldtest.Memory)}
		options := archive.Options{FS: vfs.NewMem(), Store: backend.Store()}
		a := l.moveToStore(l.jumped(options), options, 1, pastBlocks+1)
		backend.SetDelay(2500 * time.Millisecond)
		txs := func(h unit.Height) ([][]byte, error) { // as a node gives them
			record, err := a.Block(h)
			if err != nil {
				return nil, err
			}
			return a.Txs(record)
		}
		began := time.Now()
		items := pageOf(a, txs, &getPage{Part: archive.Blocks, From: 1, To: 6})
		require.NotEmpty(t, items[0])
		require.Less(t, time.Since(began), pieceWait, "its asker has given up")
	})
}

// The first answer comes too late, as that for a large block may. The second is asked for in two pieces.
func TestALatePageIsKeptForItsAsker(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var kept keptPages
		reads, item := 0, make([]byte, pieceBytes+1)
		read := func() page {
			reads++
			time.Sleep(2 * pieceWait)
			return page{item}
		}
		g := getPage{Part: archive.Blocks, From: 1, To: 6}
		kept.pieceOf(&g, read)
		began := time.Now()
		items, isWhole := joinPieces(g, func(g getPage) *piece {
			answer, err := wire.DecodeMessage[piece](kept.pieceOf(&g, read))
			require.NoError(t, err)
			return answer
		})
		require.True(t, isWhole && len(items[0]) == len(item))
		require.Zero(t, time.Since(began))
		require.Equal(t, 1, reads)
		require.Empty(t, kept.all, "it is dropped with its last piece")
	})
}

func TestTheTermsOfAPageAreStoredInOneWrite(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.Archive)
		l.start()
		l.mustHaveAll(l.awaitWhole())
		require.Less(t, l.newcomer.Fills(), uint64(pastBlocks/2))
	})
}
