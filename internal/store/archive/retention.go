package archive

// This file drops old blocks, and finds out at a start what has been dropped or lost and is now to be kept.

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// pruneEvery is how many blocks are dropped at a time.
const pruneEvery = 16

var (
	// prunedKey holds the greatest height that has been dropped since the last start.
	prunedKey = []byte{metaSpace, 'p'}
	// retentionKey holds how many blocks, and how long outcomes, were to be kept at the last start.
	retentionKey = []byte{metaSpace, 'k'}
	// doubtedKey holds the height from which any block may lack its transactions, until those blocks have been looked through.
	doubtedKey = []byte{metaSpace, 'd'}
)

// PausePruningWhile keeps all blocks and outcomes for as long as needed reports true. It replaces any earlier call.
func (a *Archive) PausePruningWhile(needed func() bool) { a.pruningPaused.Store(&needed) }

func (a *Archive) mayPrune() bool {
	needed := a.pruningPaused.Load()
	return needed == nil || !(*needed)()
}

// leastGrace is the least number of blocks for which HoldBlocks lasts.
const leastGrace = 256

// HoldBlocks has Save prune no block until ReleaseBlocks, or for an eighth of KeepBlocks at most,
// so that a holder which is stuck cannot fill the disk.
func (a *Archive) HoldBlocks() {
	a.heldUntil.Store(uint64(a.Height() + max(a.keepBlocks/8, leastGrace)))
}

// ReleaseBlocks ends HoldBlocks.
func (a *Archive) ReleaseBlocks() { a.heldUntil.Store(0) }

// pruneBlocks adds to a batch the dropping of old blocks, if that is due at this height.
func (a *Archive) pruneBlocks(b *batch, head unit.Height) {
	from := a.keptFrom(head)
	if from == 1 || head%pruneEvery != 0 || uint64(head) < a.heldUntil.Load() || !a.mayPrune() {
		return
	}
	for _, space := range []byte{blockSpace, txsSpace, notesSpace} {
		b.deleteRange([]byte{space}, numbered(space, from))
	}
	a.pruneSpares(b, head)
	a.prunedTo = max(a.prunedTo, from-1) // KeepAfter can lower from.
	b.put(prunedKey, binary.AppendUvarint(nil, uint64(a.prunedTo)))
}

// reviewRetention lets the backfill see what this start is to keep and the disk no longer has.
func (a *Archive) reviewRetention() error {
	return errors.Join(a.makeGapOfPruned(), a.reopenSearches())
}

// makeGapOfPruned makes one gap of the blocks that were dropped, and of the gaps among them.
// It is filled only if KeepBlocks has been raised, as no gap is below the blocks that are to be kept.
func (a *Archive) makeGapOfPruned() error {
	value, err := a.ledgerStore.get(prunedKey)
	if err != nil || value == nil {
		return err
	}
	last, _ := binary.Uvarint(value)
	pruned := unit.Height(last)
	gap := Gap{1, pruned}
	err = a.ledgerStore.scan(gapSpace, func(it *pebble.Iterator) {
		if it.SeekLT(numbered(gapSpace, pruned+1)) {
			to, _ := binary.Uvarint(it.Value())
			gap.To = max(gap.To, unit.Height(to))
		}
	})
	if err != nil {
		return err
	}
	return a.ledgerStore.write(func(b *batch) {
		b.deleteRange([]byte{gapSpace}, numbered(gapSpace, pruned+1))
		gap.put(b)
		b.put(prunedKey, nil)
	})
}

// DoubtTxsFrom has MakeGapOfLacking look at every block from a height on, even after a restart.
func (a *Archive) DoubtTxsFrom(h unit.Height) error {
	earlier, err := a.doubtedFrom()
	if err != nil {
		return err
	}
	from := min(h, earlier)
	return a.ledgerStore.write(func(b *batch) { b.put(doubtedKey, binary.AppendUvarint(nil, uint64(from))) })
}

// noDoubt is above every height.
const noDoubt = unit.Height(math.MaxUint64)

func (a *Archive) doubtedFrom() (unit.Height, error) {
	value, err := a.ledgerStore.get(doubtedKey)
	if err != nil || value == nil {
		return noDoubt, err
	}
	from, _ := binary.Uvarint(value)
	return unit.Height(from), nil
}

// MakeGapOfLacking makes gaps of the blocks that are to be kept, and whose transactions are not. A validator's engine
// keeps those. It can have pruned more than the archive when KeepBlocks is raised, so the oldest blocks are always
// looked at. After a restore it can lack later ones too, and so those in doubt are looked at as well.
func (a *Archive) MakeGapOfLacking(ctx context.Context, lacksTxs func(unit.Height) bool) error {
	doubted, err := a.doubtedFrom()
	if err != nil {
		return err
	}
	last := a.Height()
	for from := a.KeptFrom(); from <= last; {
		lacking, end, err := a.lackingRun(ctx, from, lacksTxs)
		if err == nil && lacking.From <= lacking.To {
			err = a.ledgerStore.write(lacking.put)
		}
		if err != nil {
			return err
		}
		gap, found, err := a.GapUpTo(end)
		if err != nil {
			return err
		}
		if found && end <= gap.To {
			from = gap.To + 1
		} else {
			from = max(end+1, doubted)
		}
	}
	if doubted == noDoubt {
		return nil
	}
	return a.ledgerStore.write(func(b *batch) { b.put(doubtedKey, nil) })
}

// lackingRun returns the blocks from a height on that lack their transactions. It also returns the height at which it
// stopped, which is that of a whole block, of one that is not here, or of one in a gap.
func (a *Archive) lackingRun(ctx context.Context, from unit.Height, lacksTxs func(unit.Height) bool) (lacking Gap, end unit.Height, err error) {
	lacking = Gap{from, from - 1}
	for h := from; ; h++ {
		if err := ctx.Err(); err != nil {
			return lacking, h, err
		}
		gap, found, err := a.GapUpTo(h)
		if err != nil || found && h <= gap.To {
			return lacking, h, err
		}
		record, err := a.Block(h)
		_, notKept := errors.AsType[*NotKeptError](err)
		switch {
		case notKept, errors.Is(err, ErrNotYet):
			return lacking, h, nil
		case errors.Is(err, coldstore.ErrLost):
			lacking.To = h
		case err != nil:
			return lacking, h, err
		case record.Empty():
		case lacksTxs(h):
			lacking.To = h
		default:
			return lacking, h, nil
		}
	}
}

// reopenSearches adds to what is Unsettled of the parts that come from the book. It goes back to the beginning
// if more is to be kept than at the last start, and to the end of the books' store if that has lost its newest writes.
func (a *Archive) reopenSearches() error {
	blocks := a.keepBlocks
	if blocks == 0 {
		blocks = math.MaxUint64
	}
	before, err := a.ledgerStore.get(retentionKey)
	if err != nil {
		return err
	}
	r := wire.NewReader(before)
	blocksBefore := wire.Uint[unit.Height](r)
	outcomesBefore := wire.Int[time.Duration](r)
	limit := uint64(a.BookHeight())
	if blocks > blocksBefore || a.keepOutcomes > outcomesBefore {
		limit = 0
	}
	for part := Statements; part <= Endings; part++ {
		unsettled, err := a.Unsettled(part)
		if err == nil && unsettled[len(unsettled)-1].Low > limit+1 {
			err = a.SetUnsettled(part, append(unsettled.Within(Span{1, limit}), Span{limit + 1, math.MaxInt64}))
		}
		if err != nil {
			return err
		}
	}
	if blocks == blocksBefore && a.keepOutcomes == outcomesBefore {
		return nil
	}
	return a.ledgerStore.write(func(b *batch) { b.put(retentionKey, wire.AppendInt(wire.AppendUint(nil, blocks), a.keepOutcomes)) })
}
