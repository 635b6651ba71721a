package archive

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// prunesPerKeep is how often old outcomes are dropped in one KeepOutcomes. So
// they are kept up to a sixteenth longer than stated, and never shorter.
const prunesPerKeep = 16

// Book is what one block did to the book. It is immutable.
type Book struct {
	Height     unit.Height
	Statements []block.Statement
	Terms      []match.Terms // of each outcome, by its sequence
	Depth      []block.Level

	tree lazy[merkle.Tree]
}

// StatementTree proves Statements.
func (b *Book) StatementTree() merkle.Tree {
	return b.tree.get(func() merkle.Tree { return merkle.Of(b.Statements) })
}

// PublishBook shows readers what a block did to the book, and has it written
// in the background. It waits only if the disk is unwrittenBooks behind.
// Heights may skip or repeat after a recovery; those skipped are not kept.
func (a *Archive) PublishBook(h unit.Height, statements []block.Statement, terms []match.Terms, depth []block.Level) {
	book := &Book{Height: h, Statements: statements, Terms: terms, Depth: depth}
	a.books.put(h, book)
	select {
	case a.unwritten <- book:
	case <-a.closing:
	}
}

// BookHeight is that of the newest block whose effect on the book has been published.
func (a *Archive) BookHeight() unit.Height {
	head, _ := a.books.top()
	return head
}

// Book returns what the block of record r did to the book, ErrNotYet or a
// *NotKeptError.
func (a *Archive) Book(r *Record) (*Book, error) {
	if r.needsNoBook() {
		return &Book{Height: r.Height}, nil
	}
	return a.books.get(r.Height)
}

// AwaitBook waits until Block and Book would no longer say ErrNotYet.
func (a *Archive) AwaitBook(ctx context.Context, h unit.Height) error {
	if err := a.AwaitBlock(ctx, h); err != nil {
		return err
	}
	if r, err := a.Block(h); err != nil || r.needsNoBook() {
		return err
	}
	return a.books.await(ctx, h, a.closing)
}

// needsNoBook reports whether the header alone shows that there are no
// outcomes. These are the only blocks made while no validator has a book, so a
// stream runs through such a time, and its reader learns of the reset.
func (r *Record) needsNoBook() bool {
	return r.Empty() || (r.Header.Reset && r.Header.Statements.Count == 0)
}

// A book's keys lie side by side, so that the store only ever appends.
const (
	stampPart   = iota // when it was written
	contentPart        // statements, terms and depth
)

func bookKey(h unit.Height, part byte) []byte { return append(numbered(bookSpace, h), part) }

func (a *Archive) readBook(h unit.Height) (*Book, error) {
	value, err := a.bookStore.get(bookKey(h, contentPart))
	if err != nil {
		return nil, err
	} else if value == nil {
		return nil, a.books.notKept(h, a.bookStore, bookSpace)
	}
	book, r := &Book{Height: h}, wire.NewReader(value)
	book.Statements = wire.List[block.Statement](r, math.MaxInt32)
	book.Terms = wire.List[match.Terms](r, math.MaxInt32)
	book.Depth = wire.List[block.Level](r, math.MaxInt32)
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("archive: outcomes of block %d on disk: %w", h, err)
	}
	return book, nil
}

// writeBooks runs from Open to Close.
func (a *Archive) writeBooks() {
	var scratch []byte
	var pruned time.Time
	for {
		books := a.nextUnwritten()
		if len(books) == 0 {
			return
		}
		now := time.Now()
		err := a.bookStore.write(func(b *batch) {
			for _, book := range books {
				scratch = wire.AppendList(wire.AppendList(wire.AppendList(scratch[:0], book.Statements), book.Terms), book.Depth)
				b.put(bookKey(book.Height, stampPart), wire.AppendInt(nil, unit.TimeOf(now)))
				b.put(bookKey(book.Height, contentPart), scratch)
			}
		})
		newest := books[len(books)-1].Height
		a.books.stored(newest)
		if err == nil && now.Sub(pruned) >= a.keepOutcomes/prunesPerKeep {
			err, pruned = a.prune(unit.TimeOf(now.Add(-a.keepOutcomes))), now
		}
		if err != nil {
			a.mu.Lock()
			a.failure = fmt.Errorf("archive: write the outcomes of block %d: %w", newest, err)
			a.mu.Unlock()
		}
	}
}

// nextUnwritten waits for a book, and takes all that are queued, to share one
// sync. It returns none once the archive is closing and all are taken.
func (a *Archive) nextUnwritten() (books []*Book) {
	select {
	case book := <-a.unwritten:
		books = append(books, book)
	case <-a.closing:
	}
	for range len(a.unwritten) {
		books = append(books, <-a.unwritten)
	}
	return books
}

// prune drops the books below the first that was written since cutoff.
func (a *Archive) prune(cutoff unit.Time) error {
	var lastOld unit.Height
	err := a.bookStore.scan(bookSpace, func(it *pebble.Iterator) {
		for it.First(); it.Valid() && wire.Int[unit.Time](wire.NewReader(it.Value())) < cutoff; {
			lastOld = heightOf(it.Key())
			it.SeekGE(bookKey(lastOld+1, stampPart))
		}
	})
	if err != nil || lastOld == 0 {
		return err
	}
	return a.bookStore.write(func(b *batch) { b.deleteRange([]byte{bookSpace}, bookKey(lastOld+1, stampPart)) })
}
