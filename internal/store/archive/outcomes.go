package archive

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Outcomes is the part of a Book that can be proved to a client. It is immutable.
type Outcomes struct {
	Height     unit.Height
	Statements []block.Statement

	tree    lazy[merkle.Tree]
	encoded lazy[[]byte]
	listing lazy[*block.Listing]

	// Those that have been read back from disk have only their encoding and their listing, until decode is called.
	isEncoded bool
	decoded   lazy[error]
}

// Listing is the statements for a reader that wants only some, or wants them encoded.
type Listing struct {
	*block.Listing
	Tree func() merkle.Tree // proves them
}

func (o *Outcomes) listed() *block.Listing {
	return o.listing.get(func() *block.Listing {
		listing, _ := readListing(o.bytes()) // It has just been encoded, or has been decoded whole.
		return listing
	})
}

func readListing(encoded []byte) (*block.Listing, error) {
	listing, r := new(block.Listing), wire.NewReader(encoded)
	wire.Uint[unit.Height](r)
	listing.Read(r)
	return listing, r.Close()
}

// decode sets Statements, if they are still encoded.
func (o *Outcomes) decode() error {
	if !o.isEncoded {
		return nil
	}
	return o.decoded.get(func() error {
		var whole Outcomes
		if err := whole.read(o.bytes(), math.MaxInt32); err != nil {
			return damagedOutcomes(o.Height, err)
		}
		o.Statements = whole.Statements
		return nil
	})
}

func damagedOutcomes(h unit.Height, err error) error {
	return fmt.Errorf("archive: outcomes of block %d on disk: %w", h, err)
}

// StatementTree proves Statements.
func (o *Outcomes) StatementTree() merkle.Tree {
	return o.tree.get(func() merkle.Tree { return o.listed().Tree() })
}

// append gives the one encoding of the disk and the wire. It begins with the height.
func (o *Outcomes) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(b, o.Height), o.Statements)
}

func (o *Outcomes) read(encoded []byte, limit int) error {
	r := wire.NewReader(encoded)
	o.Height, o.Statements = wire.Uint[unit.Height](r), wire.List[block.Statement](r, limit)
	return r.Close()
}

// bytes encodes o once for all who ask.
func (o *Outcomes) bytes() []byte {
	return o.encoded.get(func() []byte { return o.append(make([]byte, 0, o.usualBytes())) })
}

// usualBytes is about the length of the encoding, if orders have no client ID.
func (o *Outcomes) usualBytes() (n int) {
	const statementBytes, outcomeBytes = 25, 18
	for i := range o.Statements {
		n += statementBytes + outcomeBytes*len(o.Statements[i].Outcomes)
	}
	return n
}

// Outcomes returns the statements of the block of record r, from this validator's
// book or from a peer's, or else ErrNotYet or a *NotKeptError.
func (a *Archive) Outcomes(r *Record) (*Outcomes, error) {
	o, err := a.findOutcomes(r)
	if err != nil {
		return nil, err
	}
	return o, o.decode()
}

// Listing is Outcomes, but it decodes nothing.
func (a *Archive) Listing(r *Record) (Listing, error) {
	o, err := a.findOutcomes(r)
	if err != nil {
		return Listing{}, err
	}
	return Listing{o.listed(), o.StatementTree}, nil
}

func (a *Archive) findOutcomes(r *Record) (*Outcomes, error) {
	if r.Header.Statements.Count == 0 {
		return &Outcomes{Height: r.Height}, nil
	}
	sought := a.sought.Load()(r.Height) // first, since a height ceases to be sought only after it is put
	if book, ok := a.books.held(r.Height); ok {
		return &book.Outcomes, nil
	}
	fetched, fetchedErr := a.fetched.get(r.Height)
	if fetchedErr == nil {
		return fetched, nil
	}
	own, err := a.ownOutcomes(r.Height)
	if err == nil {
		return own, nil
	}
	gap, skipped := errors.AsType[*NotKeptError](err)
	if skipped && sought {
		return nil, ErrNotYet
	} else if other, ok := errors.AsType[*NotKeptError](fetchedErr); ok && skipped {
		return nil, &NotKeptError{Height: r.Height, KeptFrom: min(gap.KeptFrom, other.KeptFrom)}
	}
	return nil, err
}

// ownOutcomes is those of a Book. It does not read back the terms and depth, which would double the cost.
func (a *Archive) ownOutcomes(h unit.Height) (*Outcomes, error) {
	if h > a.BookHeight() {
		return nil, ErrNotYet
	}
	if book, ok := a.books.held(h); ok {
		return &book.Outcomes, nil
	}
	return a.statements.get(h)
}

func (a *Archive) readOwnStatements(h unit.Height) (*Outcomes, error) {
	o := new(Outcomes)
	return o, a.readStatements(o, bookSpace, h, a.books.notKept)
}

// AwaitOutcomes waits until Block and Outcomes would no longer say ErrNotYet.
func (a *Archive) AwaitOutcomes(ctx context.Context, h unit.Height) error {
	if err := a.AwaitBlock(ctx, h); err != nil {
		return err
	}
	r, err := a.Block(h)
	if err != nil || r.Header.Statements.Count == 0 {
		return err
	}
	for {
		bookHeight, raised := a.books.top()
		sought, changed := a.sought.Watch()
		if !sought(h) && bookHeight >= h || a.HasOutcomes(h) {
			return ctx.Err()
		}
		select {
		case <-raised:
		case <-changed:
		case <-a.closing:
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// HasOutcomes reports whether the statements of a height have been published or fetched.
func (a *Archive) HasOutcomes(h unit.Height) bool {
	return a.books.has(h, a.bookStore, partKey(bookSpace, h, stampPart)) || a.fetched.has(h, a.bookStore, partKey(fetchedSpace, h, stampPart))
}

// JustFollowed reports whether a height is among the last few that the book
// published. It never reads the disk.
func (a *Archive) JustFollowed(h unit.Height) bool {
	_, ok := a.books.held(h)
	return ok
}

// Seek says which heights may yet be fetched. Readers wait for those even if the
// book has skipped them, and look again at each call. sought must never change its answers.
func (a *Archive) Seek(sought func(unit.Height) bool) { a.sought.Store(sought) }

// EncodedOutcomes is what PublishFetched takes, or nil if the height is not here.
// It decodes nothing, and encodes a recent height once.
func (a *Archive) EncodedOutcomes(h unit.Height) ([]byte, error) {
	if fetched, ok := a.fetched.held(h); ok {
		return fetched.bytes(), nil
	} else if book, ok := a.books.held(h); ok {
		return book.bytes(), nil
	}
	if value, err := a.bookStore.get(partKey(bookSpace, h, statementsPart)); value != nil || err != nil {
		return value, err
	}
	return a.bookStore.get(partKey(fetchedSpace, h, statementsPart))
}

// ErrFalseOutcomes says that bytes are not the statements that a header commits to.
var ErrFalseOutcomes = errors.New("these are not the block's statements")

// PublishFetched shows readers a peer's statements for the block of record r, and
// has them written in the background, or returns ErrFalseOutcomes. It is safe on
// hostile bytes, and keeps them. Heights may come in any order. Seek must follow.
func (a *Archive) PublishFetched(r *Record, encoded []byte) error {
	o := new(Outcomes)
	if err := o.read(encoded, int(r.Header.Statements.Count)); err != nil {
		return fmt.Errorf("%w: %w", ErrFalseOutcomes, err)
	}
	o.encoded.get(func() []byte { return encoded })
	if o.Height != r.Height || block.ListOf(o.StatementTree()) != r.Header.Statements {
		return ErrFalseOutcomes
	}
	a.fetched.put(o.Height, o)
	a.writeLater(unwritten{fetched: o})
	return nil
}

func (a *Archive) readFetched(h unit.Height) (*Outcomes, error) {
	o := new(Outcomes)
	return o, a.readStatements(o, fetchedSpace, h, a.fetched.notKept)
}

func (a *Archive) readStatements(o *Outcomes, space byte, h unit.Height, notKept func(unit.Height, *store, byte) error) error {
	value, err := a.bookStore.get(partKey(space, h, statementsPart))
	if err != nil {
		return err
	} else if value == nil {
		return notKept(h, a.bookStore, space)
	}
	listing, err := readListing(value)
	if err != nil {
		return damagedOutcomes(h, err)
	}
	o.Height, o.isEncoded = h, true
	o.encoded.get(func() []byte { return value })
	o.listing.get(func() *block.Listing { return listing })
	return nil
}
