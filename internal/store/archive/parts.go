package archive

// This file lets nodes give one another the parts of the past that they have missed. Package backfill does the asking.

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Part is one kind of item that a node keeps of the past. Items are numbered by height, except for receipts.
type Part uint8

// The parts. A block's commit proves them all, except for the Terms and Endings of a block of protocol 1.
const (
	Receipts   Part = iota // by the number of a withdrawal: its block's record, without the fills
	Blocks                 // a record, with the block's transactions and notes
	Statements             // a block's outcomes
	Terms                  // the rest of a Book: the terms of those outcomes' orders, and the changes of depth
	Endings                // see Ending
	Records                // a record with its notes, for a block whose transactions nobody has
	Headers                // see Ancestry
)

func (p Part) String() string {
	return [...]string{"receipts", "blocks", "outcomes", "terms of orders", "finished orders", "records of blocks", "headers"}[p]
}

// A TxsSource gives a block's transactions, wherever the node keeps them.
type TxsSource func(unit.Height) ([][]byte, error)

// Export returns an item in the form in which peers are sent it, or nil if it is not here.
func (a *Archive) Export(part Part, number uint64, txsOf TxsSource) ([]byte, error) {
	h := unit.Height(number)
	switch part {
	case Receipts:
		record, _, err := a.Withdrawal(number)
		if err != nil {
			return nil, err
		}
		return record.receipt().encode(), nil
	case Blocks, Records:
		return a.exportBlock(part, h, txsOf)
	case Statements:
		return a.EncodedOutcomes(h)
	case Terms:
		if book, ok := a.books.held(h); ok {
			return book.appendRest(nil), nil
		}
		return a.bookStore.get(partKey(bookSpace, h, restPart))
	default:
		return a.encodedEndings(h)
	}
}

func (a *Archive) exportBlock(part Part, h unit.Height, txsOf TxsSource) ([]byte, error) {
	readNotes, readTxs := a.begin(func() ([]byte, error) { return a.provenNotes(h) }), func() ([]byte, error) { return nil, nil }
	if part == Blocks && a.hasStore {
		readTxs = a.begin(func() ([]byte, error) { return a.ledgerStore.get(numbered(txsSpace, h)) })
	}
	encoded, err := a.Encoded(h)
	if err == nil && encoded == nil && part == Records {
		return a.spare(h)
	}
	if err != nil || encoded == nil {
		return nil, err
	}
	record, err := DecodeRecord(h, encoded)
	if err != nil {
		return nil, err
	}
	if record.Empty() {
		return recordItem(encoded, nil), nil
	}
	notes, err := readNotes()
	if err != nil || notes == nil {
		return nil, err
	}
	item := recordItem(encoded, notes)
	if part == Records {
		return item, nil
	}
	var txs [][]byte
	stored, err := readTxs()
	if stored != nil {
		txs, err = decodeTxs(stored)
	} else if err == nil {
		txs, err = txsOf(h)
	}
	if err != nil || len(txs) != block.TxCount {
		return nil, err
	}
	return wire.AppendBytes(wire.AppendBytes(item, txs[1]), txs[2]), nil
}

// begin starts a read at once if it may go to the cold store, so that a block's values take one round trip in all.
func (a *Archive) begin(read func() ([]byte, error)) (result func() ([]byte, error)) {
	result = sync.OnceValues(read)
	if a.hasStore {
		go result()
	}
	return result
}

// recordItem is an item of Records. An empty block has no notes.
func recordItem(encoded, notes []byte) []byte {
	item := wire.AppendBytes(nil, encoded)
	if notes == nil {
		return item
	}
	return wire.AppendBytes(item, notes)
}

// DecodeBlock reads an item of Blocks or Records, and checks its transactions and notes against its record.
// It is safe on hostile bytes. The caller must still check that the record Matches its commit.
func DecodeBlock(part Part, h unit.Height, item []byte) (*Record, error) {
	r := wire.NewReader(item)
	record, err := DecodeRecord(h, r.Bytes(len(item)))
	if err != nil {
		return nil, err
	}
	if record.Empty() {
		return record, r.Close()
	}
	record.notes = r.Bytes(len(item))
	if !ledger.ProvesNotes(&record.Index, record.notes) {
		return nil, errors.New("its notes are not those that its ledger commits to")
	}
	if part == Records {
		return record, r.Close()
	}
	body, certificate := r.Bytes(block.MaxBytes), r.Bytes(block.MaxBytes)
	if err := r.Close(); err != nil {
		return nil, err
	}
	if unit.Sum(body) != record.Header.Body || unit.Sum(certificate) != record.CertificateHash {
		return nil, errors.New("its transactions are not those that its record names")
	}
	record.txs = [][]byte{record.RawHeader, body, certificate}
	return record, nil
}

// Digest is the hash that a block gives for its item of Terms or Endings. It reports false
// if the block's record is not here, or if the block commits to no such item.
func (a *Archive) Digest(part Part, h unit.Height) (digest unit.Hash, isCommitted bool, err error) {
	digests, err := a.digests(h)
	if digests == nil {
		return digest, false, err
	}
	if part == Terms {
		return digests.Terms, true, nil
	}
	return digests.Endings, true, nil
}

func (a *Archive) digests(h unit.Height) (*ledger.Digests, error) {
	proven, err := a.provenNotes(h)
	if err != nil {
		return nil, err
	}
	return digestsIn(h, proven)
}

// digestsIn returns nil if a block has no notes.
func digestsIn(h unit.Height, proven []byte) (*ledger.Digests, error) {
	if proven == nil {
		return nil, nil
	}
	decoded := decodeNotes(h, proven)
	if decoded.err != nil {
		return nil, decoded.err
	}
	return decoded.notes.Digests, nil
}

// FillReceipts stores receipts. The caller must have verified them.
func (a *Archive) FillReceipts(records []*Record) error {
	return a.ledgerStore.write(func(b *batch) {
		for _, record := range records {
			record.putReceipt(b)
		}
	})
}

// FillRecords stores the records of blocks in a gap. The caller must have verified them.
// The gap stays, so the whole blocks are still sought, and are not offered to peers.
func (a *Archive) FillRecords(records []*Record) error {
	return a.fill(a.ledgerStore, func(b *batch) {
		for _, record := range records {
			record.put(b)
		}
	})
}

// FillTerms completes, in one write, the books of blocks whose statements are here. The caller must know the items to be true.
func (a *Archive) FillTerms(items map[*Record][]byte) error {
	books := map[*Record]*Book{}
	for r, item := range items {
		outcomes, err := a.Outcomes(r)
		if IsNotHere(err) {
			continue // It has grown too old meanwhile.
		} else if err != nil {
			return err
		}
		books[r] = &Book{Outcomes: Outcomes{Height: r.Height, Statements: outcomes.Statements}}
		if err := books[r].readRest(item); err != nil {
			return err
		}
	}
	return a.fillBooks(books)
}

// fillBooks stores the Books of blocks that the book has skipped. Each is kept as if it had been written at its block's time.
func (a *Archive) fillBooks(books map[*Record]*Book) error {
	return a.fill(a.bookStore, func(b *batch) {
		for _, r := range slices.SortedFunc(maps.Keys(books), func(r, s *Record) int { return cmp.Compare(r.Height, s.Height) }) {
			a.putBook(b, books[r], r.Time)
		}
	})
}

// FillEndings stores the endings of blocks, by height. The caller must know the items to be true.
func (a *Archive) FillEndings(items map[unit.Height][]byte) error {
	return a.fill(a.bookStore, func(b *batch) {
		for h, item := range items {
			putEndings(b, h, item)
		}
	})
}

// LackingReceipt is the highest number, from first to last, of a withdrawal whose receipt is not on disk, or 0.
func (a *Archive) LackingReceipt(first, last uint64) (uint64, error) {
	return a.lackingIn(withdrawalSpace, first, last)
}

// LackingRecord is LackingReceipt for the records of blocks.
func (a *Archive) LackingRecord(first, last uint64) (uint64, error) {
	return a.lackingIn(blockSpace, first, last)
}

func (a *Archive) lackingIn(space byte, first, last uint64) (lacking uint64, err error) {
	lacking = last
	err = a.ledgerStore.scan(space, func(it *pebble.Iterator) {
		it.SeekLT(numbered(space, last+1))
		for lacking >= first && it.Valid() && bytes.Equal(it.Key(), numbered(space, lacking)) {
			lacking--
			it.Prev()
		}
	})
	if lacking < first {
		return 0, err
	}
	return lacking, err
}

// LastHeld is the highest number, up to last, of a part's item that is on disk. It is 0 if there is none.
// A block in a gap does not count. Its record may be here, but its transactions are not.
func (a *Archive) LastHeld(part Part, last uint64) (uint64, error) {
	switch part {
	case Receipts:
		return a.ledgerStore.lastIn(withdrawalSpace, last)
	case Records:
		return a.ledgerStore.lastIn(blockSpace, last)
	case Statements:
		followed, followedErr := a.bookStore.lastIn(bookSpace, last)
		fetched, fetchedErr := a.bookStore.lastIn(fetchedSpace, last)
		return max(followed, fetched), errors.Join(followedErr, fetchedErr)
	case Terms:
		return a.bookStore.lastIn(bookSpace, last)
	case Endings:
		return a.bookStore.lastIn(endingsSpace, last)
	}
	for {
		number, err := a.ledgerStore.lastIn(blockSpace, last)
		if err != nil || number == 0 {
			return 0, err
		}
		gap, _, err := a.GapUpTo(unit.Height(number))
		if err != nil || uint64(gap.To) < number {
			return number, err
		}
		last = uint64(gap.From) - 1
	}
}

// Holds reports whether an item of Statements, Terms or Endings is here.
func (a *Archive) Holds(part Part, h unit.Height) (bool, error) {
	if _, ok := a.books.held(h); ok {
		return true, nil
	}
	if part == Statements && a.HasOutcomes(h) {
		return true, nil
	}
	key := partKey(bookSpace, h, stampPart)
	if part == Endings {
		key = numbered(endingsSpace, h)
	}
	return a.holds(a.bookStore, key)
}

// holds reads no volume.
func (a *Archive) holds(s *store, key []byte) (bool, error) {
	value, err := s.getStowed(key)
	return value != nil, err
}

// KeptFrom is the lowest height whose block is to be kept now.
func (a *Archive) KeptFrom() unit.Height { return a.keptFrom(a.Height()) }

// KeepBlocks is that of Options.
func (a *Archive) KeepBlocks() unit.Height { return a.keepBlocks }

// Prunes reports whether old blocks are dropped in time.
func (a *Archive) Prunes() bool { return a.keepBlocks > 0 }
