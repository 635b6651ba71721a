package backfill

// This file saves the fills of blocks that no peer has whole. That can follow a restore from a validator's archive,
// which has no transactions. A commit proves its block's record without them, so the record is taken alone.
//
// The block stays in its gap. So the node goes on asking for all of it, reports it as gone, and offers only the record.

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
)

// goneUpTo is the number up to which every peer has said that it has none of the items that a search lacks, or else 0.
func (s *search) goneUpTo() uint64 {
	if s.goneSince.IsZero() || s.isSweeping() {
		return 0
	}
	return s.next
}

// lookForRecords sweeps the peers for the records of the blocks that are gone. If some are still lacking after that,
// it sweeps again from time to time, since a peer may be given a copy that has them.
func (b *Backfill) lookForRecords(s *search, goneUpTo uint64) (ready bool, err error) {
	if goneUpTo == 0 {
		s.forgetFailures()
		return false, nil
	}
	if s.isSweeping() {
		return true, nil
	}
	if s.sweep != nil { // It has just ended.
		s.sweep = nil
		s.goneSince = time.Now()
	}
	if !s.goneSince.IsZero() && time.Since(s.goneSince) <= b.askAgainAfter {
		return false, nil
	}
	_, lacking, err := b.lackingRecordsUpTo(goneUpTo)
	b.beginSweep(s, lacking)
	return s.isSweeping(), err
}

// lackingRecordsUpTo is lackingUpTo for records. Only a block in a gap can lack one.
func (b *Backfill) lackingRecordsUpTo(top uint64) (first, last uint64, err error) {
	for {
		first, last, err = b.lackingUpTo(archive.Blocks, top)
		if err != nil || last == 0 {
			return 0, 0, err
		}
		last, err = b.archive.LackingRecord(first, last)
		if err != nil || last != 0 {
			return first, last, err
		}
		top = first - 1
	}
}
