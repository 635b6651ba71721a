package archive

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An Ending is the last outcome of an order that had a fill, or of a TWAP. Such orders stay in a trader's history
// long after the other outcomes have gone, so their endings are kept for as long as their blocks.
type Ending struct {
	Account  unit.Address
	Sequence uint32 // of the outcome in its block
	Outcome  block.Outcome
	Terms    match.Terms
}

// Append encodes e.
func (e *Ending) Append(b []byte) []byte {
	b = wire.AppendUint(append(b, e.Account[:]...), e.Sequence)
	return e.Terms.Append(e.Outcome.Append(b))
}

// Read decodes e.
func (e *Ending) Read(r *wire.Reader) {
	r.Fill(e.Account[:])
	e.Sequence = wire.Uint[uint32](r)
	e.Outcome.Read(r)
	e.Terms.Read(r)
}

// encodeEndings gives the same bytes on every validator that has the book.
func (b *Book) encodeEndings() []byte {
	var endings []Ending
	for i := range b.Statements {
		statement := &b.Statements[i]
		for j := range statement.Outcomes {
			outcome, sequence := &statement.Outcomes[j], statement.First+uint32(j)
			if !outcome.Status.Ends() || int(sequence) >= len(b.Terms) {
				continue
			}
			if terms := &b.Terms[sequence]; outcome.Filled > 0 || terms.IsTWAP() {
				endings = append(endings, Ending{statement.Account, sequence, *outcome, *terms})
			}
		}
	}
	return wire.AppendList(nil, endings)
}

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
func (a *Archive) Endings(r *Record) ([]Ending, error) {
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
	endings := wire.List[Ending](reader, math.MaxInt32)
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
			if count := wire.NewReader(it.Value()).Count(math.MaxInt32); count > 0 {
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
