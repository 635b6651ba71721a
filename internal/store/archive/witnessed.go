package archive

// This file keeps what a block would do to the book, from before this validator witnesses it until the block is settled.
//
// A header commits to its outcomes but does not hold them, and a book publishes them only after the commit. If every
// book were lost in between, nobody could work them out again. But every committed block has an honest witness,
// and that one has saved them here.
//
// A vote waits for that, so the bytes and the reference to them are synced side by side. A start drops a reference
// whose bytes a power cut has taken. No vote relied on those.

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// maxOpenBytes bounds the witnessed blocks whose heights are still open, since a lying proposer can ask for many.
	maxOpenBytes = 512 << 20
	// A block counts for at least leastWitnessedBytes, which bounds their number too.
	leastWitnessedBytes = 256 << 10
)

// ErrTooManyWitnessed refuses a block because too many others are waiting for their heights to be decided.
var ErrTooManyWitnessed = errors.New("too many outcomes are saved for heights that are still open")

// A candidate names one of the blocks that have been witnessed for a height.
type candidate struct {
	height unit.Height
	header unit.Hash
}

func (c candidate) key() []byte { return append(numbered(witnessedSpace, c.height), c.header[:]...) }

// witnessed lists the candidates that are on disk.
type witnessed struct {
	limit int // maxOpenBytes, except in tests

	mu    sync.Mutex
	sizes map[candidate]int
	parts map[candidate]stowedBook // of those that were saved since the start
}

// A stowedBook is the two parts of a Book, as batch.stow gave them. A candidate's value is one.
type stowedBook struct{ statements, rest []byte }

func (s stowedBook) encode() []byte {
	return wire.AppendBytes(wire.AppendBytes(nil, s.statements), s.rest)
}

func decodeStowedBook(encoded []byte) (stowedBook, error) {
	r := wire.NewReader(encoded)
	s := stowedBook{r.Bytes(len(encoded)), r.Bytes(len(encoded))}
	return s, r.Close()
}

// size is that of the Book's encoding.
func (s stowedBook) size() int { return volume.Size(s.statements) + volume.Size(s.rest) }

func (w *witnessed) load(disk *store, logger *slog.Logger) error {
	w.limit = maxOpenBytes
	w.sizes = map[candidate]int{}
	w.parts = map[candidate]stowedBook{}
	if disk.isCopy { // Nothing settles them there.
		return nil
	}
	var torn []candidate
	err := disk.scan(witnessedSpace, func(it *pebble.Iterator) {
		for it.First(); it.Valid(); it.Next() {
			key := it.Key()
			c := candidate{heightOf(key), unit.Hash(key[len(key)-len(unit.Hash{}):])}
			stowed, _ := decodeStowedBook(it.Value()) // readWitnessed meets any error
			if stowed.isTorn(disk.classOf(key).volumes) {
				torn = append(torn, c)
			} else {
				w.sizes[c] = stowed.size()
			}
		}
	})
	if err != nil || len(torn) == 0 {
		return err
	}
	return disk.write(func(b *batch) {
		for _, c := range torn {
			logger.Info("dropping the outcomes of a witnessed block, which are not whole on disk", "height", c.height)
			b.putStowed(c.key(), nil)
		}
	})
}

func (s stowedBook) isTorn(in *volume.Set) bool {
	return slices.ContainsFunc([][]byte{s.statements, s.rest}, func(part []byte) bool {
		if !volume.IsRef(part) {
			return false
		}
		_, err := in.Read(part)
		return errors.Is(err, volume.ErrDamaged)
	})
}

// saved returns a candidate that this run has saved. An earlier one may have been killed before its sync.
func (w *witnessed) saved(c candidate) (stowed stowedBook, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	stowed, ok = w.parts[c]
	return stowed, ok
}

func (w *witnessed) list() map[candidate]int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.sizes)
}

func (w *witnessed) add(c candidate, stowed stowedBook) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sizes[c] = stowed.size()
	w.parts[c] = stowed
}

func (w *witnessed) remove(c candidate) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sizes, c)
	delete(w.parts, c)
}

// savedAsWitnessed returns the Book of a recent block if it is on disk already, so that it need not be written twice.
// Its volume is not deleted meanwhile, since the candidate stays until that Book has been stored.
func (a *Archive) savedAsWitnessed(h unit.Height) (stowed stowedBook, ok bool) {
	record, isRecent := a.blocks.held(h)
	if !isRecent || record.Empty() {
		return stowed, false
	}
	return a.witnessed.saved(candidate{h, record.Header.Hash()})
}

// SaveWitnessed returns once the outcomes of a block that is not yet committed would survive a loss of power.
// A witness must not sign until it has returned nil. No reader sees them until SettleWitnessed shows them.
func (a *Archive) SaveWitnessed(matched *match.Result) error {
	if len(matched.Statements) == 0 {
		return nil
	}
	c := candidate{matched.Header.Height, matched.Header.Hash()}
	if _, isSaved := a.witnessed.saved(c); isSaved {
		return nil
	}
	decided := a.Height()
	openBytes := 0
	for other, size := range a.witnessed.list() {
		if other != c && other.height > decided {
			openBytes += max(size, leastWitnessedBytes)
		}
	}
	if openBytes >= a.witnessed.limit {
		return ErrTooManyWitnessed
	}
	book := bookOf(c.height, matched)
	statements, rest := book.bytes(), book.restBytes()
	var stowed stowedBook
	err := a.bookStore.writeAtOnce(func(b *batch) {
		parts := b.stowUrgently(c.key(), statements, rest)
		stowed = stowedBook{parts[0], parts[1]}
		b.putStowed(c.key(), stowed.encode())
	})
	if err != nil {
		return fmt.Errorf("archive: save the outcomes of a witnessed block: %w", err)
	}
	a.witnessed.add(c, stowed)
	return nil
}

// HasWitnessed reports whether a block of that height has been witnessed here, and is not yet settled.
func (a *Archive) HasWitnessed(h unit.Height) bool {
	for c := range a.witnessed.list() {
		if c.height == h {
			return true
		}
	}
	return false
}

// SettleWitnessed deals with the witnessed blocks up to a height. It shows the outcomes of each that has committed and
// that the book has not published, and drops what is no longer needed. Seek must follow. One goroutine may call it.
func (a *Archive) SettleWitnessed(upTo unit.Height) error {
	for c := range a.witnessed.list() {
		if c.height > upTo {
			continue
		}
		settled, err := a.settle(c)
		if err == nil && settled {
			// This needs no sync. If a crash undoes it, the block is settled again.
			err = a.bookStore.use(func(db *kv.DB) error { return db.Delete(c.key(), pebble.NoSync) })
			a.witnessed.remove(c)
		}
		if err != nil {
			return fmt.Errorf("archive: the outcomes that were witnessed for block %d: %w", c.height, err)
		}
	}
	return nil
}

// settle reports whether a candidate is no longer needed, because it lost or its block's Book is on disk.
func (a *Archive) settle(c candidate) (settled bool, err error) {
	// Memory comes first, since a Book leaves it only for the disk.
	bookIsPast := c.height <= a.BookHeight()
	_, published := a.books.held(c.height)
	stamp, err := a.bookStore.get(partKey(bookSpace, c.height, stampPart))
	if err != nil || stamp != nil || published {
		return stamp != nil, err
	}
	record, err := a.Block(c.height)
	if _, notKept := errors.AsType[*NotKeptError](err); notKept || errors.Is(err, ErrNotYet) {
		return c.height < a.KeptFrom(), nil // If it was jumped over, its record is still to be fetched.
	} else if errors.Is(err, coldstore.ErrUnavailable) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if record.Empty() || record.Header.Hash() != c.header {
		return true, nil
	}
	shown := a.HasOutcomes(c.height)
	if shown && !bookIsPast {
		return false, nil
	}
	book, err := a.readWitnessed(c)
	if err == nil && !shown {
		err = a.PublishFetched(record, book.bytes())
	}
	// The rest waits until the book has skipped the block. A Book that came out of turn would hide those before it.
	if err != nil || !bookIsPast {
		return false, err
	}
	return true, a.fillBooks(map[*Record]*Book{record: book})
}

func (a *Archive) readWitnessed(c candidate) (*Book, error) {
	encoded, err := a.bookStore.getStowed(c.key())
	if err != nil {
		return nil, err
	}
	stowed, err := decodeStowedBook(encoded)
	statements, statementsErr := a.bookStore.resolve(c.key(), stowed.statements)
	rest, restErr := a.bookStore.resolve(c.key(), stowed.rest)
	if err := errors.Join(err, statementsErr, restErr); err != nil {
		return nil, err
	}
	book := new(Book)
	return book, errors.Join(book.read(statements, math.MaxInt32), book.readRest(rest))
}
