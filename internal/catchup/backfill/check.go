package backfill

// This file checks the items of a page, and stores those that are true.

import (
	"context"
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// errFalseHistory is wrapped by the error for an item that fails its check.
var errFalseHistory = errors.New("false history")

// falseItem is nil if the item has only yet to be traced. It is then asked for again.
func falseItem(number uint64, why error) error {
	if errors.Is(why, handover.ErrUntraced) {
		return nil
	}
	return fmt.Errorf("%w at %d: %w", errFalseHistory, number, why)
}

// store keeps the items of a page, which go down from the number top, as far as the first that is false.
func (b *Backfill) store(ctx context.Context, s *search, top uint64, items page, source pageSource) error {
	trace := b.tracedBy(ctx, source, s.part == archive.Receipts)
	switch s.part {
	case archive.Receipts:
		return b.storeReceipts(top, items, trace)
	case archive.Blocks, archive.Records:
		return b.storeBlocks(s.part, unit.Height(top), items, trace)
	default:
		return b.storeFromBooks(s, top, items)
	}
}

func (b *Backfill) storeReceipts(wanted uint64, items page, trace ancestryCheck) error {
	var records []*archive.Record
	var lie error
	for _, item := range items {
		if len(item) == 0 {
			break
		}
		record, err := b.checkReceipt(wanted, item)
		if err == nil {
			err = trace(record)
		}
		if err != nil {
			lie = falseItem(wanted, err)
			break
		}
		records = append(records, record)
		wanted = record.Withdrawals[0].Number - 1
	}
	if err := b.archive.FillReceipts(records); err != nil {
		return err
	}
	return lie
}

func (b *Backfill) checkReceipt(number uint64, item []byte) (*archive.Record, error) {
	record, err := archive.DecodeReceipt(item)
	if err != nil {
		return nil, err
	}
	withdrawals := record.Withdrawals
	if len(withdrawals) == 0 || number < withdrawals[0].Number || number > withdrawals[len(withdrawals)-1].Number {
		return nil, errors.New("it is of other withdrawals")
	}
	return record, b.checkCommit(record, record.MatchesReceipt)
}

func (b *Backfill) storeBlocks(part archive.Part, top unit.Height, items page, trace ancestryCheck) error {
	gap, found, err := b.archive.GapUpTo(top)
	if err != nil || !found {
		return err
	}
	var records []*archive.Record
	var lie error
	for i, item := range items {
		if len(item) == 0 {
			break
		}
		height := top - unit.Height(i)
		record, err := archive.DecodeBlock(part, height, item)
		if err == nil {
			err = b.checkCommit(record, record.Matches)
		}
		if err == nil {
			err = trace(record)
		}
		if err != nil {
			lie = falseItem(uint64(height), err)
			break
		}
		records = append(records, record)
	}
	if err := b.reopenFor(records); err != nil {
		return err
	}
	if part == archive.Records {
		err = b.archive.FillRecords(records)
	} else {
		err = b.archive.Fill(gap, records)
	}
	if err != nil {
		return err
	}
	return lie
}

// checkCommit requires that a quorum decided a record's block, and takes from the commit what no hash covers.
func (b *Backfill) checkCommit(record *archive.Record, matches func(txsRoot []byte) bool) error {
	d, txsRoot, err := b.verify(record.Commit)
	if err != nil {
		return err
	}
	if unit.Height(d.Height) != record.Height || !matches(txsRoot) {
		return errors.New("it is not what its commit proves")
	}
	record.Proposer, record.Time, record.Commit = unit.Validator(d.Proposer), unit.TimeOf(d.Time), d.Commit
	if !record.Empty() {
		record.Time = record.Header.Time
	}
	return nil
}

func (b *Backfill) storeFromBooks(s *search, top uint64, items page) (lie error) {
	endings := map[unit.Height][]byte{}
	for i, item := range items {
		number := top - uint64(i)
		height := unit.Height(number)
		need, err := b.needOf(s.part, height)
		if err != nil {
			return err
		}
		if len(item) == 0 || need != lacksItem {
			continue
		}
		hash, hashIsKnown := b.trueHash(s, number)
		if isCheckedByHash(s.part) && !hashIsKnown {
			continue
		}
		if hashIsKnown && unit.Sum(item) != hash {
			lie = falseItem(number, errors.New("it has another hash"))
			break
		}
		if s.part == archive.Endings {
			endings[height] = item
			continue
		}
		err = b.storeOutcomes(s.part, height, item)
		if errors.Is(err, archive.ErrFalseOutcomes) {
			return falseItem(number, err)
		} else if err != nil {
			return err
		}
	}
	if err := b.archive.FillEndings(endings); err != nil {
		return err
	}
	return lie
}

func (b *Backfill) storeOutcomes(part archive.Part, height unit.Height, item []byte) error {
	record, err := b.archive.Block(height)
	if err == nil && part == archive.Statements {
		err = b.archive.PublishFetched(record, item)
	} else if err == nil {
		err = b.archive.FillTerms(record, item)
	}
	if _, pruned := errors.AsType[*archive.NotKeptError](err); pruned || errors.Is(err, archive.ErrNotYet) {
		return nil // It has grown too old meanwhile.
	}
	return err
}
