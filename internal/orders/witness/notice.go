package witness

// This file sees that no received cancel is left behind when the validators change, or when floors begin.
//
// A receipt from before the decree rests on validators, or on rules, that do not judge the blocks after its notice.
// Nearly always a block reads that cancel within a second. But a whole notice may go by in empty or cancel-only blocks,
// which floors do not bind. So its last block is bound, whatever its kind. Only a reset is not, since it leaves no quote.

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errNoCutInNotice = errors.New("floors begin with the next block, and no block of their notice has had a cut")

// checkNotice says why the block after head may not end a notice. The cut of an empty block is nil.
func (s *Service) checkNotice(head voter.Head, cut block.Cut) error {
	charters := head.State.Charters()
	pending := charters.Last()
	if pending <= charter.OfUpgrade || charters[pending].Height != head.Height+2 {
		return nil
	}
	if !hasFloors(head) {
		decreed := charters[pending].Height - charter.NoticeOf(&charters.TermsAt(head.Height).Rules)
		hasSeenCut := s.serving.Load() != nil && head.Height > max(decreed, unit.Height(s.firstHeight.Load()))+unit.Height(head.Idle)
		if cut == nil && !hasSeenCut && floor.Binds(charters.Protocol(pending)) {
			return errNoCutInNotice
		}
		return nil
	}
	if !charters[pending].ChangesSeats() {
		return nil
	}
	from := head.State.NextCut()
	if cut == nil {
		cut = from
	}
	floors := s.Lanes.FloorsBefore(pending)
	if origin, isShort := floor.Missed(floors, from, cut, false); isShort {
		return fmt.Errorf("the validators change with the next block, and none has read batch %d of lane %d", floors[origin].Number, origin)
	}
	return nil
}

// MayOfferEmpty reports whether this validator would vote for an empty block after its head.
func (s *Service) MayOfferEmpty() bool { return s.checkNotice(s.Head.Load(), nil) == nil }
