package backfill

// This file checks the items of a page, and stores those that are true.

import (
	"cmp"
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
	if s.isRefetch {
		return b.storeAgain(s.part, unit.Height(top), items, trace)
	}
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
		record, err := b.checkBlock(part, height, item, trace)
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

func (b *Backfill) checkBlock(part archive.Part, h unit.Height, item []byte, trace ancestryCheck) (*archive.Record, error) {
	record, err := archive.DecodeBlock(part, h, item)
	if err != nil {
		return nil, err
	}
	if err := b.checkCommit(record, record.Matches); err != nil {
		return nil, err
	}
	return record, trace(record)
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

// storeFromBooks writes a page's terms or endings at once. The archive gathers its writes of statements by itself.
func (b *Backfill) storeFromBooks(s *search, top uint64, items page) (err error) {
	taken := map[unit.Height][]byte{}
	for i := 0; i < len(items) && err == nil; i++ {
		height := unit.Height(top) - unit.Height(i)
		var isWanted bool
		if isWanted, err = b.checkFromBook(s, height, items[i]); isWanted && s.part == archive.Statements {
			err = b.storeStatements(height, items[i])
		} else if isWanted {
			taken[height] = items[i]
		}
	}
	switch {
	case len(taken) == 0:
		return err
	case s.part == archive.Terms:
		return cmp.Or(b.storeTerms(taken), err)
	}
	return cmp.Or(b.archive.FillEndings(taken), err)
}

// checkFromBook reports whether an item is lacking, and has the true hash if its part is checked by that.
func (b *Backfill) checkFromBook(s *search, height unit.Height, item []byte) (isWanted bool, err error) {
	need, err := b.needOf(s.part, height)
	if err != nil || len(item) == 0 || need != lacksItem {
		return false, err
	}
	hash, hashIsKnown := b.trueHash(s, uint64(height))
	if hashIsKnown && unit.Sum(item) != hash {
		return false, falseItem(uint64(height), errors.New("it has another hash"))
	}
	return hashIsKnown || !isCheckedByHash(s.part), nil
}

func (b *Backfill) storeStatements(height unit.Height, item []byte) error {
	record, err := b.archive.Block(height)
	if err == nil {
		err = b.archive.PublishFetched(record, item)
	}
	if errors.Is(err, archive.ErrFalseOutcomes) {
		return falseItem(uint64(height), err)
	}
	if archive.IsNotHere(err) {
		return nil // It has grown too old meanwhile.
	}
	return err
}

func (b *Backfill) storeTerms(items map[unit.Height][]byte) error {
	byRecord := map[*archive.Record][]byte{}
	for height, item := range items {
		if record, err := b.archive.Block(height); err == nil {
			byRecord[record] = item
		} else if !archive.IsNotHere(err) {
			return err
		}
	}
	return b.archive.FillTerms(byRecord)
}
