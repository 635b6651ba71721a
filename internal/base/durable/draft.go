package durable

// This file writes a file of any size under another name, and gives it its own only once it is whole and synced.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// DraftMark is in the name of every draft, so that a folder's owner can delete those that a crash has left.
	DraftMark = "draft-"
	// A draft is synced each time that it has grown by syncEvery. One sync of a whole book would hold up
	// those of votes and cuts for as long as the disk takes to write hundreds of megabytes.
	syncEvery = 8 << 20
)

// A Draft is the next contents of a file. Its user writes them, may then call Commit, and must call Close.
// It belongs to one goroutine at a time.
type Draft struct {
	disk       vfs.FS
	file       syncedFile
	name, path string // its own, and the one that Commit gives it
	unsynced   int
}

type syncedFile interface {
	io.WriteCloser
	io.ReaderAt
	Sync() error
}

// NewDraft begins a file that is to have that path and mode.
func NewDraft(path string, mode fs.FileMode) (*Draft, error) {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+"."+DraftMark+"*")
	if err != nil {
		return nil, err
	}
	d := &Draft{disk: vfs.Default, file: file, name: file.Name(), path: path}
	if err := file.Chmod(mode); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

var lastDraft atomic.Uint64

// DraftName is a name beside path that no other draft of this process has.
func DraftName(path string) string { return fmt.Sprint(path, ".", DraftMark, lastDraft.Add(1)) }

// NewDraftOn is NewDraft on a disk that may be simulated, in a folder that no other process writes to.
// Like a vfs.File, the draft may change the bytes that it is given.
func NewDraftOn(disk vfs.FS, path string) (*Draft, error) {
	name := DraftName(path)
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Draft{disk: disk, file: file, name: name, path: path}, nil
}

func (d *Draft) Write(p []byte) (int, error) {
	n, err := d.file.Write(p)
	d.unsynced += n
	if err != nil || d.unsynced < syncEvery {
		return n, err
	}
	d.unsynced = 0
	return n, d.file.Sync()
}

// ReadAt reads back what has been written.
func (d *Draft) ReadAt(p []byte, offset int64) (int, error) { return d.file.ReadAt(p, offset) }

// Commit puts the draft in the place of any file at its path. A crash leaves one or the other, whole.
func (d *Draft) Commit() error {
	err := errors.Join(d.file.Sync(), d.file.Close())
	d.file = nil
	if err != nil {
		return err
	}
	return RenameOn(d.disk, d.name, d.path)
}

// Close deletes the draft, unless it has been committed.
func (d *Draft) Close() {
	if d.file != nil {
		_ = d.file.Close() // Nobody needs what it holds.
	}
	_ = d.disk.Remove(d.name) // It is then left as a crash would leave it.
}

// Replace gives a file the contents that fill writes.
func Replace(path string, mode fs.FileMode, fill func(io.Writer) error) error {
	d, err := NewDraft(path, mode)
	if err != nil {
		return err
	}
	defer d.Close()
	if err := fill(d); err != nil {
		return err
	}
	return d.Commit()
}

// Scratch makes a file in dir for what must not outlive the process. It has no name, so even a crash frees its room.
func Scratch(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "scratch")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
