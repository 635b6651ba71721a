package backfill

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

// withARecordLost starts a newcomer that has every block and nothing from the book. Its store lacks blocks 5 to 8 until putBack.
func (l *loss) withARecordLost() (putBack func()) {
	folder := l.t.TempDir()
	l.options.Store = coldtest.Adopt(coldstore.Folder(folder))
	require.NoError(l.t, l.newcomer.Close())
	l.newcomer = l.moveToStore(l.open(l.options), l.options, 5, 8)
	files, err := filepath.Glob(folder + "/blocks/*")
	require.NoError(l.t, errors.Join(err, os.Rename(files[0], folder+"/away")))
	l.newcomer = l.moveToStore(l.newcomer, l.options, 1, 4)
	l.peersHold(l.Archive)
	l.start()
	l.awaitWhole()
	require.False(l.t, l.has(archive.Endings, 6))
	return func() {
		require.NoError(l.t, errors.Join(os.Rename(folder+"/away", files[0]), l.newcomer.SurveyStore(l.t.Context())))
	}
}

func TestWhatWasPassedOverForALostRecordIsFetchedOnceThatIsBack(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.withARecordLost()()
		time.Sleep(time.Minute)
		l.mustHaveAll(l.awaitWhole())
	})
}

func TestTheDiskDoesNotCallAHeightWithALostRecordSought(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		putBack := l.withARecordLost()
		l.stop()
		for _, part := range []archive.Part{archive.Statements, archive.Terms, archive.Endings} {
			s := l.backfill.searchFor(part)
			s.toNote, s.top = s.soughtTo, s.soughtTo+noteEvery // as a longer chain would have it
			_, err := l.backfill.lookThroughHeights(s, s.soughtTo, false)
			noted, notedErr := l.newcomer.SoughtTo(part)
			require.NoError(t, errors.Join(err, notedErr))
			require.Less(t, noted, uint64(5), "%v", part)
		}
		putBack()
		l.start()
		l.mustHaveAll(l.awaitWhole())
	})
}
