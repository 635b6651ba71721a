package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
)

// withARecordLost starts a newcomer that has every block and nothing from the book. Its store lacks blocks 5 to 8
// until putBack, and no peer gives those truly.
func (l *loss) withARecordLost() (putBack func()) {
	_, putBack = l.withAFileLost()
	l.spoilOldBlocks = func([]byte) []byte { return nil }
	l.start()
	l.awaitWhole()
	require.False(l.t, l.has(archive.Endings, 6))
	return putBack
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
			require.NoError(t, l.newcomer.SetUnsettled(part, l.backfill.searchFor(part).unsettled)) // as a longer chain would have it
			noted, err := l.newcomer.SettledTo(part)
			require.NoError(t, err)
			require.Less(t, noted, uint64(5), "%v", part)
		}
		putBack()
		l.start()
		l.mustHaveAll(l.awaitWhole())
	})
}
