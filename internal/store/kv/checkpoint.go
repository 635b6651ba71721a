package kv

// This file copies a database while it is in use.

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// checkpointDir is within the database's folder, since a hard link cannot leave its disk.
const checkpointDir = "draft-checkpoint"

// A Keep is lent a checkpoint of the database in dir. It is a folder, which is deleted when Keep returns.
type Keep func(dir, checkpoint string) error

// Checkpoint lends keep a copy of the database that has every write made so far. Its tables are hard links, so it takes
// little time or room. Only one may be taken at a time.
func (db *DB) Checkpoint(keep Keep) error {
	checkpoint := db.disk.PathJoin(db.dir, checkpointDir)
	if err := db.disk.RemoveAll(checkpoint); err != nil {
		return err
	}
	// Pebble copies as much of its manifest as it has written since it was opened, which before its first flush may be nothing.
	err := db.disk.await(db.pebble.Flush)
	if err == nil {
		err = db.disk.await(func() error { return db.pebble.Checkpoint(checkpoint, pebble.WithFlushedWAL()) })
	}
	if err == nil {
		err = keep(db.dir, checkpoint)
	}
	return errors.Join(err, db.disk.RemoveAll(checkpoint))
}

// isOfCheckpoint reports whether a file is no part of the database, which then outlives a failure to write it.
func (d *disk) isOfCheckpoint(path string) bool {
	return strings.HasSuffix(d.PathDir(path), checkpointDir)
}
