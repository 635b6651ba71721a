package follow

// This file gives an observer the batches of a committed block, from memory or from the disk.

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// mostEmptyBlocks bounds the search for the cut before a block, since anybody may ask for one.
const mostEmptyBlocks = 256

func (s *Server) serveBatches(c *call) error {
	height := unit.Height(c.number)
	for deadline := time.Now().Add(ownWait); ; {
		followed := s.BookHeight() >= height // first, since a book has the batches before it follows the block
		if checked, err := s.Source.Batches(height); err == nil {
			raws := batchesOf(checked)
			return c.replyLarge(maxFrameBytes, func() ([]byte, error) { return raws.Append(nil), nil })
		}
		if followed {
			return c.replyLarge(maxFrameBytes, func() ([]byte, error) { return s.savedBatches(height) })
		}
		if time.Now().After(deadline) || watch.Sleep(c.ctx, ownPoll) != nil {
			return errNotYet
		}
	}
}

// savedBatches is for an observer whose book began from a snapshot, or has been away.
func (s *Server) savedBatches(height unit.Height) ([]byte, error) {
	saved, err := s.loadBatches(height)
	if err != nil {
		return nil, errNotKept
	}
	raws := batchesOf(vouched(saved))
	return raws.Append(nil), nil
}

// loadBatches goes by the committed cuts, since the disk also has those that lost.
func (s *Server) loadBatches(height unit.Height) ([]*lane.Batch, error) {
	step, err := archive.FindStep(height, s.Archive.Step, s.Source.Txs)
	if err != nil || step == nil || s.Cuts == nil {
		return nil, errNotKept
	}
	for before := height - 1; before > 0 && height-before <= mostEmptyBlocks; before-- {
		previous, err := archive.FindStep(before, s.Archive.Step, s.Source.Txs)
		if err != nil {
			break
		} else if previous != nil {
			return s.Cuts.LoadBetween(height, previous.Cut, step.Cut)
		}
	}
	return s.Cuts.LoadTo(height, step.Cut)
}
