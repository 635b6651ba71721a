package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// jumpKey holds the height of the last Jump, which may have no record.
var jumpKey = []byte{metaSpace, 'j'}

// A Gap is the heights From to To, both included, that a Jump passed over. They
// are not kept until they are filled.
type Gap struct{ From, To unit.Height }

// Jump durably replaces the ledger by that of a later height. Afterwards the
// archive is fit only to be closed and opened again.
func (a *Archive) Jump(state *ledger.State, to unit.Height) error {
	return a.jump(state, to, func(*batch) {})
}

// Graft is Jump to the ledger of a copy. It also takes that copy's newest record, which the caller must have verified, and its steps.
func (a *Archive) Graft(state *ledger.State, newest *Record, steps []Step) error {
	own := a.Height()
	return a.jump(state, newest.Height, func(b *batch) {
		newest.put(b)
		for _, s := range steps {
			if own < s.Header.Height && s.Header.Height <= newest.Height {
				b.put(numbered(stepSpace, s.Header.Height), s.Append(nil))
			}
		}
	})
}

func (a *Archive) jump(state *ledger.State, to unit.Height, also func(*batch)) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	gap := Gap{a.Height() + 1, to}
	if gap.To < gap.From {
		return fmt.Errorf("archive: cannot jump back from height %d to %d", a.Height(), to)
	}
	if a.uncheckedTo >= gap.From {
		if err := a.dropOutcomesFrom(gap.From); err != nil {
			return err
		}
	}
	return a.ledgerStore.write(func(b *batch) {
		for _, record := range a.unsaved {
			record.put(b)
		}
		putLedger(b, nil, state)
		b.put(jumpKey, binary.AppendUvarint(nil, uint64(to)))
		gap.put(b)
		also(b)
	})
}

// LeaptTo is the height of the last Jump, or 0.
func (a *Archive) LeaptTo() (unit.Height, error) {
	value, err := a.ledgerStore.get(jumpKey)
	jumped, _ := binary.Uvarint(value)
	return unit.Height(jumped), err
}

// put deletes a gap that has closed.
func (g Gap) put(b *batch) {
	var to []byte
	if g.From <= g.To {
		to = binary.AppendUvarint(nil, uint64(g.To))
	}
	b.put(numbered(gapSpace, g.From), to)
}

// savedHeight is that of the saved ledger.
func (a *Archive) savedHeight() (unit.Height, error) {
	last, err := a.ledgerStore.lastHeight(blockSpace)
	if a.ledgerStore.isCopy { // Only its blocks are of use.
		return last, err
	}
	jumped, jumpErr := a.LeaptTo()
	return max(last, jumped), errors.Join(err, jumpErr)
}

// Gap returns the newest gap, unless there is none among the blocks to be kept.
func (a *Archive) Gap() (gap Gap, found bool, err error) { return a.GapUpTo(a.Height()) }

// GapUpTo is Gap for those that begin at or below a height.
func (a *Archive) GapUpTo(h unit.Height) (gap Gap, found bool, err error) {
	err = a.ledgerStore.scan(gapSpace, func(it *pebble.Iterator) {
		if it.SeekLT(numbered(gapSpace, h+1)) {
			to, _ := binary.Uvarint(it.Value())
			gap = Gap{heightOf(it.Key()), unit.Height(to)}
		}
	})
	return gap, gap.To >= a.keptFrom(a.Height()), err
}

// WholeFrom is the height from which the archive has every block. With books, it is also not below the oldest Book.
func (a *Archive) WholeFrom(books bool) (unit.Height, error) {
	oldest, blockErr := a.ledgerStore.nextHeight(blockSpace, 0)
	gap, _, gapErr := a.Gap()
	from := max(cmp.Or(oldest, a.Height()+1), gap.To+1)
	if !books {
		return from, errors.Join(blockErr, gapErr)
	}
	oldest, bookErr := a.bookStore.nextHeight(bookSpace, 0)
	return max(from, cmp.Or(oldest, a.Height()+1)), errors.Join(blockErr, gapErr, bookErr)
}

// HasRecordsAfter reports whether the record of every block above a height is here, with or without its transactions.
func (a *Archive) HasRecordsAfter(h unit.Height) (bool, error) {
	for top := a.Height(); top > h; {
		gap, _, err := a.GapUpTo(top)
		if err != nil {
			return false, err
		}
		if gap.To <= h {
			break
		}
		lacking, err := a.LackingRecord(uint64(max(gap.From, h+1)), uint64(gap.To))
		if err != nil || lacking != 0 {
			return false, err
		}
		top = gap.From - 1
	}
	if _, isRecent := a.blocks.held(h + 1); isRecent || h >= a.Height() {
		return true, nil
	}
	return a.holds(a.ledgerStore, numbered(blockSpace, h+1)) // Pruning leaves no gap.
}

// Fill stores records of a gap, whose heights go down one by one. What is left above and below them stays a gap.
// The caller must have verified them.
func (a *Archive) Fill(gap Gap, records []*Record) error {
	if len(records) == 0 {
		return nil
	}
	above := Gap{records[0].Height + 1, gap.To}
	below := Gap{gap.From, records[len(records)-1].Height - 1}
	return a.fill(a.ledgerStore, func(b *batch) {
		for _, record := range records {
			record.put(b)
		}
		if above.From <= above.To {
			above.put(b)
		}
		below.put(b)
	})
}

// fill writes something of the past that the archive had missed.
func (a *Archive) fill(s *store, items func(*batch)) error {
	defer a.fills.Add(1)
	return s.write(func(b *batch) {
		b.copiesSmall = a.hasStore // The gathering may have passed their heights.
		items(b)
	})
}

// Fills counts the times since the start that the archive has got blocks, terms or endings which it had missed.
func (a *Archive) Fills() uint64 { return a.fills.Load() }

// Encoded is a record in the form that DecodeRecord reads, or nil.
func (a *Archive) Encoded(h unit.Height) ([]byte, error) {
	if record, ok := a.blocks.held(h); ok {
		return record.encode(), nil
	}
	return a.ledgerStore.get(numbered(blockSpace, h))
}

// Matches reports whether r holds exactly what was done by the block of its
// height whose txs have that root.
func (r *Record) Matches(txsRoot []byte) bool {
	hasItsFills := r.Empty() || block.ListOf(merkle.Of(r.Fills)) == r.Header.Fills
	return hasItsFills && r.MatchesReceipt(txsRoot)
}

// MatchesReceipt is Matches for all of a record but its fills.
func (r *Record) MatchesReceipt(txsRoot []byte) bool {
	root := unit.Sum(nil)
	if !r.Empty() {
		if r.Header.Height != r.Height || block.ListOf(merkle.Of(r.Withdrawals)) != r.Header.Withdrawals {
			return false
		}
		if r.Index.Root() != r.Header.Ledger {
			return false
		}
		txs := [block.TxCount]unit.Hash{unit.Sum(r.RawHeader), r.Header.Body, r.CertificateHash}
		root = merkle.Build(len(txs), func(i int) unit.Hash { return merkle.Leaf(txs[i][:]) }).Root()
	}
	return bytes.Equal(root[:], txsRoot)
}

// keptFrom is the lowest height to keep when the chain is at head.
func (a *Archive) keptFrom(head unit.Height) unit.Height {
	if a.keepBlocks == 0 || head < a.keepBlocks {
		return 1
	}
	kept := a.keepBlocks
	if after := a.keptAfter.Load(); after != nil && *after < head && head-*after <= a.spareBlocks() {
		kept = max(kept, head-*after)
	}
	return head - kept + 1
}
