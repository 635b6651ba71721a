package history

// This file holds an index against the archive when it opens. An index may be ahead of the archive, after a crash or
// a restore. The blocks that only it has read are nearly always those that the archive gets next. But if the network
// has given them up, their fills never happened. So it answers nothing until the archive has confirmed them.
// An archive that has jumped over them confirms nothing before it has fetched them.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A bookmark is the last block that a part of the index has read.
type bookmark struct {
	height unit.Height
	time   unit.Time // of the last block up to there that is not empty
	root   unit.Hash // the ledger's at that height, or zero if that is not known
}

func (p *progress) bookmark() bookmark {
	if p.inHole() {
		return bookmark{height: max(p.holes[len(p.holes)-1].low, 1) - 1, time: p.time}
	}
	return bookmark{p.height, p.time, p.root}
}

// judgedKey holds the archive's LeaptTo as it was when the index was last confirmed.
var judgedKey = metaKey("judged")

// confirm returns once the archive has reached all that the index has read, and agrees with it.
// Nothing else may be changing the index.
func (x *Index) confirm(ctx context.Context) error {
	for {
		head := x.archive.Height()
		confirmed, err := x.isConfirmedAt(head)
		if err != nil {
			return err
		}
		x.unconfirmed.Store(!confirmed)
		if confirmed {
			return nil
		}
		_, err = awaitWithin(ctx, lookEvery, func(ctx context.Context) error { return x.archive.AwaitBlock(ctx, head+1) })
		if err != nil && !notKept(err) {
			return err
		}
	}
}

// isConfirmedAt reports whether the archive, up to a height, has all that the index has read. It returns errOtherChain
// as soon as the two differ, or once it is sure that they can never be compared.
func (x *Index) isConfirmedAt(head unit.Height) (bool, error) {
	isFetching := x.isFetching() // first, since the block may come at any moment
	marks := []bookmark{{height: x.values.sampled, time: x.values.time}}
	for _, s := range x.streams() {
		marks = append(marks, s.bookmark())
	}
	slices.SortFunc(marks, func(a, b bookmark) int { return cmp.Compare(a.height, b.height) })
	var lacking unit.Height // for the last mark, which speaks for all that is before it
	for _, mark := range marks {
		var err error
		if lacking, err = x.compare(mark, min(mark.height, head)); err != nil {
			return false, err
		}
	}
	if marks[len(marks)-1].height > head {
		return false, nil
	}
	leaptTo, leapErr := x.archive.LeaptTo()
	judged, err := x.get(judgedKey)
	verdict := wire.AppendUint(nil, leaptTo)
	switch err = cmp.Or(err, leapErr); {
	case err != nil || bytes.Equal(judged, verdict):
		return err == nil, err
	case lacking == 0 || lacking > leaptTo: // If it lacks the block, it has applied it and pruned it since.
		return true, x.db.Set(judgedKey, verdict, pebble.Sync)
	case isFetching && lacking >= x.archive.KeptFrom():
		return false, nil
	}
	return false, fmt.Errorf("%w, or may be: block %d, which would show it, cannot be had", errOtherChain, lacking)
}

// compare holds a bookmark against the archive's last block, up to a height, that is not empty. Blocks that replace
// given-up ones are made later than those, so the first of them already shows the difference.
// If it cannot tell, it returns the height of the block that it lacks.
func (x *Index) compare(mark bookmark, upTo unit.Height) (lacking unit.Height, err error) {
	for h := upTo; h > 0; h-- {
		r, err := x.archive.Block(h)
		if isMissing(err) {
			return h, nil
		} else if err != nil {
			return 0, err
		}
		if r.Empty() {
			continue
		}
		hasOtherRoot := upTo == mark.height && mark.root != unit.Hash{} && mark.root != r.Header.Ledger
		if r.Header.Time > mark.time || hasOtherRoot {
			return 0, fmt.Errorf("%w: block %d is not the one that it has read", errOtherChain, h)
		}
		break
	}
	return 0, nil
}
