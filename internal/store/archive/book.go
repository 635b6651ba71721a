package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// prunesPerKeep is how often old outcomes are dropped in one KeepOutcomes. So
// they are kept up to a sixteenth longer than stated, and never shorter.
const prunesPerKeep = 16

// gatherBooksFor is the longest that a Book waits to share its write with later ones.
const gatherBooksFor = 2 * time.Second

// Book is what one block did to the book. It is immutable.
type Book struct {
	Outcomes
	Terms []match.Terms // of each outcome, by its sequence
	Depth []block.Level

	encodedRest []byte // what appendRest gives, or nil
}

// bookOf keeps the encodings and the tree that a match has made, so that no reader waits for them to be made again.
func bookOf(h unit.Height, matched *match.Result) *Book {
	book := &Book{Outcomes: Outcomes{Height: h, Statements: matched.Statements}, Terms: matched.Terms, Depth: matched.Depth}
	if book.encodedRest = matched.EncodedTerms; matched.EncodedStatements != nil {
		book.encoded.get(func() []byte { return matched.EncodedStatements })
		book.tree.get(func() merkle.Tree { return matched.StatementTree })
	}
	return book
}

// PublishBook shows readers what a block did to the book, and has it written
// in the background. It waits only if the disk is unwrittenBooks behind.
// Heights may skip or repeat after a recovery; those skipped are not kept.
func (a *Archive) PublishBook(h unit.Height, statements []block.Statement, terms []match.Terms, depth []block.Level) {
	a.PublishMatched(h, &match.Result{Statements: statements, Terms: terms, Depth: depth})
}

// PublishMatched is PublishBook for the result of a match. It reads nothing of the ledger's part.
func (a *Archive) PublishMatched(h unit.Height, matched *match.Result) {
	book := bookOf(h, matched)
	a.books.put(h, book)
	a.writeLater(unwritten{book: book})
}

// SyncBooks returns once all that PublishBook has been given is on disk.
func (a *Archive) SyncBooks() error {
	synced := make(chan struct{})
	a.writeLater(unwritten{synced: synced})
	select {
	case <-synced:
	case <-a.closing:
		return ErrClosed
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.failure
}

// unwritten is one of these three, on its way to the disk.
type unwritten struct {
	book    *Book
	fetched *Outcomes
	synced  chan struct{} // to be closed once all before it has been written
}

func (a *Archive) writeLater(u unwritten) {
	select {
	case a.unwritten <- u:
	case <-a.closing:
	}
}

// BookHeight is that of the newest block whose effect on the book has been published.
func (a *Archive) BookHeight() unit.Height {
	head, _ := a.books.top()
	return head
}

// AwaitBookHeight waits until BookHeight has reached h.
func (a *Archive) AwaitBookHeight(ctx context.Context, h unit.Height) error {
	return a.books.await(ctx, h, a.closing)
}

// Book returns what the block of record r did to the book, ErrNotYet or a
// *NotKeptError.
func (a *Archive) Book(r *Record) (*Book, error) {
	if r.NeedsNoBook() {
		return &Book{Outcomes: Outcomes{Height: r.Height}}, nil
	}
	return a.books.get(r.Height)
}

// BookOnce is Book for a reader that goes through them all. What it reads from the disk is not kept decoded for others:
// the history trails in an overload, when that would be hundreds of megabytes.
func (a *Archive) BookOnce(r *Record) (*Book, error) {
	if r.NeedsNoBook() {
		return a.Book(r)
	}
	if book, isHere, err := a.books.atHand(r.Height); isHere || err != nil {
		return book, err
	}
	return a.readBook(r.Height)
}

// Lapses returns the changes of depth in an empty block, which Book leaves out. They are those of orders that have
// reached their expiry, and only a book that has followed the block knows them. It reports false if this one has not.
func (a *Archive) Lapses(h unit.Height) (depth []block.Level, known bool, err error) {
	book, err := a.books.get(h)
	if _, notKept := errors.AsType[*NotKeptError](err); notKept || errors.Is(err, ErrNotYet) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return book.Depth, true, nil
}

// AwaitBook waits until Block and Book would no longer say ErrNotYet.
func (a *Archive) AwaitBook(ctx context.Context, h unit.Height) error {
	if err := a.AwaitBlock(ctx, h); err != nil {
		return err
	}
	if r, err := a.Block(h); err != nil || r.NeedsNoBook() {
		return err
	}
	return a.books.await(ctx, h, a.closing)
}

// NeedsNoBook reports whether the header alone shows that there are no
// outcomes. These are the only blocks made while no validator has a book, so a
// stream runs through such a time, and its reader learns of the reset.
func (r *Record) NeedsNoBook() bool {
	return r.Empty() || (r.Header.Reset && r.Header.Statements.Count == 0)
}

// A book's keys lie side by side, so that the store only ever appends.
const (
	stampPart      = iota // when it was written, by the clock or the newest block, whichever is later
	statementsPart        // apart, so that a peer can be sent them as they are
	restPart              // terms and depth; not in fetchedSpace
)

func partKey(space byte, h unit.Height, part byte) []byte { return append(numbered(space, h), part) }

func (a *Archive) readBook(h unit.Height) (*Book, error) {
	rest, err := a.bookStore.get(partKey(bookSpace, h, restPart))
	if err != nil {
		return nil, err
	} else if rest == nil {
		return nil, a.books.notKept(h, a.bookStore, bookSpace)
	}
	book := new(Book)
	if err := book.readRest(rest); err != nil {
		return nil, damagedOutcomes(h, err)
	}
	if err := a.readStatements(&book.Outcomes, bookSpace, h, a.books.notKept); err != nil {
		return nil, err
	}
	return book, book.decode()
}

// appendRest encodes all of b but its statements.
func (b *Book) appendRest(to []byte) []byte {
	return match.AppendTerms(to, b.Terms, b.Depth)
}

func (b *Book) restBytes() []byte {
	if b.encodedRest == nil {
		return b.appendRest(nil)
	}
	return b.encodedRest
}

func (b *Book) readRest(encoded []byte) error {
	r := wire.NewReader(encoded)
	b.Terms = wire.List[match.Terms](r, math.MaxInt32)
	b.Depth = wire.List[block.Level](r, math.MaxInt32)
	return r.Close()
}

// writeBooks runs from Open to Close.
func (a *Archive) writeBooks() {
	var pruned time.Time
	started := time.Now()
	leaps := leapWatch{tolerance: max(a.keepOutcomes/prunesPerKeep, time.Second)}
	for {
		queued := a.nextUnwritten()
		if len(queued) == 0 {
			return
		}
		now := time.Now()
		// A stamp from a clock that is behind the chain would look old once that clock is put right.
		stamp := max(unit.TimeOf(now), a.newestTime())
		err := a.bookStore.write(func(b *batch) {
			for _, u := range queued {
				if u.book != nil {
					a.putBook(b, u.book, stamp)
				} else if u.fetched != nil {
					a.putFetchedOnce(b, u.fetched, stamp)
				}
			}
		})
		for _, u := range queued {
			if u.book != nil {
				a.books.stored(u.book.Height)
			} else if u.fetched != nil {
				a.fetched.storedOne(u.fetched.Height)
			}
		}
		// A clock that has leapt ahead makes every stamp look old. After keepOutcomes, those from before the leap truly are.
		leaps.observe(unit.TimeOf(now), now.Sub(started))
		pruningIsDue := now.Sub(pruned) >= a.keepOutcomes/prunesPerKeep && !leaps.leaptWithin(a.keepOutcomes)
		if err == nil && pruningIsDue && a.mayPrune() {
			err, pruned = a.pruneOutcomes(now), now
		}
		if err != nil {
			a.mu.Lock()
			a.failure = fmt.Errorf("archive: write outcomes: %w", err)
			a.mu.Unlock()
		}
		for _, u := range queued {
			if u.synced != nil {
				close(u.synced)
			}
		}
	}
}

// outcomesCutoff is the time before which outcomes are old, both by the clock and by the newest block.
// The clock alone will not do: if it has been ahead since the start, no leap was seen.
func (a *Archive) outcomesCutoff(now time.Time) unit.Time {
	return min(unit.TimeOf(now), a.newestTime()) - unit.Time(a.keepOutcomes.Microseconds())
}

// newestTime is that of the newest block. With no block to go by it is 0, so that nothing is taken to be old.
func (a *Archive) newestTime() unit.Time {
	newest, err := a.Block(a.Height())
	if err != nil {
		return 0
	}
	return newest.Time
}

func (o *Outcomes) putFetched(b *batch, now unit.Time) {
	b.put(partKey(fetchedSpace, o.Height, stampPart), wire.AppendInt(nil, now))
	b.put(partKey(fetchedSpace, o.Height, statementsPart), o.bytes())
}

// putFetchedOnce refers to the statements if they are this validator's own, which it shows while its book is late.
func (a *Archive) putFetchedOnce(b *batch, o *Outcomes, now unit.Time) {
	saved, ok := a.savedAsWitnessed(o.Height)
	if !ok {
		o.putFetched(b, now)
		return
	}
	b.put(partKey(fetchedSpace, o.Height, stampPart), wire.AppendInt(nil, now))
	b.putStowed(partKey(fetchedSpace, o.Height, statementsPart), saved.statements)
}

func (a *Archive) putBook(b *batch, book *Book, now unit.Time) {
	h := book.Height
	b.put(partKey(bookSpace, h, stampPart), wire.AppendInt(nil, now))
	putEndings(b, h, book.encodeEndings())
	if saved, ok := a.savedAsWitnessed(h); ok {
		b.putStowed(partKey(bookSpace, h, statementsPart), saved.statements)
		b.putStowed(partKey(bookSpace, h, restPart), saved.rest)
		return
	}
	b.put(partKey(bookSpace, h, statementsPart), book.bytes())
	b.put(partKey(bookSpace, h, restPart), book.restBytes())
}

// nextUnwritten waits for one, and takes all that are queued, to share one write. It returns none once the archive is
// closing and all are taken.
//
// Books that this validator has witnessed wait for company, since they are on disk already as candidates.
func (a *Archive) nextUnwritten() (queued []unwritten) {
	var due <-chan time.Time
	for mayWait := true; mayWait; {
		select {
		case u := <-a.unwritten:
			if queued = append(queued, u); due == nil {
				due = time.After(gatherBooksFor)
			}
			mayWait = a.isWitnessedBook(u) && len(queued) < recentBooks*a.pace
		case <-due:
			mayWait = false
		case <-a.closing:
			mayWait = false
		}
	}
	for range len(a.unwritten) {
		queued = append(queued, <-a.unwritten)
	}
	return queued
}

func (a *Archive) isWitnessedBook(u unwritten) bool {
	if u.book == nil {
		return false
	}
	_, isSaved := a.savedAsWitnessed(u.book.Height)
	return isSaved
}

// prune drops the heights of a space below the first that was written since cutoff.
// A stamp in the future is from a wrong clock, so its height goes when a later one does.
func (a *Archive) prune(space byte, cutoff unit.Time) error {
	now := unit.TimeOf(time.Now())
	var lastOld unit.Height
	err := a.bookStore.scan(space, func(it *pebble.Iterator) {
		for it.First(); it.Valid(); {
			height := heightOf(it.Key())
			stamp := wire.Int[unit.Time](wire.NewReader(it.Value()))
			if stamp < cutoff {
				lastOld = height
			} else if stamp <= now {
				return
			}
			it.SeekGE(partKey(space, height+1, stampPart))
		}
	})
	if err != nil || lastOld == 0 {
		return err
	}
	return a.bookStore.write(func(b *batch) { b.deleteRange([]byte{space}, partKey(space, lastOld+1, stampPart)) })
}
