package history

// This file holds an index against the archive when it opens. An index may be ahead of the archive, after a crash or
// a restore. The blocks that only it has read are nearly always those that the archive gets next. But if the network
// has given them up, their fills never happened. So it answers nothing until the archive has confirmed them.

import (
	"context"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/unit"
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
		if err := x.archive.AwaitBlock(ctx, head+1); err != nil && !notKept(err) {
			return err
		}
	}
}

// isConfirmedAt reports whether the archive, up to a height, has all that the index has read.
// It returns errOtherChain as soon as the two differ.
func (x *Index) isConfirmedAt(head unit.Height) (bool, error) {
	marks := []bookmark{{height: x.values.sampled, time: x.values.time}}
	for _, s := range x.streams() {
		marks = append(marks, s.bookmark())
	}
	confirmed := true
	for _, mark := range marks {
		if err := x.compare(mark, min(mark.height, head)); err != nil {
			return false, err
		}
		confirmed = confirmed && mark.height <= head
	}
	return confirmed, nil
}

// compare holds a bookmark against the archive's last block, up to a height, that is not empty. Blocks that replace
// given-up ones are made later than those, so the first of them already shows the difference.
func (x *Index) compare(mark bookmark, upTo unit.Height) error {
	for h := upTo; h > 0; h-- {
		r, err := x.archive.Block(h)
		if notKept(err) {
			return nil
		} else if err != nil {
			return err
		}
		if r.Empty() {
			continue
		}
		hasOtherRoot := upTo == mark.height && mark.root != unit.Hash{} && mark.root != r.Header.Ledger
		if r.Header.Time > mark.time || hasOtherRoot {
			return fmt.Errorf("%w: block %d is not the one that it has read", errOtherChain, h)
		}
		return nil
	}
	return nil
}
