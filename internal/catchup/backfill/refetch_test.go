package backfill

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withAFileLost gives the newcomer blocks 1 to 8 in a store that has lost 5 to 8, and knows it. It returns the store's folder.
func (l *loss) withAFileLost() (folder string, putBack func()) {
	folder = l.t.TempDir()
	l.options.Store = coldstore.New(coldstore.Folder(folder), slog.New(slog.DiscardHandler))
	require.NoError(l.t, l.newcomer.Close())
	l.newcomer = l.moveToStore(l.open(l.options), l.options, 5, 8)
	files, err := filepath.Glob(folder + "/blocks/*")
	require.NoError(l.t, errors.Join(err, os.Rename(files[0], folder+"/away")))
	l.newcomer = l.moveToStore(l.newcomer, l.options, 1, 4)
	require.NoError(l.t, l.newcomer.SurveyStore(l.t.Context()))
	l.peersHold(l.Archive)
	return folder, func() {
		require.NoError(l.t, errors.Join(os.Rename(folder+"/away", files[0]), l.newcomer.SurveyStore(l.t.Context())))
	}
}

func (l *loss) awaitRefetch() {
	require.Eventually(l.t, func() bool { return !l.backfill.IsRefetching() }, 5*time.Minute, 10*time.Millisecond)
}

func (l *loss) lostHeights(part archive.Part) []archive.Gap {
	runs, err := l.newcomer.LostHeights(part)
	require.NoError(l.t, err)
	return runs
}

func TestANodeFetchesAgainWhatItsStoreHasLost(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.withAFileLost()
		l.start()
		require.True(t, l.backfill.IsRefetching())
		l.awaitRefetch()
		_, err := l.newcomer.Block(6)
		require.NoError(t, err, "it does not fetch block 6, which its peers have")
		time.Sleep(time.Second)
		l.mustHaveAll(l.awaitWhole())

		l.stop()
		require.NoError(t, l.newcomer.Close())
		l.newcomer = l.open(l.options)
		l.mustHave(1, archive.Blocks)
	})
}

func TestALostBlockIsTakenFromWhicheverPeerHasIt(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.withAFileLost()
		l.peersHold(l.without(8, 7, 6))
		l.held[1].Store(nil)
		l.start()
		time.Sleep(2 * askAgainAfter)
		require.Equal(t, []archive.Gap{{From: 6, To: 8}}, l.lostHeights(archive.Blocks))
		require.True(t, l.backfill.IsRefetching(), "the silent peer may have more")

		l.held[1].Store(l.without(8, 6))
		l.awaitRefetch()
		require.Equal(t, []archive.Gap{{From: 6, To: 6}, {From: 8, To: 8}}, l.lostHeights(archive.Blocks))

		l.held[2].Store(l.Archive)
		time.Sleep(2 * askAgainAfter)
		l.mustHave(1, archive.Blocks)
	})
}

func TestALostFileStaysOfUseWhenPeersGiveNothingTrue(t *testing.T) {
	spoilers := map[string]func([]byte) []byte{
		"they lack it": func([]byte) []byte { return nil },
		"they lie":     func(item []byte) []byte { item = slices.Clone(item); item[len(item)-1] ^= 1; return item },
	}
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
				_, putBack := l.withAFileLost()
				l.spoilOldBlocks = spoil
				l.start()
				l.awaitRefetch()
				time.Sleep(2 * askAgainAfter)
				require.Equal(t, []archive.Gap{{From: 5, To: 8}}, l.lostHeights(archive.Blocks))
				putBack()
				time.Sleep(time.Second)
				l.mustHaveAll(l.awaitWhole())
			})
		})
	}
}

func TestNothingIsFetchedAgainForAStoreThatIsNotMounted(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		folder, putBack := l.withAFileLost()
		putBack()
		l.start()
		l.awaitWhole()
		fills := l.newcomer.Fills()
		require.NoError(t, os.Rename(folder+"/blocks", folder+"/unmounted"))
		require.ErrorIs(t, l.newcomer.SurveyStore(t.Context()), coldstore.ErrUnavailable)
		time.Sleep(2 * askAgainAfter)
		require.False(t, l.backfill.IsRefetching())
		require.Equal(t, fills, l.newcomer.Fills())
		require.NoError(t, os.Rename(folder+"/unmounted", folder+"/blocks"))
		l.mustHaveAll(l.awaitWhole())
	})
}

func TestLostEndingsAreFetchedAgainOnlyAsTheyWere(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		folder, putBack := l.withAFileLost()
		putBack()
		peer := l.blocksFrom(1) // It has no terms, with which the endings would come too.
		l.peersHold(peer)
		large := func(b byte) map[unit.Height][]byte { return map[unit.Height][]byte{6: bytes.Repeat([]byte{b}, 1000)} }
		require.NoError(t, l.newcomer.FillEndings(large(1)))
		l.newcomer = l.moveToStore(l.newcomer, l.options, 9, 9)
		files, err := filepath.Glob(folder + "/endings/*")
		require.NoError(t, errors.Join(err, os.Remove(files[0]), l.newcomer.FillEndings(map[unit.Height][]byte{7: {0}})))
		l.newcomer = l.moveToStore(l.newcomer, l.options, 10, 10)
		require.NoError(t, errors.Join(l.newcomer.SurveyStore(t.Context()), peer.FillEndings(large(2))))
		l.start()
		l.awaitRefetch()
		require.Equal(t, []archive.Gap{{From: 6, To: 6}}, l.lostHeights(archive.Endings))

		require.NoError(t, peer.FillEndings(large(1)))
		time.Sleep(2 * askAgainAfter)
		item, err := l.newcomer.Export(archive.Endings, 6, nil)
		require.NoError(t, err)
		require.Equal(t, large(1)[6], item)
	})
}

func TestALostFileCountsNoMoreOnceAllOfItIsFetchedAgain(t *testing.T) {
	if knownbug.Open(t, 1655, "it still counts the file as lost") {
		return
	}
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.withAFileLost()
		l.start()
		l.awaitRefetch()
		require.Zero(t, l.newcomer.Usage().Lost, "it still counts the file as lost")
	})
}
