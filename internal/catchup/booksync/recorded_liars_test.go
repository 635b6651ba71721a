package booksync

// These tests ask of an anchor that the ledger records what many_liars_test.go and owncopy_test.go ask of a signed one.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// unsignedCopy has the true book, and those sections of batches.
func (s *stallOverRetirement) unsignedCopy(batches ...[]byte) *transfer.Shelf {
	return s.copySignedBy(0, -1, s.trueBook, batches...)
}

// longCopy is true but for its last section, which takes so many chunks.
func (s *stallOverRetirement) longCopy(chunks int) *transfer.Shelf {
	return s.unsignedCopy(s.batches[0], s.batches[1], make([]byte, chunks*transfer.ChunkBytes))
}

func TestManyLiarsWithARecordedAnchorPutOffAResetForNoLongerThanTwo(t *testing.T) {
	const chunks = 8
	for _, liars := range []int{siegeLiars, 2} {
		bubble.Test(t, func(t *testing.T) {
			s := newStallOverRetirement(t)
			large := s.longCopy(chunks)
			for range liars {
				s.tease(0, large)
			}
			took := s.run()
			require.GreaterOrEqual(t, took, copyTries*copySlack, "%d liars", liars)
			require.LessOrEqual(t, took, (1+copyTries)*longestTry(chunks), "%d liars", liars)
		})
	}
}

func TestASlowHonestCopyOfARecordedAnchorIsTakenAmongLiars(t *testing.T) {
	const chunks = 8
	bubble.Test(t, func(t *testing.T) {
		s := newStallOverRetirement(t)
		large := s.longCopy(chunks)
		for range siegeLiars - 2 {
			s.tease(0, large)
		}
		for i, pace := range []time.Duration{copyPace * 9 / 10, 2 * time.Second} {
			spoilt := slices.Clone(s.batches)
			spoilt[1-i] = wire.AppendBytes(nil, []byte("not a batch"))
			s.offer(time.Second, s.unsignedCopy(spoilt...)).pace = pace
		}
		s.offer(2*time.Second, s.unsignedCopy(s.batches...)).pace = copySlack - peering.AskEvery
		require.LessOrEqual(t, s.run(), longestTry(chunks)+longestTry(1))
		s.requireTrueBook()
	})
}

// The validator has taken a copy, and starts again with only that anchor and its batches.
func TestTheLastBookIsRebuiltFromItsOwnRecordedAnchor(t *testing.T) {
	for name, hasLaterAnchor := range map[string]bool{"alone": false, "beside one that is newer than its ledger": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newStallOverRetirement(t)
				s.offer(0, s.unsignedCopy(s.batches...))
				s.run()
				folder, head := s.cfg.Anchors, s.cfg.Head.Load()
				if hasLaterAnchor {
					later := *folder.anchor()
					later.Height = head.Height + 3
					s.check(folder.expect(later.Height))
					s.check(folder.adoptExpected(&later))
				}

				var err error
				s.cfg.Anchors, err = OpenAnchors(folder.dir, folder.cuts)
				s.check(err)
				s.loseBook()
				clear(s.donors)
				require.False(t, s.hasBook())
				s.run()
				s.requireTrueBook()
				require.EqualValues(t, siegeAnchor, s.copies.offer(head).Anchor, "nobody could take its copy")
			})
		})
	}
}
