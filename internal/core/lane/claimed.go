package lane

// This file is what package floor needs of a Store.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// At is the batch with that tip, or nil if it is not held.
func (s *Store) At(origin unit.Validator, tip block.Tip) *Checked {
	return s.lanes[origin].byTip[tip].checked()
}

// Child is the first batch to have come that follows tip in its incarnation, or nil.
func (s *Store) Child(origin unit.Validator, tip block.Tip) *Checked {
	return s.lanes[origin].byParent[tip].checked()
}

func (e *entry) checked() *Checked {
	if e == nil {
		return nil
	}
	return &e.Checked
}

// SetPinned says whether a batch must stay until it is found below a committed cut, however crowded its lane gets.
func (s *Store) SetPinned(b *Batch, isPinned bool) {
	if e := s.lanes[b.Origin].byTip[b.Tip()]; e != nil {
		e.isPinned = isPinned
	}
}

// Chase is Walk for a stretch of one incarnation. It fails with ErrTooLarge once it has found more than so much work.
func (s *Store) Chase(stretch Want, limit Work) *Walk {
	w := &Walk{since: never, open: 1, work: MaxBlockWork - limit}
	t := &trail{walk: w, origin: stretch.Origin, from: stretch.From, to: stretch.To, next: stretch.To}
	w.trails = []*trail{t}
	s.advance(t)
	t.hasRoom = !w.Done() && s.makeRoom(s.lanes[t.origin])
	return w
}
