package booksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

// The liars offer in turn, and the last names an anchor whose blocks this validator has pruned for good.
func TestLiarsPutOffAResetByOnlyTheTimeForOffersAndOneDownload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t)
		s.cfg.KeepBlocks = archive.KeptSteps
		s.cfg.Head.Store(voter.Head{Height: archive.KeptSteps + 1, State: s.cfg.Head.Load().State})
		s.Service = New(s.cfg)
		const chunks = 32
		large := s.copyOf(make([]byte, chunks*transfer.ChunkBytes))
		for from := time.Duration(0); from < 2*writingWait; from += 15 * time.Second {
			s.tease(from, large)
		}
		s.offer(0, large).anchor = 0
		require.Less(t, s.run(), noBooksWait+writingWait+longestTry(chunks)+copySlack)
		require.True(t, s.consented.Load())
	})
}

// The holder takes nearly all of its time to write the copy, so no reset would wait for a second try.
func TestALateDownloadOutlastsAStallOrARestartOfItsDonor(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t)
			d := s.offer(0, s.copyOf(s.anchorBook.Bytes(), nil, nil, nil))
			d.writes = writingWait
			if restarts {
				d.restarts = writingWait + copySlack*3/2
			} else {
				d.pace = copySlack * 3 / 2
			}
			s.run()
			require.True(t, s.hasBook() && !s.consented.Load(), "with a restart: %t", restarts)
		})
	}
}
