package archive

// This file judges a restored record whose signers have retired. Its commit proves nothing, so a later block must descend from it.

import (
	"errors"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Retirements is what a seating.Record knows of the blocks that retired keys could have signed.
type Retirements interface {
	Reached() unit.Height
	IsOutlived(unit.Height) bool
	Lineage() *handover.Lineage
}

// errStillTracing is treated as a slow cold store's error is: clients ask another node, and background work tries again.
var errStillTracing = fmt.Errorf("%w%.0w", refusal.Errorf(refusal.CatchingUp, "this node is still checking that restored block; ask another"), coldstore.ErrUnavailable)

// isAncestor is for an encoded record whose commit is good. It fails with handover.ErrUntraced if a header on the way is not here.
func (a *Archive) isAncestor(h unit.Height, encoded []byte) (bool, error) {
	if a.seats == nil || !a.seats.IsOutlived(h) {
		return true, nil
	}
	lineage, began := a.seats.Lineage(), time.Now()
	for from := lineage.Nearest(h); from > h; from = lineage.Nearest(h) {
		if time.Since(began) > ancestryTime {
			return false, errStillTracing
		}
		if err := a.extend(lineage, from); err != nil {
			return false, err
		}
	}
	record, err := DecodeRecord(h, encoded)
	return err == nil && lineage.Extend(record.Commit) == nil, nil
}

// extend gives a lineage the header of a height whose hash it knows. So that is read unchecked.
func (a *Archive) extend(lineage *handover.Lineage, h unit.Height) error {
	if record, isRecent := a.blocks.held(h); isRecent && lineage.Extend(record.Commit) == nil {
		return nil
	}
	for _, space := range []byte{headerSpace, receiptSpace, blockSpace} {
		header, err := a.ledgerStore.getUnchecked(numbered(space, h))
		if err != nil {
			return err
		}
		if record, err := DecodeRecord(h, header); err == nil && space != headerSpace {
			header = record.Commit
		}
		if header != nil && lineage.Extend(header) == nil {
			return nil
		}
	}
	return handover.ErrUntraced
}

func isUntraced(err error) bool { return errors.Is(err, handover.ErrUntraced) }
