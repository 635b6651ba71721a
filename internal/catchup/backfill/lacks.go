package backfill

// This file finds the items that the archive should have and lacks.

import (
	"errors"
	"math"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// noteEvery is how many heights are settled between two notes of them on the disk.
	noteEvery = 1024
	// maxLooked bounds how many heights are looked at in the archive before other work has a turn.
	maxLooked = 4096
)

// errStillLooking says that maxLooked has been reached. The next call goes on from there.
var errStillLooking = errors.New("there are more heights to look at")

// A search is for the items of one part that have never been here, or for those that the cold store has lost.
type search struct {
	part     archive.Part
	isOfLost bool

	// unsettled has every number whose item may be lacking. One leaves it once the item is here, or is not needed.
	unsettled archive.Spans
	unnoted   int // how many have left it since it was last noted on the disk

	lacking    uint64         // the highest that the last look has found, or 0
	turn       unit.Validator // the peer that was asked last
	restsUntil time.Time

	// inVainAt is what lacking was when a whole round last gained nothing. verdict holds for as long as it is the same.
	inVainAt uint64
	verdict  verdict
}

// newSearches lists each after those on which it builds.
func newSearches() (all []*search) {
	for _, part := range []archive.Part{archive.Blocks, archive.Records, archive.Receipts, archive.Statements, archive.Terms, archive.Endings} {
		all = append(all, &search{part: part, unsettled: archive.Everything()})
	}
	return append(all, &search{part: archive.Blocks, isOfLost: true}, &search{part: archive.Endings, isOfLost: true})
}

func comesFromTheBook(part archive.Part) bool {
	return part == archive.Statements || part == archive.Terms || part == archive.Endings
}

// isNoted reports whether the disk keeps what a search has settled. The others find their items with no long look.
func (s *search) isNoted() bool {
	return !s.isOfLost && (s.part == archive.Receipts || comesFromTheBook(s.part))
}

func (b *Backfill) loadSearches() (err error) {
	for _, s := range b.searches {
		if s.isNoted() && err == nil {
			s.unsettled, err = b.archive.Unsettled(s.part)
		}
	}
	return err
}

// look finds what each search lacks, and publishes the status. It reports whether it has more heights to look at.
func (b *Backfill) look() (isLooking bool, err error) {
	last := b.lastToSeek()
	for _, s := range b.searches {
		lack, err := b.highestLack(s, archive.Everything())
		if errors.Is(err, errStillLooking) {
			isLooking, err = true, nil
		}
		if s.lacking = lack.High; err == nil && s.isNoted() && s.unnoted >= noteEvery {
			s.unnoted, err = 0, b.archive.SetUnsettled(s.part, s.unsettled)
		}
		if err != nil {
			return false, err
		}
	}
	b.status.Store(b.describe(last))
	return isLooking, nil
}

// lastToSeek is the newest height of which anything is sought. The book may yet follow later ones.
// The disk may also have outcomes of blocks that are still to be applied again.
func (b *Backfill) lastToSeek() unit.Height {
	return min(max(b.loaded.Height, b.archive.BookHeight()), b.archive.Height())
}

// highestLack ends with the highest of some numbers whose item is lacking, and begins with the lowest that is worth
// asking for with it. It is zero if none is lacking.
func (b *Backfill) highestLack(s *search, among archive.Spans) (lack archive.Span, err error) {
	for span := among.UpTo(math.MaxInt64); span.High != 0; span = among.UpTo(lack.High) {
		if lack, err = b.lackUpTo(s, span.High); err != nil || lack.High >= span.Low {
			return lack, err
		}
	}
	return archive.Span{}, nil
}

func (b *Backfill) lackUpTo(s *search, top uint64) (archive.Span, error) {
	switch {
	case s.isOfLost:
		return b.archive.LostUpTo(s.part, top)
	case s.part == archive.Blocks:
		return b.gapUpTo(top)
	case s.part == archive.Records:
		return b.recordUpTo(s, top)
	case s.part == archive.Receipts:
		return b.receiptUpTo(s, top)
	}
	return b.bookItemUpTo(s, min(top, uint64(b.lastToSeek())))
}

func (b *Backfill) gapUpTo(top uint64) (archive.Span, error) {
	keptFrom := b.archive.KeptFrom()
	gap, found, err := b.archive.GapUpTo(unit.Height(top))
	if err != nil || !found || unit.Height(top) < keptFrom {
		return archive.Span{}, err
	}
	return archive.Span{Low: uint64(max(gap.From, keptFrom)), High: min(uint64(gap.To), top)}, nil
}

// recordUpTo is for the fills of blocks that nobody has whole, as after a restore from an archive without its engine.
// A commit proves a record alone. Its block stays in its gap, and is still sought.
func (b *Backfill) recordUpTo(s *search, top uint64) (archive.Span, error) {
	for {
		gap, err := b.gapUpTo(s.unsettled.UpTo(top).High)
		if err != nil || gap.High == 0 {
			return archive.Span{}, err
		}
		lacking, err := b.archive.LackingRecord(gap.Low, gap.High)
		if err != nil {
			return archive.Span{}, err
		}
		if s.settle(max(gap.Low, lacking+1), gap.High); lacking != 0 {
			return archive.Span{Low: gap.Low, High: lacking}, nil
		}
		top = gap.Low - 1
	}
}

// receiptUpTo seeks those of the withdrawals before the start. Later blocks bring their own.
func (b *Backfill) receiptUpTo(s *search, top uint64) (archive.Span, error) {
	top = min(top, b.loaded.State.Withdrawals())
	for span := s.unsettled.UpTo(top); span.High != 0; span = s.unsettled.UpTo(top) {
		lacking, err := b.archive.LackingReceipt(span.Low, span.High)
		if err != nil {
			return archive.Span{}, err
		}
		if s.settle(max(span.Low, lacking+1), span.High); lacking != 0 {
			return archive.Span{Low: span.Low, High: lacking}, nil
		}
		s.unnoted = noteEvery // Archive.MayLackReceipt is slow until this is noted.
	}
	return archive.Span{}, nil
}

func (s *search) settle(low, high uint64) {
	if low <= high {
		s.unsettled = s.unsettled.Without(low, high)
		s.unnoted++
	}
}

// bookItemUpTo settles the heights that it passes. One that cannot be judged yet stays unsettled.
func (b *Backfill) bookItemUpTo(s *search, top uint64) (archive.Span, error) {
	if fills := b.archive.Fills(); fills != b.fills || b.mayHaveRecord == nil {
		b.fills, b.mayHaveRecord = fills, archive.Everything()
	}
	for settled := 0; ; {
		span := s.unsettled.UpTo(top)
		if top = b.mayHaveRecord.UpTo(span.High).High; top == 0 {
			return archive.Span{}, nil
		} else if top < span.High {
			continue
		} else if settled == maxLooked {
			return span, errStillLooking
		}
		need, err := b.needOf(s.part, unit.Height(span.High))
		switch {
		case err != nil:
			return archive.Span{}, b.unlessStoreFailed(err)
		case need == lacksItem:
			return span, nil
		case need == nothingToFetch:
			s.settle(span.High, span.High)
			settled++
		case need == tooOld:
			s.settle(1, span.High)
		default:
			if top, err = b.below(need, span.High); err != nil {
				return archive.Span{}, err
			} else if need == lacksRecord {
				b.mayHaveRecord = b.mayHaveRecord.Without(top+1, span.High)
			}
		}
	}
}

// A need is how one height stands, for a part that comes from the book.
type need uint8

const (
	nothingToFetch need = iota
	lacksItem
	tooOld // to be kept, as are all below it

	// With these it is not known whether there is an item to fetch.
	lacksRecord
	lacksStatements // without which terms are of no use
	recordIsLost
	storeIsDown
)

// below is the next height to look at under one that cannot be judged. Those between cannot be either.
func (b *Backfill) below(why need, height uint64) (uint64, error) {
	switch why {
	case lacksRecord:
		return b.archive.LastHeld(archive.Records, height-1)
	case lacksStatements:
		return b.archive.LastHeld(archive.Statements, height-1)
	case recordIsLost:
		lost, err := b.archive.LostUpTo(archive.Blocks, height)
		if lost.High != height {
			return height - 1, err
		}
		return lost.Low - 1, err
	}
	return 0, nil
}

func (b *Backfill) needOf(part archive.Part, h unit.Height) (need, error) {
	if h < b.archive.KeptFrom() {
		return tooOld, nil
	}
	if held, err := b.archive.Holds(part, h); held || err != nil {
		return nothingToFetch, err
	}
	if b.isStoreResting() && h <= b.archive.StoredUpTo() {
		return storeIsDown, nil
	}
	record, err := b.archive.Block(h)
	switch {
	case archive.IsNotHere(err):
		return lacksRecord, nil
	case errors.Is(err, coldstore.ErrLost):
		return recordIsLost, nil
	case err != nil:
		return storeIsDown, err
	}
	age := (b.Head.Load().State.Time() - record.Time).Duration()
	hasStatements := record.Header.Statements.Count > 0
	switch {
	case part != archive.Endings && age > b.archive.KeepOutcomes():
		return tooOld, nil
	case part == archive.Terms && hasStatements && !b.archive.HasOutcomes(h):
		return lacksStatements, nil
	case part == archive.Terms && !record.NeedsNoBook(), hasStatements: // Changes of depth come with the terms, even with no outcome.
		return lacksItem, nil
	}
	return nothingToFetch, nil
}
