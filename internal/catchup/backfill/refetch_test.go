package backfill

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withAFileLost gives the newcomer blocks 1 to 8 in a store that has lost 5 to 8, and knows it. It returns the store's folder.
func (l *loss) withAFileLost() (folder string, putBack func()) {
	folder = l.t.TempDir()
	l.options.Store = coldtest.Adopt(coldstore.Folder(folder))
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

// isRefetching is what keeps a node from being ready.
func (l *loss) isRefetching() bool { return l.newcomer.Usage().Lost > l.backfill.Status().LostInVain }

func (l *loss) awaitRefetch() {
	require.Eventually(l.t, func() bool { return !l.isRefetching() }, 5*time.Minute, 10*time.Millisecond)
}

func (l *loss) lostHeights(part archive.Part) (heights []unit.Height) {
	for h := range unit.Height(pastBlocks + 2) {
		lost, err := l.newcomer.LostUpTo(part, uint64(h))
		require.NoError(l.t, err)
		if h > 0 && lost.High == uint64(h) {
			heights = append(heights, h)
		}
	}
	return heights
}

func TestANodeFetchesAgainWhatItsStoreHasLost(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.withAFileLost()
		l.start()
		require.True(t, l.isRefetching())
		l.awaitRefetch()
		_, err := l.newcomer.Block(6)
		require.NoError(t, err, "it does not fetch block 6, which its peers have")
		time.Sleep(time.Second)
		l.mustHaveAll(l.awaitWhole())

		l.stop()
		require.NoError(t, l.newcomer.Close())
		l.newcomer = l.open(l.options)
		require.NoError(t, l.newcomer.SurveyStore(t.Context()))
		require.Zero(t, l.newcomer.Usage().Lost, "it still counts the file as lost")
		l.mustHave(1, archive.Blocks)
	})
}

// This is what broke the first fix. The store was only a half-made copy, and the true one is then put back in its place.
func TestTheOldFileServesIfTheStoreLosesTheNewOne(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		folder, putBack := l.withAFileLost()
		older, _ := filepath.Glob(folder + "/blocks/*")
		l.start()
		l.awaitRefetch()
		l.stop()
		l.newcomer = l.moveToStore(l.newcomer, l.options, 1, 0)
		files, _ := filepath.Glob(folder + "/blocks/*")
		require.Greater(t, len(files), len(older))
		for _, file := range slices.DeleteFunc(files, func(file string) bool { return slices.Contains(older, file) }) {
			require.NoError(t, os.Remove(file))
		}
		putBack()
		for h := uint64(1); h <= 8; h++ {
			require.True(t, l.has(archive.Blocks, h), "block %d", h)
		}
	})
}

func TestALostBlockIsTakenFromWhicheverPeerHasIt(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.withAFileLost()
		l.peersHold(l.without(8, 7, 6))
		l.held[1].Store(nil)
		l.start()
		time.Sleep(2 * askAgainAfter)
		require.Equal(t, []unit.Height{6, 7, 8}, l.lostHeights(archive.Blocks))
		require.True(t, l.isRefetching(), "the silent peer may have more")

		l.held[1].Store(l.without(7, 6))
		l.awaitRefetch()
		require.Equal(t, []unit.Height{6, 7}, l.lostHeights(archive.Blocks))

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
				require.Equal(t, []unit.Height{5, 6, 7, 8}, l.lostHeights(archive.Blocks))
				require.False(t, l.backfill.Status().IsGaining(0), "it would not vote")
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
		require.NoError(t, errors.Join(os.Rename(folder, folder+"-away"), os.Mkdir(folder, 0o700)))
		require.ErrorIs(t, l.newcomer.SurveyStore(t.Context()), coldstore.ErrUnavailable)
		time.Sleep(2 * askAgainAfter)
		require.False(t, l.isRefetching())
		require.Equal(t, fills, l.newcomer.Fills())
		require.NoError(t, errors.Join(os.Remove(folder), os.Rename(folder+"-away", folder)))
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
		require.NoError(t, errors.Join(err, os.Remove(files[0]), l.newcomer.SurveyStore(t.Context()), peer.FillEndings(large(2))))
		l.start()
		l.awaitRefetch()
		require.Equal(t, []unit.Height{6}, l.lostHeights(archive.Endings))

		require.NoError(t, peer.FillEndings(large(1)))
		time.Sleep(2 * askAgainAfter)
		item, err := l.newcomer.Export(archive.Endings, 6, nil)
		require.NoError(t, err)
		require.Equal(t, large(1)[6], item)
	})
}
