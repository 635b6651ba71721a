package kv

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Verify fails if Open would find a database damaged. Unless visit is nil, it then reads all of it, and lends visit each
// key and value. It changes no file, and takes no lock, so it is only for a copy that nothing writes.
func Verify(files vfs.FS, dir string, visit func(key, value []byte) error) (err error) {
	files = cmp.Or(files, vfs.Default)
	if _, err := checkNotes(files, dir); err != nil {
		return err
	}
	db, err := Open(dir, Options{FS: unlocked{files}, ReadOnly: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if visit == nil {
		return nil
	}
	it, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	for valid := it.First(); valid && err == nil; valid = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key(), value)
		}
	}
	return cmp.Or(err, it.Close())
}
