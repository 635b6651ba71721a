package seating

// This file judges the blocks that retired keys could have signed.
//
// A client ties those to a block of the sitting validators. A node ties them to its newest handover, since the sitting
// validators may need its vote before they can sign any. It has taken that handover's word for who they are in any case.

import (
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// IsOutlived reports whether a height's commit is no proof by itself.
func (r *Record) IsOutlived(height unit.Height) bool { return r.handovers.IsOutlived(height) }

// CheckAncestry is handover.Lineage.Check for an outlived height, and passes any other. Package backfill does the tracing.
func (r *Record) CheckAncestry(height unit.Height, hash []byte) error {
	if !r.IsOutlived(height) {
		return nil
	}
	return r.Lineage().Check(height, hash)
}

// Lineage is that of the newest handover, of which there must be one.
func (r *Record) Lineage() *handover.Lineage {
	r.tracing.Lock()
	defer r.tracing.Unlock()
	if last := r.Reached() - 1; r.lineage == nil || r.lineage.Anchor() != last {
		r.lineage = handover.NewLineage(r.handovers.LastHeader(last))
	}
	return r.lineage
}
