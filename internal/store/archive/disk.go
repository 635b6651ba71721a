package archive

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleDisk mends two of Pebble's habits with files.
type pebbleDisk struct{ vfs.FS }

// Create syncs the folder before it makes a marker there. Pebble syncs only
// afterwards, so a power cut could keep a marker and lose the manifest that it
// names, which leaves a store that cannot be opened.
func (d pebbleDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(d.PathBase(name), "marker.") {
		if err := SyncDir(d.FS, d.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return withoutReserve(d.FS.Create(name, category))
}

// SyncDir is durable.SyncDir for a disk that may be simulated.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d pebbleDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withoutReserve(d.FS.ReuseForWrite(old, name, category))
}

// unreserved is a file that takes only the room that it fills. Pebble would reserve
// a whole memtable's for each of several logs, however little they came to hold.
type unreserved struct{ vfs.File }

func (unreserved) Preallocate(offset, length int64) error { return nil }

func withoutReserve(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unreserved{f}, nil
}
