package backfill

// This file checks the items of a page, and stores those that are true.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// errRefused is wrapped by the error for an item that is not stored: it is false, or cannot be shown to be true.
var errRefused = errors.New("refused")

func refused(number uint64, why error) error {
	return fmt.Errorf("%w at %d: %w", errRefused, number, why)
}

// store keeps the items of a page, which go down from the number top, as far as the first that it refuses.
func (b *Backfill) store(ctx context.Context, s *search, top uint64, items page, from *lender) error {
	trace := b.tracedBy(ctx, from.fetch, s.part == archive.Receipts)
	if s.isOfLost {
		return b.storeAgain(s.part, unit.Height(top), items, trace)
	}
	switch s.part {
	case archive.Receipts:
		return b.storeReceipts(top, items, trace)
	case archive.Blocks, archive.Records:
		return b.storeBlocks(s.part, unit.Height(top), items, trace)
	default:
		return b.storeFromBooks(ctx, s.part, top, items, from.isBelieved)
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
			lie = refused(wanted, err)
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
	return record, checkCommit(b.verify, record, record.MatchesReceipt)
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
			lie = refused(uint64(height), err)
			break
		}
		records = append(records, record)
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
	record, err := CheckBlock(b.verify, part, h, item)
	if err != nil {
		return nil, err
	}
	return record, trace(record)
}

// CheckBlock decodes an item of Blocks or Records, and requires that its commit proves all of it.
func CheckBlock(verify Verify, part archive.Part, h unit.Height, item []byte) (*archive.Record, error) {
	record, err := archive.DecodeBlock(part, h, item)
	if err != nil {
		return nil, err
	}
	return record, checkCommit(verify, record, record.Matches)
}

// checkCommit requires that a quorum decided a record's block, and takes from the commit what no hash covers.
func checkCommit(verify Verify, record *archive.Record, matches func(txsRoot []byte) bool) error {
	d, txsRoot, err := verify(record.Commit)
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

// storeFromBooks writes a page's items at once.
func (b *Backfill) storeFromBooks(ctx context.Context, part archive.Part, top uint64, items page, areBelieved bool) (err error) {
	var first uint64 // the index of the first item of protocol 1
	for first < uint64(len(items)) && !b.Genesis.IsProtocol1(unit.Height(top-first)) {
		first++
	}
	vouched := sync.OnceValue(func() []unit.Hash {
		ctx, cancel := context.WithTimeout(ctx, pieceWait)
		defer cancel()
		return b.vouchedHashes(ctx, part, top-first, len(items)-int(first))
	})
	taken := map[unit.Height][]byte{}
	var unvouched error
	for i := 0; i < len(items) && err == nil; i++ {
		height, item := unit.Height(top)-unit.Height(i), items[i]
		var need need
		if need, err = b.needOf(part, height); need != lacksItem || len(item) == 0 {
			continue
		}
		if part == archive.Statements {
			err = b.storeStatements(height, item)
			continue
		}
		hash, isCommitted, readErr := b.archive.Digest(part, height)
		if !isCommitted && uint64(i) >= first {
			if hash = unit.Sum(item); !areBelieved {
				hash = vouched()[uint64(i)-first]
			}
		}
		switch {
		case readErr != nil:
			err = readErr
		case hash == unit.Hash{}:
			unvouched = refused(top, errUnvouched)
		case hash != unit.Sum(item):
			err = refused(uint64(height), errors.New("it has another hash"))
		default:
			taken[height] = item
		}
	}
	switch {
	case part == archive.Statements:
		return cmp.Or(b.archive.SyncBooks(), err) // The search for their terms looks on the disk.
	case len(taken) == 0:
		return cmp.Or(err, unvouched)
	case part == archive.Terms:
		return cmp.Or(b.storeTerms(taken), err, unvouched)
	}
	return cmp.Or(b.archive.FillEndings(taken), err, unvouched)
}

func (b *Backfill) storeStatements(height unit.Height, item []byte) error {
	record, err := b.archive.Block(height)
	if err == nil {
		err = b.archive.PublishFetched(record, item)
	}
	if errors.Is(err, archive.ErrFalseOutcomes) {
		return refused(uint64(height), err)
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

// storeAgain is store for what the cold store has lost. It passes over a page's other items.
func (b *Backfill) storeAgain(part archive.Part, top unit.Height, items page, trace ancestryCheck) (lie error) {
	var records []*archive.Record
	endings := map[unit.Height][]byte{}
	for i := 0; i < len(items) && len(items[i]) > 0 && lie == nil; i++ {
		h, item := top-unit.Height(i), items[i]
		switch lost, err := b.archive.LostUpTo(part, uint64(h)); {
		case err != nil:
			return err
		case lost.High != uint64(h):
		case part == archive.Blocks:
			if record, err := b.checkBlock(part, h, item, trace); err != nil {
				lie = refused(uint64(h), err)
			} else {
				records = append(records, record)
			}
		case ownHash(b.archive, part, uint64(h)) != unit.Sum(item):
			lie = refused(uint64(h), errors.New("it has another hash"))
		default:
			endings[h] = item
		}
	}
	if part == archive.Endings {
		return cmp.Or(b.archive.RefillEndings(endings), lie)
	}
	return cmp.Or(b.archive.RefillBlocks(records), lie)
}
