package archive

// This file is about copies of an archive: one that an operator has put in the place of a validator's own, and one
// that is only read, for the past that the node's own lacks.

import (
	"encoding/binary"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// restoredKey holds the height that the archive had when it was last put in the place of another.
var restoredKey = []byte{metaSpace, 'x'}

// NoteRestore records that this archive has just replaced the validator's own. Any of its blocks may then
// lack its transactions, or be false.
func (a *Archive) NoteRestore() error {
	if err := errors.Join(a.DoubtTxsFrom(1), a.Distrust()); err != nil {
		return err
	}
	return a.ledgerStore.write(func(b *batch) {
		b.put(restoredKey, binary.AppendUvarint(nil, uint64(a.Height())))
		b.put(gatheredKey, nil) // That was another node's engine.
	})
}

// RestoredTo is the height that the archive had at the last NoteRestore, or 0.
func (a *Archive) RestoredTo() (unit.Height, error) {
	value, err := a.ledgerStore.get(restoredKey)
	height, _ := binary.Uvarint(value)
	return unit.Height(height), err
}

// OpenCopy opens an archive only to be read, and changes no file of it. It may be damaged: a database is read up to any
// damage in its log, and one that cannot be opened is taken for empty, unless both are. Nothing that it gives is checked.
func OpenCopy(dir string, cold *coldstore.Store) (*Archive, error) {
	var failures []error
	a, err := open(dir, Options{Store: cold}, func(dir string, _ kv.Options) (*store, error) {
		s, err := openStore(dir, kv.Options{ReadOnly: true, Salvage: true})
		if err == nil {
			s.isCopy = true
			return s, nil
		}
		failures = append(failures, err)
		return openStore(filepath.Base(dir), kv.Options{FS: vfs.NewMem()})
	})
	if err == nil && len(failures) > 1 {
		return nil, errors.Join(append(failures, a.Close())...)
	}
	return a, err
}

// HasNoBlock reports whether an archive opens with nothing left out, and has no block. It changes no file.
func HasNoBlock(dir string) bool {
	a, err := open(dir, Options{}, func(dir string, _ kv.Options) (*store, error) {
		s, err := openStore(dir, kv.Options{ReadOnly: true})
		if err == nil {
			s.isCopy = true
		}
		return s, err
	})
	if err != nil {
		return false
	}
	defer a.Close()
	return a.Height() == 0
}
