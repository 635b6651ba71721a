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

	"github.com/halyard-exchange/halyard/internal/base/background"
)

// DraftMark is in the name of every draft, so that a folder's owner can delete those that a crash has left.
const DraftMark = "draft-"

// A Draft is the next contents of a file. Its user writes them, may then call Commit, and must call Close.
// It is a bulk file, so however large it is, it holds up no vote. It belongs to one goroutine at a time.
type Draft struct {
	disk       vfs.FS
	file       vfs.File
	name, path string // its own, and the one that Commit gives it
}

// NewDraft begins a file that is to have that path and mode.
func NewDraft(path string, mode fs.FileMode) (*Draft, error) {
	file, name, err := createTemp(filepath.Dir(path), filepath.Base(path)+"."+DraftMark+"*")
	if err != nil {
		return nil, err
	}
	d := &Draft{disk: vfs.Default, file: file, name: name, path: path}
	if err := os.Chmod(name, mode); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// createTemp is os.CreateTemp for a bulk file.
func createTemp(dir, pattern string) (file vfs.File, name string, err error) {
	made, err := os.CreateTemp(dir, pattern)
	if err != nil {
		return nil, "", err
	}
	defer made.Close()
	if file, err = vfs.Default.OpenReadWrite(made.Name(), vfs.WriteCategoryUnspecified); err != nil {
		return nil, "", errors.Join(err, os.Remove(made.Name()))
	}
	return background.File(file), made.Name(), nil
}

var lastDraft atomic.Uint64

// DraftName is a name beside path that no other draft of this process has.
func DraftName(path string) string { return fmt.Sprint(path, ".", DraftMark, lastDraft.Add(1)) }

// NewDraftOn is NewDraft on a disk that may be simulated, in a folder that no other process writes to.
// Like a vfs.File, the draft may change the bytes that it is given.
func NewDraftOn(disk vfs.FS, path string) (*Draft, error) {
	d, err := NewUrgentDraftOn(disk, path)
	if err == nil {
		d.file = background.File(d.file)
	}
	return d, err
}

// NewUrgentDraftOn is NewDraftOn for a file that a trader waits for. It is no bulk file, and gives way to nothing.
func NewUrgentDraftOn(disk vfs.FS, path string) (*Draft, error) {
	name := DraftName(path)
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Draft{disk: disk, file: file, name: name, path: path}, nil
}

func (d *Draft) Write(p []byte) (int, error) { return d.file.Write(p) }

// WriteAt is for contents that come in any order.
func (d *Draft) WriteAt(p []byte, offset int64) (int, error) { return d.file.WriteAt(p, offset) }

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

// Scratch makes a bulk file in dir for what must not outlive the process. It has no name, so even a crash frees its room.
func Scratch(dir string) (vfs.File, error) {
	file, name, err := createTemp(dir, "scratch")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
