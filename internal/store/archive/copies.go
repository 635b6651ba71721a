package archive

// This file is about copies of an archive, which are only read.

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
)

// OpenCopy opens an archive only to be read, and changes no file of it. It may be damaged: a database is read up to any
// damage in its log, and one that cannot be opened is taken for empty, unless both are. Nothing that it gives is checked.
func OpenCopy(dir string, cold *coldstore.Store) (*Archive, error) { return OpenCopyOn(nil, dir, cold) }

// OpenCopyOn is OpenCopy on a disk, which is the real one if it is nil.
func OpenCopyOn(disk vfs.FS, dir string, cold *coldstore.Store) (*Archive, error) {
	var failures []error
	a, err := open(dir, Options{Store: cold, FS: disk}, func(dir string, _ kv.Options) (*store, error) {
		s, err := openStore(dir, kv.Options{FS: disk, ReadOnly: true, Salvage: true})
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
	head, err := Peek(dir)
	if err == nil && head.Genesis != "" {
		var outcomes *store
		if outcomes, err = openStore(filepath.Join(dir, "outcomes"), kv.Options{ReadOnly: true}); err == nil {
			err = outcomes.close()
		}
	}
	return err == nil && head.Height == 0
}
