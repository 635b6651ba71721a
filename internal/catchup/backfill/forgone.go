package backfill

// This file keeps track of the items from the book that a search has given up, so that a rescue can seek them.

import (
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// forgo gives up a search's items of some heights, which go down.
func (b *Backfill) forgo(s *search, heights []uint64) error {
	if len(heights) > 0 {
		s.givenUp = max(s.givenUp, heights[0])
		b.rescue.isOwed = true
	}
	return b.archive.Forgo(s.part, heights)
}

// lackingFromBookUpTo is lackingUpTo for a part that comes from the book. An item can be lacking only if its search has
// given it up, or has yet to come by. After maxLooked heights, it returns the next that it would have looked at.
func (b *Backfill) lackingFromBookUpTo(s *search, top uint64) (lacking uint64, err error) {
	var settled []uint64 // those of the forgone that are no longer needed
	lacking, isProvable := top, true
	for looked := 0; ; looked++ {
		forgone, err := b.archive.LastForgone(s.part, lacking)
		if err != nil {
			return 0, err
		}
		if lacking <= s.soughtTo {
			lacking = forgone
		}
		if lacking == 0 || looked == maxLooked {
			break
		}
		need, err := b.needOf(s.part, unit.Height(lacking))
		if err != nil {
			return 0, err
		}
		if need == lacksItem {
			_, hashIsKnown := b.trueHash(s, lacking)
			isProvable = hashIsKnown || !isCheckedByHash(s.part)
			break
		}
		if forgone == lacking {
			settled = append(settled, forgone)
		}
		switch need {
		case tooOld:
			lacking = 0
		case lacksRecord:
			below, err := b.belowGap(lacking)
			if err != nil {
				return 0, err
			}
			lacking = max(below, min(forgone, lacking-1))
		default:
			lacking--
		}
	}
	if err := b.settle(s, settled, lacking); err != nil || !isProvable { // It is of protocol 1, as are all below it.
		return 0, err
	}
	return lacking, nil
}

// settle takes some heights, which go down, off the list of the forgone, and with them all that lie above floor.
func (b *Backfill) settle(s *search, heights []uint64, floor uint64) (err error) {
	if len(heights) == 0 {
		return nil
	}
	if s.part == archive.Statements { // The search for terms has passed over the blocks that lacked their outcomes.
		if err := b.archive.Forgo(archive.Terms, heights); err != nil {
			return err
		}
	}
	if err := b.archive.ClearForgone(s.part, floor+1, heights[0]); err != nil {
		return err
	}
	s.givenUp, err = b.archive.LastForgone(s.part, s.givenUp)
	return err
}
