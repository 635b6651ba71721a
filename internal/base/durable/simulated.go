package durable

// This file serves the stores that reach their disk through a vfs.FS, so that tests can cut its power.

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirOn is SyncDir on a disk that may be simulated.
func SyncDirOn(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// RenameOn is Rename on a disk that may be simulated.
func RenameOn(disk vfs.FS, from, to string) error {
	if err := disk.Rename(from, to); err != nil {
		return err
	}
	if err := SyncDirOn(disk, disk.PathDir(to)); err != nil {
		return err
	}
	if disk.PathDir(from) == disk.PathDir(to) {
		return nil
	}
	return SyncDirOn(disk, disk.PathDir(from))
}
