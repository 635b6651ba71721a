package backfill

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestANodeFetchesAgainWhatItsStoreHasLost(t *testing.T) {
	if knownbug.Open(t, 1655, "it does not fetch block") {
		return
	}
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		backend := new(coldtest.Memory)
		l.options.Store = backend.Store()
		require.NoError(t, l.newcomer.Close())
		l.newcomer = l.moveToStore(l.open(l.options), l.options, 5, 8)
		backend.Lose(backend.Names()[0])
		l.newcomer = l.moveToStore(l.newcomer, l.options, 1, 4)
		require.NoError(t, l.newcomer.SurveyStore(t.Context()))
		l.peersHold(l.Archive)
		l.start()
		time.Sleep(2 * askAgainAfter)
		_, err := l.newcomer.Block(6)
		require.NoError(t, err, "it does not fetch block 6, which its peers have")
	})
}

// Each read is within the 3 s that a store is allowed.
func TestABlockFromASlowStoreIsSentBeforeItsAskerGivesUp(t *testing.T) {
	if knownbug.Open(t, 1656, "its asker has given up") {
		return
	}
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
