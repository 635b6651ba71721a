package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
)

func TestABackfillIsUnfinishedUntilItHasLookedAtWhatTheBookSkipped(t *testing.T) {
	const bookBegan = 500
	if !(Status{Begun: true}).IsUnfinished(bookBegan) {
		t.Error("a backfill that has looked at no block is finished")
	}
	if (Status{Begun: true, LookedTo: bookBegan}).IsUnfinished(bookBegan) {
		t.Error("a backfill that has looked at all, and lacks nothing, is unfinished")
	}
}

// The book is fetched some blocks after a jump, by when all up to the jump may have been fetched.
func TestWhatTheBookSkipsLaterIsFetchedBeforeTheBackfillIsFinished(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.Archive)
		l.prepare = func(b *Backfill) { b.loaded.Height = pastBlocks / 2 }
		l.newcomer = l.blocksFrom(1)
		l.start()
		time.Sleep(askAgainAfter)
		require.True(t, l.has(archive.Endings, pastBlocks/2) && l.backfill.Status().IsUnfinished(pastBlocks+1))
		l.newcomer.PublishBook(pastBlocks+2, nil, nil, nil)
		l.mustHaveAll(l.awaitWhole())
	})
}
