//go:build seeded

package simtest

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// AtEachWrite has note called before every sync and every rename, with the file's path. Nothing else runs until note
// returns or blocks, so a copy that it makes is what a kill would leave. Call it before any file is opened.
func AtEachWrite(note func(path string)) {
	os.SimulatedSync = func(f *os.File) { note(f.Name()) }
	os.SimulatedRename = func(from, _ string) { note(from) }
	vfs.Default = &notedDisk{vfs.Default, note}
}

// notedDisk covers the syncs that Pebble's files make without package os.
type notedDisk struct {
	vfs.FS
	note func(path string)
}

func (d notedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return notedFile{file, func() { d.note(path) }}, err
}

func (d notedDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return notedFile{file, func() { d.note(path) }}, err
}

type notedFile struct {
	vfs.File
	note func()
}

func (f notedFile) SyncData() error {
	f.note()
	return nil
}
