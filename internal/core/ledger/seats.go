package ledger

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A seat has a lane from the block after the one that commits its decree, so that its prices and its readiness are on
// record by the time that it has any power. The lane closes when the seat retires, and keeps its place in every cut.

// lanes is how many the next cut has.
func (h *head) lanes() int { return len(h.charters.Newest().Validators) }

// NextCut is the cut of a next block that reads nothing. It is Cut, with any lanes that a decree has just added.
func (h *head) NextCut() block.Cut { return h.cut.Resized(h.lanes()) }

// hasOpenLane reports whether a seat may report in this block.
func (d *Draft) hasOpenLane(v unit.Validator) bool {
	return int(v) < d.parent.lanes() && !d.genesis.Validators.IsRetired(v)
}
