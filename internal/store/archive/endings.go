package archive

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// encodeEndings gives the same bytes on every validator that has the book.
func (b *Book) encodeEndings() []byte { return match.EncodeEndings(b.Statements, b.Terms) }

// putEndings adds a block's encoded endings to a batch, with their hash.
func putEndings(b *batch, h unit.Height, encoded []byte) {
	hash := unit.Sum(encoded)
	b.put(numbered(endingsSpace, h), encoded)
	b.put(numbered(vouchSpace, h), hash[:])
}

// EndingsHash is the hash of a block's encoded endings, or nil if this disk has never had them. It outlasts them,
// so that a validator that prunes can still vouch for the copy of one that does not.
func (a *Archive) EndingsHash(h unit.Height) ([]byte, error) {
	return a.bookStore.get(numbered(vouchSpace, h))
}

// Endings lists those of the block of record r, or returns a *NotKeptError.
func (a *Archive) Endings(r *Record) ([]match.Ending, error) {
	if r.Header.Statements.Count == 0 {
		return nil, nil
	}
	encoded, err := a.encodedEndings(r.Height)
	if err != nil {
		return nil, err
	} else if encoded == nil {
		return nil, &NotKeptError{Height: r.Height, KeptFrom: r.Height + 1}
	}
	reader := wire.NewReader(encoded)
	endings := wire.List[match.Ending](reader, math.MaxInt32)
	if err := reader.Close(); err != nil {
		return nil, fmt.Errorf("archive: the endings of block %d: %w", r.Height, err)
	}
	return endings, nil
}

// encodedEndings returns nil if they are not here.
func (a *Archive) encodedEndings(h unit.Height) ([]byte, error) {
	if book, ok := a.books.held(h); ok {
		return book.encodeEndings(), nil
	}
	return a.bookStore.get(numbered(endingsSpace, h))
}

// LastEndings is the greatest height, from low to high, of a block of which any ending is here. It is 0 if there is none.
func (a *Archive) LastEndings(low, high unit.Height) (last unit.Height, err error) {
	err = a.bookStore.scan(endingsSpace, func(it *pebble.Iterator) {
		for it.SeekLT(numbered(endingsSpace, high+1)); it.Valid() && heightOf(it.Key()) >= low; it.Prev() {
			if volume.IsRef(it.Value()) || wire.NewReader(it.Value()).Count(math.MaxInt32) > 0 { // An empty list is too small for a volume.
				last = heightOf(it.Key())
				return
			}
		}
	})
	return last, err
}

// pruneEndings drops those of the blocks that are no longer kept.
func (a *Archive) pruneEndings() error {
	if a.keepBlocks == 0 {
		return nil
	}
	end := numbered(endingsSpace, a.keptFrom(a.Height()))
	return a.bookStore.write(func(b *batch) { b.deleteRange([]byte{endingsSpace}, end) })
}
