package archive

// This file guards an archive that was restored from a copy, which may have come from anybody. Each item that the copy
// can have held is checked against its block's commit whenever it is read from the disk. To check them all beforehand
// would keep a halted chain waiting for hours.
//
// A false item is set aside, and its block becomes a gap, so that peers are asked for the true one.

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Decision is what a commit proves of its block.
type Decision struct {
	Height   unit.Height
	Proposer unit.Validator
	Time     unit.Time // CometBFT's
	TxsRoot  []byte
}

// distrustedKey holds the greatest height of which a restored copy can have had any item.
var distrustedKey = []byte{metaSpace, 'u'}

// Distrust says that all that the archive holds so far may have come from anybody. That outlasts a restart.
func (a *Archive) Distrust() error {
	to := a.Height()
	for _, space := range []byte{bookSpace, fetchedSpace, endingsSpace, witnessedSpace} {
		last, err := a.bookStore.lastHeight(space)
		if err != nil {
			return err
		}
		to = max(to, last)
	}
	lastReceipt, err := a.ledgerStore.lastHeight(receiptSpace)
	if err != nil {
		return err
	}
	to = max(to, lastReceipt)
	a.distrustedTo.Store(uint64(to))
	a.blocks.older.Purge()
	a.books.older.Purge()
	a.fetched.older.Purge()
	a.statements.older.Purge()
	return a.ledgerStore.write(func(b *batch) { b.put(distrustedKey, binary.AppendUvarint(nil, uint64(to))) })
}

// guardReads is the part of Open that has both stores check the items that are distrusted.
func (a *Archive) guardReads() error {
	if a.verify == nil {
		return nil
	}
	value, err := a.ledgerStore.get(distrustedKey)
	to, _ := binary.Uvarint(value)
	a.distrustedTo.Store(to)
	a.ledgerStore.admits = a.admits
	a.bookStore.admits = a.admits
	return err
}

// provenSpaces are those whose keys begin with a height, and whose values that height's commit proves.
var provenSpaces = []byte{blockSpace, receiptSpace, notesSpace, txsSpace, bookSpace, fetchedSpace, endingsSpace}

// admits reports whether a value that has been read from a store may be used.
func (a *Archive) admits(s *store, key, value []byte) (bool, error) {
	if !slices.Contains(provenSpaces, key[0]) || uint64(heightOf(key)) > a.distrustedTo.Load() {
		return true, nil
	}
	isTrue, err := a.isTrue(key, value)
	if _, lacksRecord := errors.AsType[*NotKeptError](err); lacksRecord {
		return false, nil // It can be judged once the record has been fetched.
	}
	if isUntraced(err) {
		return false, a.makeGapAt(heightOf(key)) // It stays, since the headers may yet come.
	}
	if errors.Is(err, ErrNotYet) {
		return true, nil // No client is shown it before its block. See givenup.go.
	}
	if isTrue || err != nil {
		return isTrue, err
	}
	return false, a.setAside(s, key)
}

// isTrue judges an item of one of the provenSpaces.
func (a *Archive) isTrue(key, value []byte) (bool, error) {
	space, h := key[0], heightOf(key)
	if space == blockSpace || space == receiptSpace {
		if !a.isTrueRecord(space, h, value) {
			return false, nil
		}
		return a.isAncestor(h, value)
	}
	isOfBook := space == bookSpace || space == fetchedSpace
	part := key[len(key)-1]
	if isOfBook && part == stampPart {
		return true, nil // It only says when to prune.
	}
	record, err := a.Block(h)
	if err != nil {
		return false, err
	}
	switch {
	case space == notesSpace:
		return ledger.ProvesNotes(&record.Index, value), nil
	case space == txsSpace:
		txs, err := decodeTxs(value)
		return err == nil && record.isOfTxs(txs), nil
	case isOfBook && part == statementsPart:
		return record.hasStatements(value), nil
	}
	notes, err := a.Notes(record)
	switch {
	case notes == nil:
		return false, err
	case notes.Digests == nil:
		return true, nil // Protocol 1 commits to no terms or endings. To drop them could lose the last copy.
	case space == endingsSpace:
		return unit.Sum(value) == notes.Digests.Endings, nil
	}
	return unit.Sum(value) == notes.Digests.Terms, nil
}

func (a *Archive) isTrueRecord(space byte, h unit.Height, encoded []byte) bool {
	record, err := DecodeRecord(h, encoded)
	if err != nil {
		return false
	}
	decided, err := a.verify(record.Commit)
	if !record.Empty() {
		decided.Time = record.Header.Time
	}
	if err != nil || decided.Height != h || decided.Proposer != record.Proposer || decided.Time != record.Time {
		return false
	}
	if space == receiptSpace {
		return len(record.Fills) == 0 && record.MatchesReceipt(decided.TxsRoot)
	}
	return record.Matches(decided.TxsRoot)
}

// hasStatements reports whether encoded outcomes are those of r's block.
func (r *Record) hasStatements(encoded []byte) bool {
	stored := new(Outcomes)
	if stored.read(encoded, math.MaxInt32) != nil || stored.Height != r.Height {
		return false
	}
	bothAreEmpty := len(stored.Statements) == 0 && r.Header.Statements.Count == 0
	return bothAreEmpty || block.ListOf(stored.StatementTree()) == r.Header.Statements
}

// makeGapAt has a block sought from peers.
func (a *Archive) makeGapAt(h unit.Height) error {
	gap, _, err := a.GapUpTo(h)
	if err != nil || gap.To >= h {
		return err
	}
	return a.ledgerStore.write(Gap{h, h}.put)
}

// setAside moves a false item to where nothing reads it. It is not deleted, in case the fault is in the check.
func (a *Archive) setAside(s *store, key []byte) error {
	space, h := key[0], heightOf(key)
	a.logger.Error("the restored archive has a false item, which is set aside and sought from peers", "height", h, "kind", string(space))
	err := a.makeGapAt(h)
	if err != nil {
		return err
	}
	keys := [][]byte{key}
	if space == bookSpace || space == fetchedSpace { // A book's parts are here together or not at all.
		keys = [][]byte{partKey(space, h, stampPart), partKey(space, h, statementsPart), partKey(space, h, restPart)}
	}
	values := make([][]byte, len(keys))
	for i := range keys {
		if values[i], err = s.getUnchecked(keys[i]); err != nil {
			return err
		}
	}
	return s.write(func(b *batch) {
		for i, value := range values {
			if value != nil {
				b.put(append([]byte{asideSpace}, keys[i]...), value)
				b.put(keys[i], nil)
			}
		}
	})
}
