package booksync

import (
	"bufio"
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keepOwnAnchor leaves the besieged validator an anchor, as a copy of its disk would whose checkpoint is of no use.
func (s *siege) keepOwnAnchor() {
	r := &copyReader{bufio.NewReader(s.copyOf(s.anchorBook.Bytes()).Offered()[0].Contents()), s.cfg}
	anchor, err := r.certificate(s.cfg.Head.Load())
	s.check(err)
	state, err := statesync.LoadLedger(s.anchorLedger.Bytes(), s.cfg.Genesis)
	s.check(err)
	kept, err := s.cfg.Anchors.inherit(anchor)
	s.check(err)
	defer kept.close()
	_, err = bytes.NewReader(s.anchorBook.Bytes()).WriteTo(kept.book)
	s.check(errors.Join(err, kept.commit(state)))
}

func TestTheLastBookIsRebuiltFromItsOwnAnchor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t)
		s.keepOwnAnchor()
		s.run()
		require.True(t, s.hasBook() && !s.consented.Load())
	})
}

// The book's folder was copied after the blocks, and the anchor had been replaced meanwhile.
func TestTheLastBookIsRebuiltThoughItsAnchorIsNewerThanItsLedger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t)
		s.keepOwnAnchor()
		folder, later := s.cfg.Anchors, *s.cfg.Anchors.anchor()
		later.Height = siegeHead + 3
		s.check(errors.Join(folder.expect(later.Height), folder.adoptExpected(&later)))
		var err error
		s.cfg.Anchors, err = OpenAnchors(folder.dir, folder.cuts)
		s.check(err)
		s.Service = New(s.cfg)
		s.run()
		require.True(t, s.hasBook() && !s.consented.Load())
		require.EqualValues(t, siegeAnchor, s.copies.offer(s.cfg.Head.Load()).Anchor, "nobody could take its copy")
	})
}

// earlyCuts were copied before the last block was made.
type earlyCuts struct{ Cuts }

func (c earlyCuts) LoadBetween(height unit.Height, from, to block.Cut) ([]*lane.Batch, error) {
	if height == siegeHead {
		return nil, lane.ErrNotHeld
	}
	return c.Cuts.LoadBetween(height, from, to)
}

// This is the bound of bug 808: no backup is like this, but a plain copy of a running node's folders may be.
func TestATornCopyThatLacksABlocksBatchesEndsInAResetAndNoWrongBook(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t)
		s.keepOwnAnchor()
		s.cfg.Anchors.cuts = earlyCuts{s.cfg.Anchors.cuts}
		s.run()
		require.True(t, s.consented.Load())
		require.False(t, s.hasBook())
	})
}
