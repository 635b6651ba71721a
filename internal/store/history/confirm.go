package history

// This file holds an index against the archive when it opens. An index may be ahead of the archive, after a crash or
// a restore. The blocks that only it has read are nearly always those that the archive gets next. But if the network
// has given them up, their fills never happened. So it answers nothing until the archive has confirmed them.
// An archive that has jumped over them confirms nothing before it has fetched them. If it never will, the peers are asked.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/block"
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

// bookmarks lists them by height.
func (x *Index) bookmarks() []bookmark {
	marks := []bookmark{{height: x.values.sampled, time: x.values.time}}
	for _, s := range x.streams() {
		marks = append(marks, s.bookmark())
	}
	slices.SortStableFunc(marks, func(a, b bookmark) int { return cmp.Compare(a.height, b.height) })
	return marks
}

func (x *Index) lastBookmark() bookmark {
	marks := x.bookmarks()
	return marks[len(marks)-1]
}

// check holds m against the chain's own bookmark of that height or a lower one. Blocks that replace
// given-up ones are made later than those, so the first of them already shows the difference.
func (m bookmark) check(chain bookmark) error {
	hasOtherRoot := chain.height == m.height && m.root != unit.Hash{} && chain.root != unit.Hash{} && m.root != chain.root
	if chain.time > m.time || hasOtherRoot {
		return fmt.Errorf("%w: the blocks up to %d are not those that it has read", errOtherChain, chain.height)
	}
	return nil
}

// Append encodes m.
func (m *bookmark) Append(b []byte) []byte {
	return append(wire.AppendInt(wire.AppendUint(b, m.height), m.time), m.root[:]...)
}

// Read decodes m.
func (m *bookmark) Read(r *wire.Reader) {
	m.height, m.time = wire.Uint[unit.Height](r), wire.Int[unit.Time](r)
	r.Fill(m.root[:])
}

// confirmTries is how often the peers are asked about a bookmark. They may be out of reach for a moment after a jump.
const confirmTries = 12

var errCannotCompare = fmt.Errorf("%w, or may be", errOtherChain)

// judgedKey holds the archive's LeaptTo as it was when the index was last confirmed.
var judgedKey = metaKey("judged")

// confirm returns once the archive has reached all that the index has read, and agrees with it.
// Nothing else may be changing the index.
func (x *Index) confirm(ctx context.Context) error {
	for {
		head := x.archive.Height()
		confirmed, err := x.isConfirmedAt(head)
		if errors.Is(err, errCannotCompare) && x.options.AskPeers != nil {
			confirmed, err = true, x.confirmByPeers(ctx, err)
		}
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
	marks := x.bookmarks()
	var lacking unit.Height // for the last mark, which speaks for all that is before it
	for _, mark := range marks {
		chain, missing, err := x.archivedBookmark(min(mark.height, head))
		if errors.Is(err, coldstore.ErrUnavailable) && mark.height < marks[len(marks)-1].height {
			continue // as if its block had been pruned
		}
		if err = cmp.Or(err, mark.check(chain)); err != nil {
			return false, err
		}
		lacking = missing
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
	return false, fmt.Errorf("%w: block %d, which would show it, cannot be had", errCannotCompare, lacking)
}

// confirmByPeers returns nil if the peers' archives agree with the index. If they cannot tell, the doubt stands.
func (x *Index) confirmByPeers(ctx context.Context, doubt error) error {
	last := x.lastBookmark()
	for range confirmTries {
		answer, _ := x.options.AskPeers(ctx, wire.AppendUint([]byte{block.AboutBookmark}, last.height))
		if chain, err := wire.Decode[bookmark](answer); err == nil {
			leaptTo, err := x.archive.LeaptTo()
			if err = cmp.Or(err, last.check(*chain)); err != nil {
				return err
			}
			return x.db.Set(judgedKey, wire.AppendUint(nil, leaptTo), pebble.Sync)
		}
		if err := watch.Sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
	return doubt
}

// archivedBookmark is that of a stream which has read the archive up to a height.
// If the archive cannot tell, the bookmark is zero, and it returns the height of the block that it lacks.
func (x *Index) archivedBookmark(upTo unit.Height) (_ bookmark, lacking unit.Height, err error) {
	for h := upTo; h > 0; h-- {
		r, err := x.archive.Block(h)
		switch {
		case isMissing(err):
			return bookmark{}, h, nil
		case err != nil:
			return bookmark{}, 0, err
		case !r.Empty():
			return bookmark{upTo, r.Header.Time, r.Header.Ledger}, 0, nil
		}
	}
	return bookmark{height: upTo}, 0, nil
}
